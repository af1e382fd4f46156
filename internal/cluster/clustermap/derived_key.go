package clustermap

import (
	"cmp"
	"math"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// adminGrants are those that a key derived from an administrator key can have.
var adminGrants = []*protocol.Grant{{Bucket: AllBuckets, CanRead: true, CanWrite: true}}

// ResolveDerivedKey returns a record for the derived key id. It has no secret, is never an administrator's, and is
// revoked if its root key is. The caller checks the expiry. An error can reveal the root key's grants, so it is only
// for a client that has proved the secret.
func (v *View) ResolveDerivedKey(id string) (*protocol.AccessKey, error) {
	derivations, err := protocol.ParseDerivations(id)
	if err != nil {
		return nil, protocol.Errorf(protocol.Code_UNAUTHENTICATED, "%v", err)
	}
	root := v.keys.get(protocol.GetRootKeyID(id))
	if root == nil {
		return nil, protocol.Errorf(protocol.Code_UNAUTHENTICATED, "the access key is unknown")
	}
	// The map does not know when the key was derived, so it counts as later than every deletion of a bucket.
	key := &protocol.AccessKey{
		Id: id, Name: root.Name, Epoch: math.MaxUint64, IsRevoked: root.IsRevoked, Grants: root.Grants,
	}
	if root.IsAdmin && !root.IsRevoked {
		key.Grants = adminGrants
	}
	for _, derivation := range derivations {
		key.Name += "/" + derivation.Name
		if key.IsRevoked || (len(derivation.Grants) == 0) {
			continue
		}
		for _, grant := range derivation.Grants {
			err = cmp.Or(ValidateGrant(grant), checkInclusion(key.Grants, grant))
			if err != nil {
				return nil, protocol.Errorf(protocol.Code_UNAUTHENTICATED, "the derived key is invalid: %v", err)
			}
		}
		key.Grants = derivation.Grants
	}
	return key, nil
}

// checkInclusion fails unless parentGrants allow everything that grant allows.
func checkInclusion(parentGrants []*protocol.Grant, grant *protocol.Grant) error {
	// This runs for each authorization. Only a grant whose prefix begins that of grant can include it.
	var candidates []*protocol.Grant
	for _, parentGrant := range parentGrants {
		parentPrefix := strings.TrimSuffix(parentGrant.PrefixGrant.GetPrefix(), "*")
		if strings.HasPrefix(grant.PrefixGrant.GetPrefix(), parentPrefix) {
			candidates = append(candidates, parentGrant)
		}
	}
	for _, permission := range []Permission{Read, Create, Write} {
		parentScope := computeScope(candidates, grant.Bucket, permission)
		for _, pattern := range computeScope([]*protocol.Grant{grant}, grant.Bucket, permission).patterns {
			target := Target{pattern: pattern}
			if !parentScope.satisfiesTarget(target) {
				return protocol.Errorf(protocol.Code_PERMISSION_DENIED,
					"its parent has no %s grant on %s", permission, target.formatName(grant.Bucket))
			}
		}
	}
	return nil
}
