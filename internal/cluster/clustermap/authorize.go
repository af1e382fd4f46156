package clustermap

import "github.com/curlew-genomics/cpstore/internal/protocol"

// Permission is what a grant allows on a bucket. Neither permission implies the other.
type Permission string

// The permissions.
const (
	Read  Permission = "read"
	Write Permission = "write"
)

// AllBuckets is the bucket name in a grant that covers every bucket.
const AllBuckets = "*"

// IsAdmin reports whether keyID is the node key or an unrevoked administrator key. v may be nil.
func (v *View) IsAdmin(keyID string) bool {
	if keyID == protocol.NodeKeyID {
		return true
	}
	if v == nil {
		return false
	}
	key := v.Key(keyID)
	return key.GetIsAdmin() && !key.IsRevoked
}

// Authorize checks an authenticated key's grants on a bucket. Nodes and administrators always pass.
// An unknown key or bucket gives STALE_MAP. A deleted bucket is checked like any other. v may be nil.
func (v *View) Authorize(keyID string, bucketID protocol.BucketID, permission Permission) error {
	if v != nil {
		if bucket := v.Bucket(bucketID); bucket != nil {
			return v.AuthorizeName(keyID, bucket.Name, permission)
		}
	}
	if v.IsAdmin(keyID) {
		return nil
	}
	return protocol.Errorf(protocol.Code_STALE_MAP, "bucket ID %d is not in the cluster map at epoch %d", bucketID, v.Epoch())
}

// AuthorizeName is Authorize for a bucket name, which need not exist, or for AllBuckets.
func (v *View) AuthorizeName(keyID, bucketName string, permission Permission) error {
	if keyID == protocol.NodeKeyID {
		return nil
	}
	var key *protocol.AccessKey
	if v != nil {
		key = v.Key(keyID)
	}
	switch {
	case key == nil:
		return protocol.Errorf(protocol.Code_STALE_MAP, "access key %q is not in the cluster map at epoch %d", keyID, v.Epoch())
	case key.IsRevoked:
		return protocol.Errorf(protocol.Code_UNAUTHENTICATED, "access key %q is revoked", keyID)
	case key.IsAdmin:
		return nil
	}
	for _, grant := range key.Grants {
		isGranted := permission == Read && grant.CanRead || permission == Write && grant.CanWrite
		if isGranted && (grant.Bucket == bucketName || grant.Bucket == AllBuckets) {
			return nil
		}
	}
	return protocol.Errorf(protocol.Code_PERMISSION_DENIED, "access key %q has no %s grant on bucket %q", keyID, permission, bucketName)
}
