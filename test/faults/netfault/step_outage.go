package netfault

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

const (
	// A brief outage covers the next steps, and mostly ends before the leader's next heartbeat, which then
	// causes their retransmission in one append. A long outage outlasts most election timeouts.
	minBriefOutage        = 5 * time.Millisecond
	maxBriefDoublingCount = 5
	maxBriefOutage        = minBriefOutage << maxBriefDoublingCount
	minLongOutage         = 3 * time.Second
	// MaxStepOutage bounds an outage that a step of a configuration change starts.
	MaxStepOutage = 6 * time.Second

	// movePeerCount is the number of the leader's peers while one of three replicas moves.
	movePeerCount = 3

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

// stepDraw holds the random values that the outages of one step share.
type stepDraw struct {
	step
	random         simnet.Random
	duration       time.Duration
	partitionPhase phase
	// quantile is uniform in [0, 1). It advances for each peer.
	quantile float64
}

func newStepDraw(sent step, rule BatchRule, random simnet.Random) *stepDraw {
	return &stepDraw{
		step:           sent,
		duration:       drawDuration(sent.name, rule, random),
		random:         random,
		partitionPhase: []phase{phaseBeforeEntry, phaseAfterEntry}[random.IntN(2)],
		quantile:       random.Float64(),
	}
}

// selectNextPeer returns true with the given probability. It samples systematically, so at 2/3 the leader keeps
// exactly one of movePeerCount peers. Whether the two are a quorum then depends on the configuration.
func (d *stepDraw) selectNextPeer(probability float64) bool {
	d.quantile = math.Mod(d.quantile+1.0/movePeerCount, 1)
	return d.quantile < probability
}

func drawDuration(stepName string, rule BatchRule, random simnet.Random) time.Duration {
	// Mostly, peers lag from the earlier steps when a long outage meets the last change of the quorum.
	briefProbability := 0.75
	if stepName == StepLeaveJoint {
		briefProbability = 0.25
	}
	if (rule.OutageStepName == "") && (random.Float64() < briefProbability) {
		return minBriefOutage << random.IntN(maxBriefDoublingCount+1)
	}
	return minLongOutage + random.DrawDuration(MaxStepOutage-minLongOutage)
}

// getOutageProbability returns the chance that a step of stepName starts an outage of one link.
func (r BatchRule) getOutageProbability(stepName string) float64 {
	switch {
	case stepName == r.OutageStepName:
		return r.StepOutageProbability
	case r.OutageStepName != "":
		return 0
	case (stepName == StepEnterJoint) || (stepName == StepLeaveJoint):
		return r.StepOutageProbability
	}
	// An outage at another step may cover the steps that change the quorum, and preempt their own outages.
	return r.StepOutageProbability / 4
}

// drawOutage returns a random outage of one peer.
func (d *stepDraw) drawOutage(rule BatchRule) outage {
	duration := d.duration
	kinds := []outage{
		{phase: phaseBeforeEntry},
		{phase: phaseAfterEntry},
		{phase: phaseAfterEntry, dropsOnlyEntries: true},
		{phase: phaseBeforeCommit},
		{phase: phaseBeforeEntry, dropsOnlyEntries: true},
		{phase: phaseAfterCommit},
	}
	switch {
	case d.random.IntN(8) == 0:
		// Every combination of kinds and durations is possible.
		duration = drawDuration(d.name, rule, d.random)
	case duration <= maxBriefOutage:
		// The peer lags, and then receives several steps at once.
		kinds = kinds[:1]
	case rule.OutageStepName == "":
		// A partition forms while the step is replicated, and the leader continues.
		kinds = []outage{{phase: d.partitionPhase}}
	default:
		// The peers are left with different logs and commit indexes, for the loss of their leader.
		kinds = kinds[:4]
	}
	drawn := kinds[d.random.IntN(len(kinds))]
	drawn.stepIndex = d.index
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
	random simnet.Random

	mutex sync.Mutex
	// lastSteps holds the draw of each group's newest step.
	lastSteps map[uint64]*stepDraw
	// drawnIndexes holds the newest step for which a link has had its draw.
	drawnIndexes map[groupLink]uint64
	pending      map[groupLink][]outage
	started      map[groupLink]outage
}

func newStepOutages(onStep func(name string), random simnet.Random) *stepOutages {
	return &stepOutages{
		onStep:       onStep,
		random:       random,
		lastSteps:    map[uint64]*stepDraw{},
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
	draw := s.lastSteps[link.groupID]
	if (draw == nil) || (sent.index > draw.index) {
		draw = newStepDraw(sent, rule, s.random)
		s.lastSteps[link.groupID] = draw
		s.onStep(sent.name)
	}
	if sent.index <= s.drawnIndexes[link] {
		return
	}
	s.drawnIndexes[link] = sent.index
	if sent.index < draw.index {
		draw = newStepDraw(sent, rule, s.random) // The other peers are past this step.
	}
	isSelected := draw.selectNextPeer(rule.getOutageProbability(sent.name))
	if isSelected {
		s.pending[link] = append(s.pending[link], draw.drawOutage(rule))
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
