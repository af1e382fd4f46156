package metadata

import (
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// authorizeFence is authorizeCommand for a FenceManifest. A caller that may store objects below the manifest's
// directory learns whether a run encloses them, but needs a create grant on the manifest to abort its intent.
func (s *Server) authorizeFence(view *clustermap.View, keyID string, command *protocol.Command) error {
	if !runfence.IsManifestKey(command.Key) {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"a fence has the key %.200q, expected one named %s", command.Key, runfence.ManifestName)
	}
	_, err := s.authorizeBucket(view, keyID, command.BucketId, clustermap.Create, clustermap.RequireKey(command.Key))
	if (err == nil) || (protocol.GetCode(err) != protocol.Code_PERMISSION_DENIED) {
		return err
	}
	command.GetFenceManifest().KeepsIntent = true
	directory := command.Key[:len(command.Key)-len(runfence.ManifestName)] + command.GetFenceManifest().Subdirectory
	_, err = s.authorizeBucket(view, keyID, command.BucketId, clustermap.Create, clustermap.RequireAnyKey(directory))
	return err
}

// checkExpiryEpoch compares the rules that an expiry has read with the leader's map, which the shard may not have seen.
func checkExpiryEpoch(view *clustermap.View, command *protocol.Command) error {
	err := command.CheckExpiryEpoch(view.Bucket(command.BucketId).GetEpoch())
	if err != nil {
		return err
	}
	return nil
}
