package clustermap

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Every accepted pair of grants is checked against the parent's rights on each object key.
func TestDerivedKeyNeverExceedsItsParent(t *testing.T) {
	var grants []*protocol.Grant
	for _, bucket := range []string{"runs", "logs", AllBuckets} {
		grants = append(grants, &protocol.Grant{Bucket: bucket, CanRead: true})
		for _, prefix := range []string{"", "*", "a", "a/", "a*", "ab", "a/b"} {
			for _, rights := range []*protocol.PrefixGrant{{CanRead: true}, {CanCreate: true}, {CanWrite: true}} {
				rights.Prefix = prefix
				grants = append(grants, &protocol.Grant{Bucket: bucket, PrefixGrant: rights})
			}
		}
	}
	for _, parentGrant := range grants {
		parent := &protocol.AccessKey{Id: "parent", Grants: []*protocol.Grant{parentGrant}}
		view := New(&protocol.ClusterMap{Epoch: 1, Keys: []*protocol.AccessKey{parent}})
		for _, grant := range grants {
			derivation := &protocol.KeyDerivation{Name: "job", Grants: []*protocol.Grant{grant}}
			id, _, err := protocol.DeriveCredential(parent.Id, "secret", derivation)
			require.NoError(t, err)
			key := view.Key(id)
			require.Equal(t, isSubset(grant, parentGrant), key != nil, "%v from %v", grant, parentGrant)
			if key != nil {
				require.EqualValues(t, uint64(math.MaxUint64), key.Epoch)
				require.Empty(t, key.Secret)
			}
		}
	}
}

func isSubset(grant, parentGrant *protocol.Grant) bool {
	for _, bucket := range []string{"runs", "logs", "other"} {
		for _, permission := range []Permission{Read, Create, Write} {
			scope := computeScope([]*protocol.Grant{grant}, bucket, permission)
			parentScope := computeScope([]*protocol.Grant{parentGrant}, bucket, permission)
			for _, key := range []string{"a", "a/x", "ab", "ab/x", "ax", "a/b", "a/b/x", "x"} {
				if scope.ContainsKey(key) && !parentScope.ContainsKey(key) {
					return false
				}
			}
		}
	}
	return true
}
