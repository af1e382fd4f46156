package stripeio

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
	"github.com/curlew-genomics/cpstore/internal/stripe/erasure"
)

const (
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// maxRetryDuration bounds how long Stage waits for usable servers to appear, from batch.progressTime.
	maxRetryDuration = 10 * time.Second
	// minRetryCount retries are made even if the first failure came after maxRetryDuration.
	minRetryCount = 8
)

type stageOptions struct {
	// class is preferred for the remaining writes.
	class protocol.DiskClass
	// isPlaintext and reservedRatio are those of each WriteFragmentRequest.
	isPlaintext   bool
	reservedRatio float32
}

// staging is the state of one Stage call.
type staging struct {
	batch
	stageOptions
	transfer *Transfer
	// stripe.DiskIds[i] is 0 until fragment i is durable.
	stripe       *protocol.Stripe
	fragments    [][]byte
	tables       []byte
	parityCount  int
	missingCount int
	hedgeCount   int
	// subset, unless nil, also seeds the replacements and hedges, so that those of many stripes share connections.
	subset      *placement.Subset
	clientKeyID string

	// failedDiskIDs are not tried again before the next backoff.
	failedDiskIDs []protocol.DiskID
	// isOverBudget means that a write failed with OVERLOADED, and that its replacement must wait for a backoff.
	isOverBudget bool
	refusalCount int
	lastFailure  error
	retryCount   int
	retryAt      time.Time
}

// Stage encodes data and returns its descriptor once all k+m fragments are
// durable. data is not empty, and is not retained. If it exceeds the full stripe
// of the present coding, the error is ATTEMPT_EXPIRED.
//
// A fragment may reach several disks under one ID. The descriptor names one of
// them, and the storage servers collect the other copies.
func (t *Transfer) Stage(ctx context.Context, attemptID protocol.AttemptID, data []byte) (*protocol.Stripe, error) {
	return t.StagePack(ctx, attemptID, data, 1)
}

// StagePack is Stage for data that holds spanCount encrypted spans. Their mean size selects the class of its disks.
// A spanCount of 0 marks plaintext, which fails with ATTEMPT_EXPIRED in object layout 2.
func (t *Transfer) StagePack(
	ctx context.Context, attemptID protocol.AttemptID, data []byte, spanCount int,
) (*protocol.Stripe, error) {
	settings := t.router.View().Settings()
	isPlaintext := spanCount == 0
	err := settings.CheckPackEncoding(len(data), isPlaintext)
	if err != nil {
		return nil, err
	}
	requiredCount := (len(data) + protocol.MaxFragmentBytes - 1) / protocol.MaxFragmentBytes
	dataCount := max(erasure.ChooseDataFragmentCount(len(data), settings), requiredCount)
	fragmentCount := dataCount + int(settings.ParityFragmentCount)
	stripe := &protocol.Stripe{
		AttemptId:         attemptID[:],
		Size:              uint32(len(data)),
		DataFragmentCount: uint32(dataCount),
		DiskIds:           make([]protocol.DiskID, fragmentCount),
		Checksums:         make([]uint64, fragmentCount),
	}
	class := placement.ChooseClass(stripe.FragmentSize() / max(spanCount, 1))
	return t.stageStripe(ctx, stripe, data, stageOptions{class: class, isPlaintext: isPlaintext})
}

// stageStripe sets the disks and the checksums of stripe. data is the concatenation of its data fragments.
func (t *Transfer) stageStripe(
	ctx context.Context, stripe *protocol.Stripe, data []byte, options stageOptions,
) (*protocol.Stripe, error) {
	dataCount := int(stripe.DataFragmentCount)
	parityCount := len(stripe.DiskIds) - dataCount
	span := tracing.StartSpan(ctx, "encode")
	fragments, tables, scratch := encodeStripe(protocol.AttemptID(stripe.AttemptId), data, dataCount, parityCount)
	span.End()
	defer scratch.Release()

	s := &staging{transfer: t, fragments: fragments, parityCount: parityCount, missingCount: len(fragments)}
	s.stageOptions = options
	s.stripe = stripe
	s.tables = tables
	for index := range fragments {
		s.stripe.Checksums[index] = checksum.HashTable(s.getTable(index))
	}
	s.initialize(ctx, t, &t.writes, len(fragments), len(fragments[0]))
	s.clientKeyID = admission.GetKeyID(ctx)
	s.callLog = tracing.NewCallLog(ctx)
	span = tracing.StartSpan(ctx, "write_fragments")
	defer span.EndWait(s.callLog) // It runs after close, which logs the unanswered calls.
	defer s.close()
	err := s.run(ctx)
	if err != nil {
		return nil, fmt.Errorf("stage %d+%d fragments: %w", dataCount, parityCount, err)
	}
	s.recordSuccess()
	return s.stripe, nil
}

func (s *staging) getTableSize() int {
	return checksum.CountBlocks(len(s.fragments[0])) * checksum.EntrySize
}

func (s *staging) getTable(fragmentIndex int) []byte {
	return s.tables[fragmentIndex*s.getTableSize():][:s.getTableSize()]
}

func (s *staging) run(ctx context.Context) error {
	for {
		if !time.Now().Before(s.retryAt) {
			err := s.startUnassigned()
			if err != nil {
				return s.addLastFailure(err)
			}
		}
		maxDelay := s.getCheckDelay()
		retryDelay := time.Until(s.retryAt)
		if retryDelay > 0 {
			maxDelay = min(maxDelay, retryDelay)
		}
		for _, completed := range s.wait(ctx, s.missingCount, maxDelay) {
			s.recordCall(completed)
		}
		if s.missingCount == 0 {
			return nil
		}
		if s.refusalCount > s.parityCount {
			return s.lastFailure
		}
		err := s.checkDeadline(ctx, s.transfer.Timeout)
		if err != nil {
			return s.addLastFailure(err)
		}
		s.hedgeStragglers()
	}
}

// addLastFailure explains err. A local failure among the latest writes replaces err, which would blame the servers.
func (s *staging) addLastFailure(err error) error {
	for _, write := range s.calls[max(len(s.calls)-2*len(s.fragments), 0):] {
		if !write.isInFlight && errors.Is(write.err, rpc.ErrLocalResource) {
			return write.err
		}
	}
	if s.lastFailure == nil {
		return err
	}
	return fmt.Errorf("%w (last failure: %s)", err, s.lastFailure.Error())
}

func (s *staging) recordCall(completed *call) {
	completed.payload.Release()
	switch {
	case s.stripe.DiskIds[completed.fragmentIndex] != 0:
	case completed.err == nil:
		s.stripe.DiskIds[completed.fragmentIndex] = completed.diskID
		s.missingCount--
	default:
		s.failedDiskIDs = append(s.failedDiskIDs, completed.diskID)
		s.allowAnotherHedge(completed.fragmentIndex)
		if protocol.GetCode(completed.err) == protocol.Code_DISK_FULL {
			s.avoidClassOf(completed.diskID)
		}
		if protocol.GetCode(completed.err) == protocol.Code_OVERLOADED {
			s.recordOverload()
			s.isOverBudget = s.isOverBudget || !s.acquireBudget(1)
		}
		isRefused := isRefusal(completed.err) || (protocol.GetCode(completed.err) == protocol.Code_ATTEMPT_EXPIRED)
		if isRefused {
			s.refusalCount++
		}
		if (s.refusalCount <= s.parityCount) || isRefused {
			s.lastFailure = fmt.Errorf("disk %d: %w", completed.diskID, completed.err)
		}
	}
}

// allowAnotherHedge follows a failed write. If the fragment's latest write in flight is hedged, its hedge has failed.
func (s *staging) allowAnotherHedge(fragmentIndex int) {
	for _, write := range slices.Backward(s.calls) {
		if write.isInFlight && (write.fragmentIndex == fragmentIndex) {
			write.hedgeCost = 0
			return
		}
	}
}

// avoidClassOf follows a DISK_FULL. The map's free space is then stale, perhaps for the whole class of the disk.
func (s *staging) avoidClassOf(fullDiskID protocol.DiskID) {
	switch s.transfer.router.View().Disk(fullDiskID).GetClass() {
	case placement.Flash:
		s.class = placement.HardDisk
	case placement.HardDisk:
		s.class = placement.Flash
	}
}

// startUnassigned starts a write for each fragment that is neither durable nor
// in flight, or schedules a retry. It fails once retries have lasted too long.
func (s *staging) startUnassigned() error {
	pickers := s.transfer.getPickers()
	if len(s.calls) == 0 {
		s.subset = s.transfer.writeSubset.takeSubset(pickers.serverCount, len(s.fragments), len(s.fragments[0]))
		picker := s.configurePicker(pickers.primary, s.zones.listZonesAvoidedByWrites())
		diskIDs, _ := picker.Pick(len(s.fragments), nil,
			func(diskID protocol.DiskID) bool {
				return s.transfer.getHealth(pickers.view, s.tracker, diskID) == down
			})
		s.replaceSlowDisks(pickers, diskIDs, nil)
		for index, diskID := range diskIDs {
			s.startWrite(pickers, index, diskID)
		}
	}
	// Both conditions indicate overload, which immediate replacements would increase.
	if s.isOverBudget || (len(s.failedDiskIDs) > len(s.fragments)) {
		return s.scheduleRetry(protocol.Errorf(protocol.Code_UNAVAILABLE, "storage servers keep failing the writes"))
	}
	for index, diskID := range s.stripe.DiskIds {
		if diskID != 0 || slices.ContainsFunc(s.calls, func(c *call) bool {
			return c.isInFlight && c.fragmentIndex == index
		}) {
			continue
		}
		diskID, err := s.pickDisk(pickers, index, down)
		if err != nil {
			return s.scheduleRetry(err)
		}
		s.startWrite(pickers, index, diskID)
	}
	return nil
}

func (s *staging) configurePicker(picker *placement.Picker, avoidedZones []string) *placement.Picker {
	return picker.PreferClass(s.class).AvoidZones(avoidedZones).PreferSubset(s.subset)
}

func (s *staging) scheduleRetry(cause error) error {
	if (s.retryCount >= minRetryCount) && (time.Since(s.progressTime) >= maxRetryDuration) {
		return cause
	}
	s.retryAt = time.Now().Add(async.ComputeBackoff(s.retryCount, minRetryDelay, maxRetryDelay))
	s.retryCount++
	s.failedDiskIDs = s.failedDiskIDs[:0]
	// The same seeds would draw the failed disks again.
	s.subset = nil
	s.isOverBudget = false
	return nil
}

// listKeptDisks returns the disks that hold the other fragments, or will if their writes in flight win.
func (s *staging) listKeptDisks(fragmentIndex int) []protocol.DiskID {
	keptDiskIDs := slices.DeleteFunc(slices.Clone(s.stripe.DiskIds), func(diskID protocol.DiskID) bool {
		return diskID == 0
	})
	for _, call := range s.calls {
		if call.isInFlight && call.fragmentIndex != fragmentIndex && s.stripe.DiskIds[call.fragmentIndex] == 0 {
			keptDiskIDs = append(keptDiskIDs, call.diskID)
		}
	}
	return keptDiskIDs
}

// pickDisk returns a disk for one fragment that is as healthy as possible, and no
// worse than worstHealth. The placement rule holds whichever writes in flight win.
func (s *staging) pickDisk(pickers *pickers, fragmentIndex int, worstHealth health) (protocol.DiskID, error) {
	keptDiskIDs := s.listKeptDisks(fragmentIndex)
	avoidances := s.listAvoidances(pickers, fragmentIndex)
	for allowedHealth := slow; ; {
		picker := pickers.primary
		if allowedHealth == down {
			picker = pickers.getFallback()
		}
		picker = s.configurePicker(picker, avoidances[0].zones)
		diskIDs, err := picker.Pick(1, keptDiskIDs, func(diskID protocol.DiskID) bool {
			isInSilentRack := slices.Contains(avoidances[0].racks, pickers.view.NodeByDisk(diskID).Rack)
			return isInSilentRack || !s.isUsable(pickers, diskID, allowedHealth)
		})
		switch {
		case err == nil:
			s.replaceSlowDisks(pickers, diskIDs, keptDiskIDs)
			return diskIDs[0], nil
		case len(avoidances) > 1:
			avoidances = avoidances[1:]
		case allowedHealth == worstHealth:
			return 0, protocol.Errorf(
				protocol.Code_UNAVAILABLE, "too few storage servers are usable in distinct failure domains",
			)
		default:
			allowedHealth++
		}
	}
}

// isUsable excludes the disks that have failed this stripe, and the servers that have yet to answer for it.
func (s *staging) isUsable(pickers *pickers, diskID protocol.DiskID, worstHealth health) bool {
	nodeID := pickers.view.NodeByDisk(diskID).Id
	isBusy := slices.ContainsFunc(s.calls, func(c *call) bool { return c.isInFlight && c.nodeID == nodeID })
	if isBusy || slices.Contains(s.failedDiskIDs, diskID) {
		return false
	}
	return s.transfer.getHealth(pickers.view, s.tracker, diskID) <= worstHealth
}

// replaceSlowDisks replaces each of diskIDs that is on a slow server, if it has a valid substitute.
func (s *staging) replaceSlowDisks(pickers *pickers, diskIDs, keptDiskIDs []protocol.DiskID) {
	isExcluded := func(diskID protocol.DiskID) bool { return !s.isUsable(pickers, diskID, healthy) }
	for index, diskID := range diskIDs {
		if s.transfer.getHealth(pickers.view, s.tracker, diskID) != slow {
			continue
		}
		isProbe := s.tracker.considerSlowServer(pickers.view.NodeByDisk(diskID).Id)
		if isProbe {
			continue
		}
		otherDiskIDs := slices.Concat(keptDiskIDs, diskIDs[:index], diskIDs[index+1:])
		picker := s.configurePicker(pickers.primary, s.zones.listZonesAvoidedByWrites())
		diskIDs[index] = picker.PickSubstitute(diskID, otherDiskIDs, isExcluded)
	}
}

// hedgeStragglers sends slow fragments to a second disk. While no fragment is
// durable, the cause is more likely this client's link or general overload.
func (s *staging) hedgeStragglers() {
	s.reportStragglers(s.transfer, s.transfer.router.View())
	durableCount := len(s.fragments) - s.missingCount
	for _, straggler := range s.calls {
		if s.stripe.DiskIds[straggler.fragmentIndex] != 0 {
			continue
		}
		pickers := s.transfer.getPickers()
		if !s.isStraggler(s.transfer, pickers.view, straggler) {
			continue
		}
		// Either condition suggests another cause than the server, unless that is unresponsive. Both do in any case.
		isDown := s.transfer.getHealth(pickers.view, s.tracker, straggler.diskID) == down
		hasNoDurable := durableCount == 0
		hasManyHedges := s.hedgeCount >= len(s.fragments)
		if (hasNoDurable && hasManyHedges) || ((hasNoDurable || hasManyHedges) && !isDown) {
			continue
		}
		diskID, err := s.pickDisk(pickers, straggler.fragmentIndex, slow)
		if err != nil {
			continue
		}
		// If such a hedge wins, the commit is refused. The straggler may still succeed, unless its server is down.
		if !isDown && placement.ExceedsHideableLimit(pickers.view, diskID, s.listKeptDisks(straggler.fragmentIndex)) {
			continue
		}
		isGranted := s.acquireBudget(1)
		if !isGranted {
			return
		}
		straggler.hedgeCost = 1
		s.hedgeCount++
		s.transfer.hedgeCount.Add(1)
		s.startWrite(pickers, straggler.fragmentIndex, diskID)
	}
}

func (s *staging) startWrite(pickers *pickers, fragmentIndex int, diskID protocol.DiskID) {
	attemptID := protocol.AttemptID(s.stripe.AttemptId)
	write := &call{
		fragmentIndex: fragmentIndex, diskID: diskID, fragmentID: protocol.NewFragmentID(attemptID, fragmentIndex),
	}
	s.start(pickers.view, write, rpc.Request{
		Method: protocol.Method_WRITE_FRAGMENT,
		Message: &protocol.WriteFragmentRequest{
			DiskId:              diskID,
			FragmentId:          write.fragmentID[:],
			ChecksumSeed:        checksum.ComputeSeed(attemptID, fragmentIndex),
			ChecksumTable:       s.getTable(fragmentIndex),
			ClientKeyId:         s.clientKeyID,
			LimitsHideableDisks: true,
			IsPlaintext:         s.isPlaintext,
			IsBackground:        s.stripe.HeaderSize > 0,
			ReservedRatio:       s.reservedRatio,
		},
		Payload: s.fragments[fragmentIndex : fragmentIndex+1],
		IsBulk:  len(s.fragments[fragmentIndex]) > bulkBytes,
	})
}
