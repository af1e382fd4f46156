package clustermap

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func BenchmarkAuthorizeDerivedKey(b *testing.B) {
	for _, counts := range [][2]int{{2, 0}, {2, 2}, {64, 0}, {64, 2}, {64, 20}} {
		b.Run(fmt.Sprintf("parent_grants=%d/derived_grants=%d", counts[0], counts[1]), func(b *testing.B) {
			view, id := deriveTestKey(b, counts[0], counts[1])
			for b.Loop() {
				_, err := view.AuthorizeName(id, "runs", Read, RequireKey("seq-0/a"))
				require.NoError(b, err)
			}
		})
	}
}

// deriveTestKey returns the parent itself if derivedGrantCount is 0.
func deriveTestKey(t testing.TB, parentGrantCount, derivedGrantCount int) (_ *View, id string) {
	parent := &protocol.AccessKey{Id: "parent"}
	for index := range parentGrantCount {
		parent.Grants = append(parent.Grants, &protocol.Grant{
			Bucket: "runs", PrefixGrant: &protocol.PrefixGrant{Prefix: fmt.Sprint("seq-", index), CanCreate: true},
		})
	}
	view := New(&protocol.ClusterMap{Epoch: 1, Keys: []*protocol.AccessKey{parent}})
	if derivedGrantCount == 0 {
		return view, parent.Id
	}
	derivation := &protocol.KeyDerivation{Name: "job", Grants: parent.Grants[:derivedGrantCount]}
	id, _, err := protocol.DeriveCredential(parent.Id, "secret", derivation)
	require.NoError(t, err)
	return view, id
}

func TestUnrelatedParentGrantsAddNoAllocations(t *testing.T) {
	countAllocations := func(parentGrantCount int) float64 {
		view, id := deriveTestKey(t, parentGrantCount, 20)
		require.NotNil(t, view.Key(id))
		// The race detector makes sync.Pool drop items at random, so the mean needs many runs.
		return testing.AllocsPerRun(500, func() { view.Key(id) })
	}
	require.InDelta(t, countAllocations(20), countAllocations(64), 5)
}
