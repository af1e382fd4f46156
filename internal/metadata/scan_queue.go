package metadata

import (
	"context"
	"runtime"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// These estimate the memory of a job. docs/internals/scan-queues.md documents the limits.
const (
	// handlerStackBytes is the stack of a queued request's goroutine.
	handlerStackBytes = 8 << 10
	// iteratorBytes covers a database iterator, with the blocks that it pins.
	iteratorBytes = 32 << 10
	// decodedRowBytes covers the structures of one result, without its key and its content.
	decodedRowBytes = 512
)

var processorCount = runtime.GOMAXPROCS(0)

// scanQueues holds the classes of the requests that read many rows. Together they use at most half of the processors,
// and leave the others to Raft, commits and single lookups.
type scanQueues struct {
	// Commands wait for these two. batches has the batched lookups and the member lists, whose rows are bounded.
	// A listing with a delimiter can take a seek for each of 1,000 prefixes in each shard.
	batches, listings *admission.JobClass
	// These two are background work.
	verdicts, watchScans *admission.JobClass
}

func newScanQueues() scanQueues {
	scheduler := admission.NewScheduler(max(processorCount/2, 1))
	addClass := func(description string, weight int, maxStartedMiB, maxQueuedMiB int64) *admission.JobClass {
		return scheduler.AddClass(admission.JobClassOptions{
			Description: description, Weight: weight,
			MaxStartedBytes: maxStartedMiB << 20, MaxQueuedBytes: maxQueuedMiB << 20,
		})
	}
	// The queued requests of clients stay below rpc.ServerOptions.MaxMemoryBytes, which commits and lookups share.
	return scanQueues{
		batches:    addClass("batched lookups and member lists", 8, 128, 192),
		listings:   addClass("listings", 4, 128, 128),
		verdicts:   addClass("verdict requests", 2, 32, 128),
		watchScans: addClass("watch scans", 1, 64, 64),
	}
}

func newScanJob(call *rpc.Call, workBytes int) admission.Job {
	return admission.Job{
		Caller: call, RequestBytes: call.GetChargedBytes() + handlerStackBytes, WorkBytes: int64(workBytes),
		ReportProgress: call.SendProgress,
	}
}

// shardScan is a foreground job that reads the result of Server.confirmScanShards.
type shardScan struct {
	reads     []shardRead
	redirects []*protocol.Redirect
	workBytes int
	// readShards replaces any earlier result by that of reads, which may be empty. It calls yield often.
	readShards func(reads []shardRead, yield func() error) error
}

// confirmScanShards is confirmShards with progress reports to call.
func (s *Server) confirmScanShards(ctx context.Context, call *rpc.Call, shardIDs []protocol.ShardID) (
	reads []shardRead, redirects []*protocol.Redirect, err error,
) {
	endWait := s.shards.monitorShards(s.host, call, shardIDs...)
	defer endWait(nil)
	return s.confirmShards(ctx, shardIDs)
}

// runShardScan runs scan in class. It moves each shard whose leadership has changed since its confirmation to
// scan.redirects, and answers for the others.
func (s *Server) runShardScan(ctx context.Context, call *rpc.Call, class *admission.JobClass, scan *shardScan) error {
	if len(scan.reads) == 0 {
		return scan.readShards(nil, nil) // A hung disk may hold every slot.
	}
	return class.RunJob(ctx, newScanJob(call, scan.workBytes), func(yield func() error) error {
		s.redirectMovedShards(scan)
		for {
			var err, yieldErr error
			recordYield := func() error {
				yieldErr = yield()
				return yieldErr
			}
			if (s.options.DelayScan != nil) && (len(scan.reads) > 0) {
				err = s.options.DelayScan(recordYield)
			}
			if err == nil {
				err = scan.readShards(scan.reads, recordYield)
			}
			if yieldErr != nil {
				return yieldErr
			}
			hasMovedShard := s.redirectMovedShards(scan)
			if !hasMovedShard {
				return err
			}
		}
	})
}

func (s *Server) redirectMovedShards(scan *shardScan) (hasMovedShard bool) {
	scan.reads = slices.DeleteFunc(scan.reads, func(read shardRead) bool {
		isMoved := read.checkResult(nil) != nil
		if isMoved {
			scan.redirects = append(scan.redirects, s.newRedirect(read.shard.id))
			hasMovedShard = true
		}
		return isMoved
	})
	return hasMovedShard
}
