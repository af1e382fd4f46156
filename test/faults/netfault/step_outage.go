package netfault

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// A brief outage ends before any election timeout. A long one outlasts most of them.
	minBriefOutage = 50 * time.Millisecond
	maxBriefOutage = 150 * time.Millisecond
	minLongOutage  = 3 * time.Second
	// MaxStepOutage bounds an outage that a step of a configuration change starts.
	MaxStepOutage = 6 * time.Second

	// allGroups is the group ID of a link-wide outage.
	allGroups = math.MaxUint64
)

// phase is the point in a step's replication to one peer at which an outage starts.
type phase int

const (
	// The peer does not receive the entry.
	phaseBeforeEntry phase = iota
	// The message with the entry is the last that the peer receives.
	phaseAfterEntry
	// The peer receives later entries too, but does not learn that the step is committed.
	phaseBeforeCommit
	// The message that commits the step is the last that the peer receives.
	phaseAfterCommit
)

func drawDuration(rule BatchRule) time.Duration {
	if rule.OutageStepName == "" && rand.IntN(2) == 0 {
		return minBriefOutage + rand.N(maxBriefOutage-minBriefOutage)
	}
	return minLongOutage + rand.N(MaxStepOutage-minLongOutage)
}

// drawOutage returns a random outage for a step whose outages normally last for duration.
func drawOutage(stepIndex uint64, duration time.Duration, rule BatchRule) outage {
	kinds := []outage{
		{phase: phaseBeforeEntry},
		{phase: phaseAfterEntry},
		{phase: phaseAfterEntry, dropsOnlyEntries: true},
		{phase: phaseBeforeCommit},
		{phase: phaseBeforeEntry, dropsOnlyEntries: true},
		{phase: phaseAfterCommit},
	}
	switch {
	case rand.IntN(8) == 0:
		// Every combination of kinds and durations is possible.
		duration = drawDuration(rule)
	case duration <= maxBriefOutage:
		// The peer lags, and then receives several steps at once.
		kinds = kinds[:1]
	case rule.OutageStepName == "":
		// A partition forms while the step is replicated, and the leader continues.
		kinds = kinds[:2]
	default:
		// The peers are left with different logs and commit indexes, for the loss of their leader.
		kinds = kinds[:4]
	}
	drawn := kinds[rand.IntN(len(kinds))]
	drawn.stepIndex = stepIndex
	drawn.duration = duration
	return drawn
}

// outage is a period in which a process's messages to one peer are dropped.
type outage struct {
	stepIndex uint64
	phase     phase
	duration  time.Duration
	// dropsOnlyEntries lets heartbeats and votes pass, as a path that loses large packets does.
	dropsOnlyEntries bool
	// endTime is zero until the outage starts.
	endTime time.Time
}

func (o outage) isStartedBy(message raftMessage) bool {
	if o.phase == phaseBeforeCommit || o.phase == phaseAfterCommit {
		return message.commitIndex >= o.stepIndex
	}
	return slices.ContainsFunc(message.steps, func(sent step) bool { return sent.index == o.stepIndex })
}

func (o outage) isDropping(hasEntries bool) bool {
	return time.Now().Before(o.endTime) && (hasEntries || !o.dropsOnlyEntries)
}

// groupLink is the direction from this process to one peer, for one group or for allGroups.
type groupLink struct {
	address string
	groupID uint64
}

// stepOutages aims faults at the configuration changes that this process leads. For each step and each
// peer it draws whether an outage starts, and in which phase. Most outages of one step last equally long,
// so together they form a random partition. It runs in the sender because steps are milliseconds apart.
type stepOutages struct {
	onStep func(name string)

	mutex sync.Mutex
	// lastSteps holds the index and the outage duration of each group's newest step.
	lastSteps map[uint64]outage
	// drawnIndexes holds the newest step for which a link has had its draw.
	drawnIndexes map[groupLink]uint64
	pending      map[groupLink][]outage
	started      map[groupLink]outage
}

func newStepOutages(onStep func(name string)) *stepOutages {
	return &stepOutages{
		onStep:       onStep,
		lastSteps:    map[uint64]outage{},
		drawnIndexes: map[groupLink]uint64{},
		pending:      map[groupLink][]outage{},
		started:      map[groupLink]outage{},
	}
}

// filterBatch returns the part of batch that reaches address, or nil if the whole batch is dropped.
func (s *stepOutages) filterBatch(address string, batch []byte, rule BatchRule) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isLinkDown := s.started[groupLink{address, allGroups}].isDropping(false)
	if batch[batchKindOffset] == batchKindMessages {
		delivered := slices.DeleteFunc(splitBatch(batch), func(message raftMessage) bool {
			link := groupLink{address, message.groupID}
			for _, sent := range message.steps {
				s.drawOutageLocked(link, sent, rule)
			}
			return !s.admitMessageLocked(link, message, rule)
		})
		batch = rebuildBatch(batch, delivered)
	}
	if isLinkDown {
		return nil
	}
	return batch
}

// drawOutageLocked has no effect if the step has been sent on link before.
func (s *stepOutages) drawOutageLocked(link groupLink, sent step, rule BatchRule) {
	if sent.index > s.lastSteps[link.groupID].stepIndex {
		s.lastSteps[link.groupID] = outage{stepIndex: sent.index, duration: drawDuration(rule)}
		s.onStep(sent.name)
	}
	if sent.index <= s.drawnIndexes[link] {
		return
	}
	s.drawnIndexes[link] = sent.index
	isAimedAt := rule.OutageStepName == "" || rule.OutageStepName == sent.name
	if isAimedAt && rand.Float64() < rule.StepOutageProbability {
		drawn := drawOutage(sent.index, s.lastSteps[link.groupID].duration, rule)
		s.pending[link] = append(s.pending[link], drawn)
	}
}

// admitMessageLocked reports whether message is delivered, and starts the outages that await it.
func (s *stepOutages) admitMessageLocked(link groupLink, message raftMessage, rule BatchRule) bool {
	scope := link
	if rule.IsOutageLinkWide {
		scope.groupID = allGroups
	}
	hasEntries := message.entryCount > 0
	if s.started[scope].isDropping(hasEntries) {
		return false
	}
	isDelivered := true
	s.pending[link] = slices.DeleteFunc(s.pending[link], func(awaiting outage) bool {
		if !isDelivered || !awaiting.isStartedBy(message) {
			return false
		}
		awaiting.endTime = time.Now().Add(awaiting.duration)
		s.started[scope] = awaiting
		if awaiting.phase == phaseBeforeEntry || awaiting.phase == phaseBeforeCommit {
			isDelivered = !awaiting.isDropping(hasEntries)
		}
		return true
	})
	return isDelivered
}
