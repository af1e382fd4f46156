package clustermap

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// IsRebalancingPaused reports whether nothing may move merely for balance. That includes any maintenance,
// whose end would change the balance again.
func IsRebalancingPaused(settings *protocol.Settings, nodes []*protocol.Node) bool {
	return settings.GetIsRebalancingPaused() || slices.ContainsFunc(nodes, (*protocol.Node).IsInMaintenance)
}
