package repair

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Demotion moves the oldest stripes from flash to hard disks. Its rate is proportional to the space by which flash
// exceeds flashTargetRatio, so it converges to the rate of the writes. See journal/disk-classes.md.

const (
	flashTargetRatio = 0.7
	// demotionInterval is the time for which moves are collected, so that a hard disk receives them in one write.
	demotionInterval = 5 * time.Second
	// maxDemotionBacklog bounds the time that one cycle makes up for after a slow one.
	maxDemotionBacklog  = 4 * demotionInterval
	demotionPageStripes = 256
	purposeDemotion     = "demotion"
)

// demotionProgress belongs to one term of one shard. Losing it costs only a scan of the stripes that were just moved.
type demotionProgress struct {
	// seed selects the disks of the scan.
	seed maphash.Seed
	// cursor skips the moved stripes, which stay listed on their flash disks for a read lease.
	cursor        []byte
	scanStartedAt time.Time
	// dueBytes is what the shard has yet to move. It is negative after a stripe that was larger than that.
	dueBytes float64
}

// getDemotionTimeConstant returns the time in which the present rate would move the whole excess. It is twice the
// delay after which the map shows a move as free space: a shorter one would make the rate oscillate.
func (t *topology) getDemotionTimeConstant() time.Duration {
	const reportDelay = 15 * time.Second
	return 2 * (t.view.Settings().ReadLease() + reportDelay)
}

// findFlashExcess returns the healthy flash disks that are used beyond flashTargetRatio, and their total excess.
func (t *topology) findFlashExcess() (disks diskSet, excessBytes float64) {
	disks = diskSet{}
	hasTarget := false
	for _, disk := range t.view.Disks() {
		if t.health[disk.Id] != (diskHealth{}) {
			continue
		}
		hasTarget = hasTarget || placement.HasRoomInClass(disk, placement.HardDisk)
		excess := (1-flashTargetRatio)*float64(disk.CapacityBytes) - float64(disk.FreeBytes)
		if disk.Class == placement.Flash && excess > 0 {
			disks[disk.Id] = true
			excessBytes += excess
		}
	}
	if !hasTarget {
		return nil, 0
	}
	return disks, excessBytes
}

func (s *Service) runDemoter() {
	progress := map[*leader]*demotionProgress{}
	cycleStartedAt := time.Now()
	for async.Sleep(s.ctx, async.AddJitter(demotionInterval, 80, 120)-time.Since(cycleStartedAt)) == nil {
		elapsed := min(time.Since(cycleStartedAt), maxDemotionBacklog)
		cycleStartedAt = time.Now()
		maps.DeleteFunc(progress, func(l *leader, _ *demotionProgress) bool { return l.ctx.Err() != nil })
		s.demoteStripes(progress, elapsed)
	}
}

// demoteStripes moves what the led shards owe for elapsed. Keys are hashed, so each shard owes an equal part.
func (s *Service) demoteStripes(progress map[*leader]*demotionProgress, elapsed time.Duration) {
	topology := s.topology.Load()
	sourceDisks, excessBytes := topology.findFlashExcess()
	if len(sourceDisks) == 0 {
		return
	}
	timeConstant := topology.getDemotionTimeConstant()
	clusterBytes := excessBytes * elapsed.Seconds() / timeConstant.Seconds()
	batch := &demotionBatch{service: s}
	for _, l := range s.listLeaders() {
		if l.isSuspended(clustermap.ActivityBalancing) {
			continue
		}
		// A new scan finds the stripes that were skipped, or whose disks were below the target.
		if progress[l] == nil || time.Since(progress[l].scanStartedAt) > timeConstant {
			progress[l] = &demotionProgress{scanStartedAt: time.Now(), seed: maphash.MakeSeed()}
		}
		progress[l].dueBytes = min(progress[l].dueBytes, 0) + clusterBytes/float64(topology.view.Settings().ShardCount)
		err := l.addOldestStripes(batch, sourceDisks, progress[l])
		if err != nil {
			l.logFailure(l.ctx, purposeDemotion, err)
		}
	}
	batch.flush()
}

// sampleDisks returns as many of disks as a scan can find by their indexes. A scan of more would first read every
// stripe that has already been moved. Most stripes have a fragment in the sample, and later samples find the others.
func sampleDisks(disks diskSet, seed maphash.Seed) []protocol.DiskID {
	diskIDs := slices.SortedFunc(maps.Keys(disks), func(a, b protocol.DiskID) int {
		return cmp.Compare(maphash.Comparable(seed, a), maphash.Comparable(seed, b))
	})
	return diskIDs[:min(len(diskIDs), shard.MaxMergedDiskCount)]
}

// addOldestStripes adds stripes to batch until their fragments on sourceDisks amount to progress.dueBytes.
func (l *leader) addOldestStripes(batch *demotionBatch, sourceDisks diskSet, progress *demotionProgress) error {
	diskIDs := sampleDisks(sourceDisks, progress.seed)
	for progress.dueBytes > 0 && l.ctx.Err() == nil {
		records, nextCursor, err := l.machine.ScanDiskStripes(
			l.options.Host.DB(), diskIDs, progress.cursor, demotionPageStripes)
		if err != nil {
			return err
		}
		for _, record := range records {
			stripe := record.Stripe
			progress.cursor = stripe.AttemptId
			if progress.dueBytes <= 0 {
				return nil
			}
			progress.dueBytes -= countBytesOnDisks(stripe, batch.addStripe(l, stripe), sourceDisks)
		}
		if nextCursor == nil {
			return nil
		}
		progress.cursor = nextCursor
	}
	return nil
}

func countBytesOnDisks(stripe *protocol.Stripe, fragments protocol.FragmentSet, disks diskSet) (totalBytes float64) {
	for fragmentIndex, diskID := range stripe.DiskIds {
		if fragments.HasIndex(fragmentIndex) && disks[diskID] {
			totalBytes += float64(stripe.FragmentSize())
		}
	}
	return totalBytes
}
