package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	maxConcurrentChecks = 32
	maxListedObjects    = 100
	// refreshTimeout bounds the wait for the control group. Without it, the check uses a metadata server's cached map.
	refreshTimeout = 5 * time.Second
	// A page that verifies data reads all of it, so it gets more time.
	pageTimeout         = time.Minute
	verifiedPageTimeout = 15 * time.Minute
	diskTryCount        = 3
	diskRetryInterval   = 500 * time.Millisecond
	// A page with unchecked stripes is repeated for uncheckedRetryPeriod, within which the map records a failure.
	uncheckedRetryPeriod = 10 * time.Second
)

// CheckOptions configure CheckCluster.
type CheckOptions struct {
	// VerifyData reads every fragment and verifies its checksums.
	VerifyData bool
	// Progress, if set, is called after each shard and each disk. The calls are serialized.
	Progress func(doneCount, totalCount int)
	// OnUnreadable, if set, receives every unreadable version, in no order. It is serialized with Progress.
	OnUnreadable func(*protocol.UnreadableVersion)
	// OnOrphans, if set, receives the orphans of each page. It is serialized with Progress.
	OnOrphans func(protocol.DiskID, []protocol.FragmentID)
}

// CheckResult is the outcome of CheckCluster. It is not a snapshot: writes, moves and deletes in progress count as
// orphans.
type CheckResult struct {
	ObjectCount           uint64 `json:"object_count"`
	RetainedObjectCount   uint64 `json:"retained_object_count"`
	DegradedStripeCount   uint64 `json:"degraded_stripe_count"`
	UnreadableObjectCount uint64 `json:"unreadable_object_count"`
	// UncheckedStripeCount counts the inspections of a stripe that a disk in service did not answer in time.
	// The other counts assume that those fragments are intact.
	UncheckedStripeCount uint64 `json:"unchecked_stripe_count"`
	// UnreadableObjects holds BUCKET/KEY of up to 100 of them.
	UnreadableObjects []string `json:"unreadable_objects"`
	// IndexMismatchCount counts the entries in which the shards' indexes by disk differ from their stripes.
	IndexMismatchCount uint64 `json:"index_mismatch_count"`
	// The fragment counts are incomplete for UnreachableDisks.
	FragmentCount       uint64            `json:"fragment_count"`
	OrphanFragmentCount uint64            `json:"orphan_fragment_count"`
	UnreachableDisks    []UnreachableDisk `json:"unreachable_disks"`
}

// UnreachableDisk is a disk whose orphans could not be counted.
type UnreachableDisk struct {
	ID    protocol.DiskID `json:"id"`
	Node  string          `json:"node"`
	Path  string          `json:"path"`
	State string          `json:"state"`
	Error string          `json:"error"`
}

type checker struct {
	router           *routing.Router
	options          CheckOptions
	hasUncheckedPage atomic.Bool
	// mutex guards the fields below.
	mutex                 sync.Mutex
	result                CheckResult
	doneCount, totalCount int
}

// CheckCluster checks that every object has its fragments, and counts the stored fragments that nothing references.
// An unreachable shard is an error. An unreachable disk is part of the result.
func CheckCluster(ctx context.Context, router *routing.Router, options CheckOptions) (*CheckResult, error) {
	refreshCtx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	view, err := router.Refresh(refreshCtx)
	view = cmp.Or(view, router.View())
	if view == nil {
		return nil, err
	}
	disks := slices.DeleteFunc(slices.Clone(view.Disks()), func(disk *protocol.Disk) bool {
		// A replaced disk is expected to be absent. Stripes that still reference it count as degraded.
		return disk.State == protocol.State_STATE_REMOVED || (disk.IsReplaced && disk.IsOffline)
	})
	c := &checker{router: router, options: options, totalCount: int(view.Settings().ShardCount) + len(disks)}
	c.result.UnreadableObjects = []string{}
	c.result.UnreachableDisks = []UnreachableDisk{}

	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentChecks)
	for shardID := range protocol.ShardID(view.Settings().ShardCount) {
		checks.Go(func() error { return c.checkShard(ctx, shardID) })
	}
	for _, disk := range disks {
		checks.Go(func() error { return c.checkDisk(ctx, view.Node(disk.NodeId), disk) })
	}
	err = checks.Wait()
	if err != nil {
		return nil, err
	}
	slices.Sort(c.result.UnreadableObjects)
	slices.SortFunc(c.result.UnreachableDisks, func(a, b UnreachableDisk) int { return cmp.Compare(a.ID, b.ID) })
	return &c.result, nil
}

// checkPage repeats a page with unchecked stripes, unless that has already been in vain for another page.
func (c *checker) checkPage(
	ctx context.Context, shardID protocol.ShardID, cursor []byte,
) (*protocol.CheckShardResponse, error) {
	timeout := pageTimeout
	if c.options.VerifyData {
		timeout = verifiedPageTimeout
	}
	request := &protocol.CheckShardRequest{
		ShardId: shardID, Cursor: cursor, VerifyData: c.options.VerifyData, AcceptsUnchecked: true,
	}
	var lastTryTime time.Time
	for {
		isLastTry := c.hasUncheckedPage.Load() || (!lastTryTime.IsZero() && time.Now().After(lastTryTime))
		page := new(protocol.CheckShardResponse)
		pageCtx, cancel := context.WithTimeout(ctx, timeout)
		err := c.router.CallGroup(pageCtx, shardID, rpc.Request{
			Method: protocol.Method_CHECK_SHARD, Message: request, Response: page,
		})
		cancel()
		if (err != nil) || (page.UncheckedStripeCount == 0) {
			return page, err
		}
		if isLastTry {
			c.hasUncheckedPage.Store(true)
			return page, nil
		}
		lastTryTime = cmp.Or(lastTryTime, time.Now().Add(uncheckedRetryPeriod))
		_ = async.Sleep(ctx, uncheckedRetryPeriod/5) // The next call fails once ctx has ended.
	}
}

func (c *checker) checkShard(ctx context.Context, shardID protocol.ShardID) error {
	for cursor, isLast := []byte(nil), false; !isLast; {
		page, err := c.checkPage(ctx, shardID, cursor)
		if err != nil {
			return fmt.Errorf("check shard %d: %w", shardID, err)
		}
		cursor = page.Cursor
		isLast = len(page.Cursor) == 0
		c.record(isLast, func(result *CheckResult) {
			result.ObjectCount += page.ObjectCount
			result.RetainedObjectCount += page.RetainedObjectCount
			result.DegradedStripeCount += page.DegradedStripeCount
			result.UncheckedStripeCount += page.UncheckedStripeCount
			result.IndexMismatchCount += page.IndexMismatchCount
			result.UnreadableObjectCount += page.UnreadableObjectCount
			listedCount := min(len(page.UnreadableObjects), maxListedObjects-len(result.UnreadableObjects))
			result.UnreadableObjects = append(result.UnreadableObjects, page.UnreadableObjects[:listedCount]...)
			if c.options.OnUnreadable != nil {
				for _, version := range page.UnreadableVersions {
					c.options.OnUnreadable(version)
				}
			}
		})
	}
	return nil
}

func (c *checker) checkDisk(ctx context.Context, node *protocol.Node, disk *protocol.Disk) error {
	for cursor, isLast := []byte(nil), false; !isLast; {
		page, err := c.countOrphans(ctx, node, &protocol.CountOrphansRequest{DiskId: disk.Id, Cursor: cursor})
		code := protocol.GetCode(err)
		if err != nil &&
			(ctx.Err() != nil || code == protocol.Code_PERMISSION_DENIED || code == protocol.Code_UNAUTHENTICATED) {
			return fmt.Errorf("count orphans on disk %d: %w", disk.Id, err)
		}
		orphanIDs, parseErr := protocol.ParseFragmentIDs(page.GetOrphanFragmentIds())
		if parseErr != nil {
			return fmt.Errorf("list orphans on disk %d: %w", disk.Id, parseErr)
		}
		cursor = page.GetCursor()
		isLast = len(page.GetCursor()) == 0
		c.record(isLast, func(result *CheckResult) {
			result.FragmentCount += page.GetFragmentCount()
			result.OrphanFragmentCount += page.GetOrphanFragmentCount()
			if c.options.OnOrphans != nil {
				c.options.OnOrphans(disk.Id, orphanIDs)
			}
			if err != nil {
				unreachable := UnreachableDisk{
					ID: disk.Id, Node: node.Name, Path: disk.Path, State: formatEnum(disk.State.String()),
					Error: err.Error(),
				}
				result.UnreachableDisks = append(result.UnreachableDisks, unreachable)
			}
		})
	}
	return nil
}

// countOrphans reads one page. It retries unless the map already shows the disk as unavailable.
func (c *checker) countOrphans(
	ctx context.Context, node *protocol.Node, request *protocol.CountOrphansRequest,
) (*protocol.CountOrphansResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	for tryCount := 1; ; tryCount++ {
		page := new(protocol.CountOrphansResponse)
		_, err := c.router.Pool().Call(ctx, node.Address, rpc.Request{
			Method: protocol.Method_COUNT_ORPHANS, Message: request, Response: page,
		})
		if err == nil {
			return page, nil
		}
		if tryCount == diskTryCount || node.IsDown || c.router.View().Disk(request.DiskId).IsOffline {
			return nil, err
		}
		if async.Sleep(ctx, diskRetryInterval) != nil {
			return nil, err
		}
	}
}

func (c *checker) record(isLastPage bool, update func(*CheckResult)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.result)
	if isLastPage && c.options.Progress != nil {
		c.doneCount++
		c.options.Progress(c.doneCount, c.totalCount)
	}
}
