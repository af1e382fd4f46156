package ballot

import (
	"context"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ListWitnessesByRole returns the witnesses of view that have role.
func ListWitnessesByRole(view *clustermap.View, role protocol.Role) []*protocol.Node {
	return slices.DeleteFunc(view.ListWitnesses(), func(node *protocol.Node) bool { return node.Role != role })
}

// PollStorageServers calls query for all storage servers concurrently, and reports whether it succeeds for half of
// them. Those intersect the quorum of every ballot. It cancels the remaining calls, and waits for them.
func PollStorageServers(
	ctx context.Context, view *clustermap.View, query func(context.Context, *protocol.Node) bool,
) bool {
	nodes := ListWitnessesByRole(view, protocol.Role_ROLE_STORAGE)
	return PollNodes(ctx, nodes, (len(nodes)+1)/2, query)
}

// PollNodes is PollStorageServers for any nodes, of which requiredCount must succeed.
func PollNodes(
	ctx context.Context, nodes []*protocol.Node, requiredCount int, query func(context.Context, *protocol.Node) bool,
) bool {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan bool, len(nodes))
	for _, node := range nodes {
		calls.Go(func() { results <- query(ctx, node) })
	}
	successCount := 0
	for index := 0; (index < len(nodes)) && (successCount < requiredCount); index++ {
		hasSucceeded := <-results
		if hasSucceeded {
			successCount++
		}
	}
	return successCount >= requiredCount
}
