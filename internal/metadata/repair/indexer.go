package repair

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// maxIndexCommandsPerSecond bounds the replicas' apply time that the index of a server's shards uses.
	// It suffices for 25,000 attempts a second.
	maxIndexCommandsPerSecond = 100
	// maxIndexPause keeps a stalled read from delaying the next ones further.
	maxIndexPause = 250 * time.Millisecond
)

// computeIssueTime returns the issue time of an attempt of the given age. A clock that is wrong makes it too low
// unless both the server's and the shard's are ahead.
func (r replica) computeIssueTime(age time.Duration) int64 {
	nowUnixMs := min(r.options.WallClock().UnixMilli(), r.machine.GetStats().ClockUnixMs)
	return max(nowUnixMs-age.Milliseconds(), 0)
}

// runIndexer keeps the shard's watermark close to the index age. That also indexes the data of v0.1.0.
// The shards of a server take turns, so none waits for another's backlog.
func (l *leader) runIndexer() {
	interval := l.topology.Load().view.Settings().StageTimeout() / 2
	// The random first delay spreads the shards over the interval, and lets short terms make progress.
	for delay := async.AddJitter(interval, 0, 100); async.Sleep(l.ctx, delay) == nil; {
		settings := l.topology.Load().view.Settings()
		delay = settings.StageTimeout() / 2
		err := l.indexAttempts(l.computeIssueTime(settings.ComputeIndexAge()))
		if err != nil {
			l.logFailure(l.ctx, "index", err)
		}
	}
}

func (l *leader) indexAttempts(endUnixMs int64) error {
	operation := &protocol.Command_IndexAttempts{IndexAttempts: &protocol.IndexAttempts{EndUnixMs: endUnixMs}}
	for {
		isNeeded, err := l.machine.NeedsIndexing(l.options.Host.DB(), endUnixMs)
		if isNeeded {
			err = l.proposeIndexCommand(&protocol.Command{Operation: operation})
		}
		if !isNeeded || (err != nil) {
			return err
		}
	}
}

func (l *leader) proposeIndexCommand(command *protocol.Command) error {
	err := l.indexLimiter.Wait(l.ctx)
	if err != nil {
		return err
	}
	return l.proposeCommand(l.ctx, command)
}

func (s *Service) runIndexCompactor() {
	for async.Sleep(s.ctx, s.topology.Load().view.Settings().RepairDelay()) == nil {
		s.visitLeaders("index compaction", (*leader).compactIndex)
	}
}

// compactIndex visits the whole index once. It begins at a random disk, so short terms starve none.
func (l *leader) compactIndex() error {
	disks := l.topology.Load().view.Disks()
	if len(disks) == 0 {
		return nil
	}
	firstDiskID := disks[rand.IntN(len(disks))].Id
	err := l.compactDisks(firstDiskID, math.MaxUint32)
	if err != nil {
		return err
	}
	return l.compactDisks(0, firstDiskID)
}

// compactDisks compacts the sparse rows of the disks in [firstDiskID, endDiskID).
func (l *leader) compactDisks(firstDiskID, endDiskID protocol.DiskID) error {
	compact := &protocol.CompactIndex{DiskId: firstDiskID}
	for (compact != nil) && (compact.DiskId < endDiskID) {
		startTime := time.Now()
		isDue, next, err := l.machine.PlanCompaction(l.options.Host.DB(), compact)
		if err != nil {
			return err
		}
		if isDue {
			operation := &protocol.Command_CompactIndex{CompactIndex: compact}
			err = l.proposeIndexCommand(&protocol.Command{Operation: operation})
		} else {
			err = async.Sleep(l.ctx, min(idleTimePerScan*time.Since(startTime), maxIndexPause))
		}
		if err != nil {
			return err
		}
		compact = next
	}
	return nil
}
