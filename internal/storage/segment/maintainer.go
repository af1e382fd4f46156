package segment

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/invariants"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// checkpointDelay runs from the first change after a checkpoint.
const checkpointDelay = 30 * time.Second

// task is a request to the maintainer: an action, or else a delete.
type task struct {
	action func() error
	ids    []protocol.FragmentID
	result chan error
}

// submit waits until the maintainer has run a task.
func (s *Store) submit(request task) error {
	err := s.checkWritable()
	if err != nil {
		return err
	}
	request.result = make(chan error, 1)
	select {
	case s.tasks <- request:
		return <-request.result
	case <-s.Done():
		return s.newOfflineError()
	}
}

// maintainer serializes deletes, reclamation, compaction and checkpoints.
type maintainer struct {
	store *Store
	log   deleteLog
	// deadSpace is indexed by segment ID.
	deadSpace map[uint32]*deadSpace
	// punchDebtEnd is when the time spent on reclamation will be back within its duty limit.
	punchDebtEnd time.Time
	// punchedSegments have holes that may not be durable.
	punchedSegments    map[uint32]struct{}
	hasUnsyncedUnlinks bool
	// activeSegmentID was the first unsealed segment when sealed segments were last considered for removal.
	activeSegmentID uint32
	// deleteCount counts the deletes since the database was last compacted.
	deleteCount uint64
	// rewriteFailedAt is indexed by segment ID.
	rewriteFailedAt map[uint32]time.Time
	// checkpointDone is not nil while a checkpoint is being written.
	checkpointDone chan struct{}
	// queuedDeletes holds the fragments of the delete tasks that wait on deleteResults.
	queuedDeletes []protocol.FragmentID
	deleteResults []chan error

	// Each timer is nil while it has nothing to do, so an idle store never wakes.
	reclaimTimer, checkpointTimer, compactionTimer, rewriteTimer, deleteTimer <-chan time.Time
}

func newMaintainer(store *Store) *maintainer {
	return &maintainer{
		store: store, log: deleteLog{store: store}, deadSpace: map[uint32]*deadSpace{},
		punchedSegments: map[uint32]struct{}{}, rewriteFailedAt: map[uint32]time.Time{},
	}
}

// run returns after the committer has, because the store is closing or has failed.
func (m *maintainer) run(committerDone <-chan struct{}) {
	s := m.store
	m.scheduleCompaction()
	for {
		m.scheduleWork()
		select {
		case request := <-s.tasks:
			m.runTasks(request)
		case <-m.deleteTimer:
			m.runQueuedDeletes()
		case <-s.index.changed:
		case <-m.reclaimTimer:
			m.runInBackground(&m.reclaimTimer, m.reclaimDueDeadSpace)
		case <-m.checkpointTimer:
			m.checkpointTimer = nil
			m.startCheckpoint()
		case <-s.checkpointRequests:
			hasChanges, _, _ := s.index.getBacklog()
			if hasChanges {
				m.startCheckpoint()
			}
		case <-m.checkpointDone:
			m.checkpointDone = nil
		case <-m.compactionTimer:
			m.runInBackground(&m.compactionTimer, m.compactSegment)
		case <-m.rewriteTimer:
			m.runInBackground(&m.rewriteTimer, m.rewriteSegments)
		case <-committerDone:
			m.stop()
			return
		}
	}
}

// scheduleWork starts an urgent checkpoint, and sets each timer that has something to do.
func (m *maintainer) scheduleWork() {
	s := m.store
	hasChanges, isUrgent, _ := s.index.getBacklog()
	if isUrgent {
		m.startCheckpoint()
	}
	if (hasChanges || len(m.log.numbers) > 0) && m.checkpointTimer == nil {
		m.checkpointTimer = time.After(checkpointDelay)
	}
	if len(m.deadSpace) > 0 && m.reclaimTimer == nil {
		m.reclaimTimer = time.After(reclaimDelay)
	}
	if len(s.index.state.Retained) > 0 && m.rewriteTimer == nil {
		m.rewriteTimer = time.After(rewriteCheckInterval)
	}
}

// check fails the store for an error that cannot pass. The failed step keeps its input and runs again.
func (m *maintainer) check(err error) {
	if err != nil {
		_ = m.store.classifyWriteError(err)
	}
}

// runTasks runs first and the tasks that are already waiting. Their deletes share one sync.
func (m *maintainer) runTasks(first task) {
	for request, isWaiting := first, true; isWaiting; {
		if request.action != nil {
			request.result <- request.action()
		} else {
			m.queuedDeletes = append(m.queuedDeletes, request.ids...)
			m.deleteResults = append(m.deleteResults, request.result)
		}
		isWaiting = false
		if len(m.queuedDeletes) < protocol.MaxBatchFragments {
			select {
			case request = <-m.store.tasks:
				isWaiting = true
			default:
			}
		}
	}
	if !m.store.isHardDisk() || len(m.queuedDeletes) == 0 || len(m.queuedDeletes) >= minPromptDeleteCount {
		m.runQueuedDeletes()
	} else if m.deleteTimer == nil {
		m.deleteTimer = time.After(hardDiskDeleteDelay)
	}
}

func (m *maintainer) runQueuedDeletes() {
	if len(m.deleteResults) == 0 {
		return
	}
	err := m.deleteFragments(m.queuedDeletes)
	for _, result := range m.deleteResults {
		result <- err
	}
	m.queuedDeletes = nil
	m.deleteResults = nil
	m.deleteTimer = nil
}

// startCheckpoint writes in the background: on a full disk, the write waits for the space that deletes free.
func (m *maintainer) startCheckpoint() {
	if m.checkpointDone != nil || m.store.Err() != nil {
		return
	}
	write, err := m.prepareCheckpoint()
	if err != nil {
		m.check(err)
		return
	}
	done := make(chan struct{})
	m.checkpointDone = done
	m.checkpointTimer = nil
	go func() {
		defer close(done)
		m.check(write())
	}()
}

// prepareCheckpoint freezes the index and returns the function that saves it.
// It replaces the delete logs whose dead space has been durably reclaimed.
func (m *maintainer) prepareCheckpoint() (write func() error, err error) {
	s := m.store
	err = m.reclaimNow(func(pending *deadSpace) bool { return pending.logNumber == notLogged })
	if err != nil {
		return nil, err
	}
	err = m.syncReclamation()
	if err != nil {
		return nil, err
	}
	firstKeptLogNumber := m.log.lastNumber + 1
	for _, pending := range m.deadSpace {
		firstKeptLogNumber = min(firstKeptLogNumber, pending.logNumber)
	}
	frozen := s.index.beginCheckpoint()
	logNumbers := m.log.rotate(firstKeptLogNumber)
	frozen.state.LogNumber = m.log.lastNumber
	if invariants.Enabled {
		m.assertLogsAreObsolete(logNumbers)
	}
	// Pebble compacts only when more is written, so an emptied index would keep its size.
	fragmentCount, _ := s.index.getTotals()
	shouldCompact := m.deleteCount > fragmentCount
	if shouldCompact {
		m.deleteCount = 0
	}
	return func() error {
		err := s.index.writeCheckpoint(frozen)
		if err != nil {
			return err
		}
		err = s.removeDeleteLogs(logNumbers)
		if err != nil {
			return err
		}
		if shouldCompact {
			return s.index.getDatabase().compact()
		}
		return nil
	}, nil
}

func (m *maintainer) stop() {
	m.runQueuedDeletes()
	m.waitForCheckpoint()
	hasChanges, _, _ := m.store.index.getBacklog()
	if hasChanges {
		m.startCheckpoint()
		m.waitForCheckpoint()
	}
	m.log.close()
}

func (m *maintainer) waitForCheckpoint() {
	if m.checkpointDone != nil {
		<-m.checkpointDone
		m.checkpointDone = nil
	}
}
