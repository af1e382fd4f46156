package metadata

import (
	"cmp"
	"math"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// These are a server's parts in the check of the runs after a recovery. See docs/internals/recovery.md.

// checkManifestAccess refuses to reveal the existing key of a manifest that may lack its files.
func checkManifestAccess(view *clustermap.View, key string) error {
	if !view.HasUncheckedRuns() || !runfence.IsManifestKey(key) {
		return nil
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE, "manifest %q may lack files after a recovery, "+
		"and is unavailable until 'cpstore recover' has checked the runs; repeat that if it was interrupted", key)
}

// checkListedManifests is checkManifestAccess for the entries of a listing or a watch.
func checkListedManifests[Entry interface{ GetKey() string }](view *clustermap.View, entries []Entry) error {
	for _, entry := range entries {
		err := checkManifestAccess(view, entry.GetKey())
		if err != nil {
			return err
		}
	}
	return nil
}

// voidOutdatedConditions makes a manifest's commit fail if a recovery may have lost one of its files, the removal
// of a file if one may have restored its manifest, and a commit with a removal mark if one may have lost a removal.
// It is no refusal, since a retry must reach its recorded outcome.
func voidOutdatedConditions(view *clustermap.View, command *protocol.Command) {
	isOutdated := func(mapEpoch uint64) bool { return (mapEpoch != 0) && (mapEpoch < view.GetRecoveryEpoch()) }
	condition := cmp.Or(
		command.GetCommit().GetCondition(), command.GetUndelete().GetCondition(), command.GetDelete().GetCondition(),
	)
	if isOutdated(condition.GetIntentMapEpoch()) {
		condition.IfIntentIndex = math.MaxUint64
	}
	if isOutdated(condition.GetFenceMapEpoch()) {
		condition.IfRenewalIndex = new(uint64(math.MaxUint64))
	}
}
