package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	maxConcurrentChecks = 32
	checkTimeout        = 30 * time.Second
	// maxVerifiedFragments bounds the data that one request reads. The 32 shards that a check of the cluster visits at
	// once then ask a disk for at most 768 MiB, which a hard disk reads in a fifth of checkTimeout.
	maxVerifiedFragments = 4
	overloadBackoff      = 100 * time.Millisecond
)

// inspection is what the storage servers said about the checked fragments of a stripe.
type inspection struct {
	stripe *protocol.Stripe
	// damaged fragments are missing or corrupt; the disks of unanswered ones did not say.
	damaged, unanswered protocol.FragmentSet
	// intact fragments were confirmed by their disks, which the map may list as offline.
	intact protocol.FragmentSet
}

func (i inspection) isUndamaged() bool { return i.damaged == 0 }

func (i inspection) addDisksTo(disks diskSet, fragments protocol.FragmentSet) {
	for fragmentIndex, diskID := range i.stripe.DiskIds {
		if fragments.HasIndex(fragmentIndex) {
			disks[diskID] = true
		}
	}
}

// countSpareFragments returns how many fragments beyond k remain without lost. Below 0, the stripe is unreadable.
func (i inspection) countSpareFragments(lost protocol.FragmentSet) int {
	return len(i.stripe.DiskIds) - lost.CountFragments() - int(i.stripe.DataFragmentCount)
}

// checkScope selects the fragments to check.
type checkScope struct {
	// disks is nil for every disk.
	disks      diskSet
	verifyData bool
}

func (s checkScope) hasDisk(diskID protocol.DiskID) bool { return s.disks == nil || s.disks[diskID] }

// inspectStripes returns one inspection per stripe. A fragment may have been
// deleted rightly since its stripe was read, so each finding is compared with
// the shard afterwards: a dead stripe has none, and a moved one is checked again.
func (r replica) inspectStripes(
	ctx context.Context, stripes []*protocol.Stripe, scope checkScope,
) ([]inspection, error) {
	inspections := r.checkFragments(ctx, stripes, scope)
	hasFinding := func(i inspection) bool { return i.damaged|i.unanswered != 0 }
	if !slices.ContainsFunc(inspections, hasFinding) {
		return inspections, ctx.Err()
	}
	err := r.confirmLeadership(ctx)
	if err != nil {
		return nil, err
	}
	var movedIndexes []int
	var movedStripes []*protocol.Stripe
	for index, inspected := range inspections {
		if !hasFinding(inspected) {
			continue
		}
		present, err := r.findStripe(inspected.stripe)
		switch {
		case err != nil:
			return nil, err
		case present == nil:
			inspections[index] = inspection{stripe: inspected.stripe}
		case !shard.HasSameLocations(present, inspected.stripe):
			movedIndexes = append(movedIndexes, index)
			movedStripes = append(movedStripes, present)
		default:
			r.damagedFragments.Add(float64(inspected.damaged.CountFragments()))
		}
	}
	repeated, err := r.inspectStripes(ctx, movedStripes, scope)
	for index, inspected := range repeated {
		inspections[movedIndexes[index]] = inspected
	}
	return inspections, err
}

// fragmentReference names a fragment of one inspection.
type fragmentReference struct {
	inspection    *inspection
	fragmentIndex int
}

// findOfflineSources returns the fragments on offline disks of running servers, if the stripe may be unreadable
// without them. Such a disk serves reads if only its writes fail.
func (t *topology) findOfflineSources(stripe *protocol.Stripe, scope checkScope) protocol.FragmentSet {
	var sources protocol.FragmentSet
	var availableCount uint32
	for fragmentIndex, diskID := range stripe.DiskIds {
		if t.health[diskID].isUnreachable {
			disk := t.view.Disk(diskID)
			if disk.IsOffline && !disk.IsReplaced && !t.view.Node(disk.NodeId).GetIsDown() {
				sources |= 1 << fragmentIndex
			}
		} else if !scope.hasDisk(diskID) {
			availableCount++
		}
	}
	if availableCount >= stripe.DataFragmentCount {
		return 0
	}
	return sources
}

func (r replica) checkFragments(ctx context.Context, stripes []*protocol.Stripe, scope checkScope) []inspection {
	inspections := make([]inspection, len(stripes))
	referencesByDisk := map[protocol.DiskID][]fragmentReference{}
	for index, stripe := range stripes {
		inspections[index].stripe = stripe
		offlineSources := r.topology.Load().findOfflineSources(stripe, scope)
		for fragmentIndex, diskID := range stripe.DiskIds {
			if scope.hasDisk(diskID) || offlineSources.HasIndex(fragmentIndex) {
				referencesByDisk[diskID] = append(
					referencesByDisk[diskID], fragmentReference{&inspections[index], fragmentIndex},
				)
			}
		}
	}
	batchSize := protocol.MaxBatchFragments
	if scope.verifyData {
		batchSize = maxVerifiedFragments
	}
	var mutex sync.Mutex
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentChecks)
	for diskID, references := range referencesByDisk {
		checks.Go(func() error {
			isAnswering := true
			for batch := range slices.Chunk(references, batchSize) {
				var checksums []uint64
				if isAnswering {
					checksums = r.fetchChecksums(ctx, diskID, batch, scope.verifyData)
					isAnswering = len(checksums) == len(batch)
				}
				mutex.Lock()
				for index, reference := range batch {
					inspected := reference.inspection
					switch {
					case isAnswering && (checksums[index] == inspected.stripe.Checksums[reference.fragmentIndex]):
						inspected.intact |= 1 << reference.fragmentIndex
					case !scope.hasDisk(diskID): // The map already counts the fragment as unavailable.
					case isAnswering:
						inspected.damaged |= 1 << reference.fragmentIndex
					default:
						inspected.unanswered |= 1 << reference.fragmentIndex
					}
				}
				mutex.Unlock()
			}
			return nil
		})
	}
	_ = checks.Wait() // A failure is recorded as unanswered fragments.
	return inspections
}

// fetchChecksums returns nil if the disk does not answer.
func (r replica) fetchChecksums(
	ctx context.Context, diskID protocol.DiskID, references []fragmentReference, verifyData bool,
) []uint64 {
	request := &protocol.CheckFragmentsRequest{DiskId: diskID, VerifyData: verifyData}
	response := &protocol.CheckFragmentsResponse{}
	for _, reference := range references {
		fragmentID := reference.inspection.stripe.FragmentID(reference.fragmentIndex)
		request.FragmentIds = append(request.FragmentIds, fragmentID[:]...)
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	for pool := r.options.Router.Pool(); ; {
		topology := r.topology.Load()
		if topology.health[diskID].isRemoved() {
			return nil
		}
		address := r.selectAddress(diskID)
		if address == "" {
			r.options.Router.PromptRefresh()
		} else {
			// The map may be late in either direction, so only both hints together skip a disk.
			if topology.health[diskID].isUnreachable && !pool.IsResponsive(address) {
				return nil
			}
			_, err := pool.Call(ctx, address, rpc.Request{
				Method: protocol.Method_CHECK_FRAGMENTS, Message: request, Response: response,
			})
			if err == nil {
				r.checkedFragments.Add(float64(len(references)))
				return response.Checksums
			}
			if protocol.GetCode(err) != protocol.Code_OVERLOADED {
				return nil
			}
		}
		if async.Sleep(ctx, overloadBackoff) != nil {
			return nil
		}
	}
}
