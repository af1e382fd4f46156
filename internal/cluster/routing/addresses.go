package routing

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ListUnrecordedSeeds returns the Options.MetadataAddresses that no metadata server has in the cached map.
// It requires a map.
func (r *Router) ListUnrecordedSeeds() []string {
	nodes := r.View().Nodes()
	return slices.DeleteFunc(slices.Clone(r.options.MetadataAddresses), func(seed string) bool {
		return slices.ContainsFunc(nodes, func(node *protocol.Node) bool {
			return (node.Role == protocol.Role_ROLE_METADATA) && (node.Address == seed)
		})
	})
}

// SetUnrecordedAddresses replaces the addresses, by store ID, that GetAddress prefers to those of the map.
func (r *Router) SetUnrecordedAddresses(addresses map[uint64]string) {
	r.unrecordedAddresses.Store(&addresses)
}

// GetAddress returns the present address of node, or "" if node is nil.
func (r *Router) GetAddress(node *protocol.Node) string {
	addresses := r.unrecordedAddresses.Load()
	if addresses == nil {
		return node.GetAddress()
	}
	return cmp.Or((*addresses)[node.GetStoreId()], node.GetAddress())
}
