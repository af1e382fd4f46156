package witness

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// maxPageBytes bounds the term starts in one message. Those of one shard are far smaller.
	maxPageBytes = 1 << 20
	// maxConcurrentShardSaves applies without a group, where each shard needs its own request to every storage server.
	maxConcurrentShardSaves = 8
)

// TermStartSet holds the term starts by shard, each in descending order. Its slices are never modified.
type TermStartSet map[protocol.ShardID][]*protocol.TermStart

// Merge adds shards, and reports whether that has changed s.
func (s TermStartSet) Merge(shards ...*protocol.TermStarts) (isChanged bool) {
	for _, shard := range shards {
		merged := protocol.MergeTermStarts(s[shard.GroupId], shard.Starts)
		if !slices.EqualFunc(merged, s[shard.GroupId], (*protocol.TermStart).EqualVT) {
			s[shard.GroupId] = merged
			isChanged = true
		}
	}
	return isChanged
}

// ListPages returns at least one page. Together they have the shards from firstShardID on, in order.
func (s TermStartSet) ListPages(firstShardID protocol.ShardID) [][]*protocol.TermStarts {
	pages := make([][]*protocol.TermStarts, 1)
	pageBytes := 0
	for _, shardID := range slices.Sorted(maps.Keys(s)) {
		if shardID < firstShardID {
			continue
		}
		if pageBytes >= maxPageBytes {
			pages = append(pages, nil)
			pageBytes = 0
		}
		shard := &protocol.TermStarts{GroupId: shardID, Starts: s[shardID]}
		pages[len(pages)-1] = append(pages[len(pages)-1], shard)
		pageBytes += shard.SizeVT()
	}
	return pages
}

// SaveTermStarts makes starts durable on a quorum. The router must have a map.
func (c *Client) SaveTermStarts(ctx context.Context, starts TermStartSet) error {
	for _, page := range starts.ListPages(0) {
		err := c.retryOnGroupChange(func(view *clustermap.View) error {
			if !view.HasWitnessGroup() {
				return c.saveTermStartsByShard(ctx, view, page)
			}
			request := newRequest(view)
			request.TermStarts = page
			_, err := runPoll[protocol.WitnessResponse](ctx, c, poll{
				view: view, kind: clustermap.BasicQuorum, method: protocol.Method_SAVE_TERM_STARTS, message: request,
				usesTunnels: true,
			})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// saveTermStartsByShard uses the method of v0.4.0. It can be removed with the upgrade from that release.
func (c *Client) saveTermStartsByShard(
	ctx context.Context, view *clustermap.View, shards []*protocol.TermStarts,
) error {
	saves, ctx := errgroup.WithContext(ctx)
	saves.SetLimit(maxConcurrentShardSaves)
	for _, shard := range shards {
		saves.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			request := &protocol.TermStarts{
				GroupId: shard.GroupId, Starts: shard.Starts, GenesisId: view.GenesisID(), MapEpoch: view.Epoch(),
			}
			_, err := runPoll[protocol.SavedTermStarts](ctx, c, poll{
				view: view, kind: clustermap.BasicQuorum, method: protocol.Method_MERGE_TERM_STARTS, message: request,
				acceptsUnnamedAnswers: true,
			})
			return err
		})
	}
	return saves.Wait()
}
