package clustermap

import (
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Permission is a set of rights. A request that names several needs any one of them.
type Permission uint8

// The permissions. A write grant gives Create and Write, and a create grant gives Read and Create.
const (
	// Read allows lookups, listings and watches.
	Read Permission = 1 << iota
	// Create allows staging, uploads, resolving, and commits to absent keys.
	Create
	// Write allows changing and removing what exists.
	Write

	AnyPermission = Read | Create | Write
)

var grantNames = map[Permission]string{Read: "read", Create: "create or write", Write: "write"}

// String names the grants that give p.
func (p Permission) String() string { return cmp.Or(grantNames[p], "read, create or write") }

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

// Authorize is AuthorizeName for a bucket ID. An unknown one gives STALE_MAP, and a deleted bucket is checked like
// any other.
func (v *View) Authorize(
	keyID string, bucketID protocol.BucketID, permission Permission, target Target,
) (Scope, error) {
	if v != nil {
		bucket := v.Bucket(bucketID)
		if bucket != nil {
			return v.AuthorizeName(keyID, bucket.Name, permission, target)
		}
	}
	if v.IsAdmin(keyID) {
		return wholeBucket, nil
	}
	return Scope{}, protocol.Errorf(protocol.Code_STALE_MAP,
		"bucket ID %d is not in the cluster map at epoch %d", bucketID, v.Epoch())
}

// AuthorizeName decides every access to a bucket. If the authenticated keyID has permission on target, it returns
// all keys of the bucket on which it has it. Nodes and administrators always pass, and an unknown key gives STALE_MAP.
// bucketName need not exist, and may be AllBuckets. v may be nil.
func (v *View) AuthorizeName(keyID, bucketName string, permission Permission, target Target) (Scope, error) {
	if keyID == protocol.NodeKeyID {
		return wholeBucket, nil
	}
	var key *protocol.AccessKey
	if v != nil {
		key = v.Key(keyID)
	}
	switch {
	case key == nil:
		return Scope{}, protocol.Errorf(protocol.Code_STALE_MAP,
			"access key %q is not in the cluster map at epoch %d", keyID, v.Epoch())
	case key.IsRevoked:
		return Scope{}, protocol.Errorf(protocol.Code_UNAUTHENTICATED, "access key %q is revoked", keyID)
	case key.IsAdmin:
		return wholeBucket, nil
	}
	scope := computeScope(key.Grants, bucketName, permission)
	if !scope.satisfiesTarget(target) {
		return Scope{}, protocol.Errorf(protocol.Code_PERMISSION_DENIED,
			"access key %q has no %s grant on %s", keyID, permission, target.formatName(bucketName))
	}
	return scope, nil
}

func computeScope(grants []*protocol.Grant, bucketName string, permission Permission) (scope Scope) {
	for _, grant := range grants {
		matchesBucket := (grant.Bucket == bucketName) || (grant.Bucket == AllBuckets)
		if !matchesBucket || ((computePermissions(grant) & permission) == 0) {
			continue
		}
		if grant.PrefixGrant == nil {
			return wholeBucket
		}
		scope.addPrefix(grant.PrefixGrant.Prefix)
	}
	return scope
}

func computePermissions(grant *protocol.Grant) (permissions Permission) {
	if grant.CanRead || grant.PrefixGrant.GetCanRead() {
		permissions |= Read
	}
	if grant.PrefixGrant.GetCanCreate() {
		permissions |= Read | Create
	}
	if grant.CanWrite || grant.PrefixGrant.GetCanWrite() {
		permissions |= Create | Write
	}
	return permissions
}
