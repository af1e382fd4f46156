package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

const (
	// maxProblemCount bounds the keys that are retried one by one. A new comparison of all keys finds the others.
	maxProblemCount = 100_000
	// A key is retried after its time as a problem divided by retryAgeDivisor, within these bounds.
	minRetryDelay   = time.Second
	maxRetryDelay   = 10 * time.Minute
	retryAgeDivisor = 4
)

// UnknownLag is the Status.Lag until a comparison of all keys has ended.
const UnknownLag = time.Duration(math.MaxInt64)

// Status is the state of a Mirror.
type Status struct {
	// Lag bounds the age of the oldest commit that the target lacks, or is UnknownLag. It disregards conflicts, and
	// the commits of the last maxProbeAge that the watch has not reported.
	Lag time.Duration `json:"-"`
	// These count since the start. Manifests are among the objects.
	CopiedObjectCount  int64 `json:"copied_object_count"`
	CopiedBytes        int64 `json:"copied_size"`
	CopiedRunCount     int64 `json:"copied_run_count"`
	DeletedObjectCount int64 `json:"deleted_object_count"`
	// LaterAtTargetCount counts the comparisons that have found a later version of the source's copy at the target.
	LaterAtTargetCount int64 `json:"later_at_target_count"`
	// PendingDeleteCount is the number of obsolete copies whose delay had not passed at the latest sweep.
	PendingDeleteCount int64 `json:"pending_delete_count"`
	// These count the keys whose latest try has failed, up to maxProblemCount.
	ConflictCount int64 `json:"conflict_count"`
	FailureCount  int64 `json:"failure_count"`
}

// problem is a key whose latest try has failed.
type problem struct {
	item
	firstFailedAt, retryAt time.Time
}

// status tracks the unfinished work. It is safe for concurrent use.
type status struct {
	// readTime returns the time of the source cluster.
	readTime func() time.Time
	logger   *slog.Logger
	// problemCapacity is maxProblemCount, except in tests.
	problemCapacity int

	mutex    sync.Mutex
	counters Status
	// isCompared is set once all keys have been compared, since the start and the latest recovery of either site.
	isCompared bool
	// watchedUntil is zero, or a time before which each commit since the start of the watch has been dispatched.
	watchedUntil time.Time
	// pendingTimes holds the time of the oldest commit of each piece of work.
	pendingTimes map[*time.Time]bool
	problems     map[string]*problem
	// sweepProblems holds the copies that the latest sweep could not check or delete.
	sweepProblems []runs.RunProblem
	// droppedCount counts the problems beyond maxProblemCount. droppedTime is the oldest commit of their failures.
	droppedCount int
	droppedTime  time.Time
}

func newStatus(readTime func() time.Time, logger *slog.Logger) *status {
	return &status{
		readTime: readTime, logger: logger, problemCapacity: maxProblemCount,
		pendingTimes: map[*time.Time]bool{}, problems: map[string]*problem{},
	}
}

// selectEarlier ignores a zero time.
func selectEarlier(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}

// trackWork counts a commit at committedAt, unless that is zero, toward the lag until finish is called.
func (s *status) trackWork(committedAt time.Time) (finish func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingTimes[&committedAt] = true
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.pendingTimes, &committedAt)
	}
}

func (s *status) setCompared(isCompared bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCompared = isCompared
}

func (s *status) setWatchedUntil(watchedUntil time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watchedUntil = watchedUntil
}

func (s *status) updateCounters(update func(*Status)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.counters)
}

// recordDelete counts a deleted copy.
func (s *status) recordDelete() { s.updateCounters(func(s *Status) { s.DeletedObjectCount++ }) }

func (s *status) recordSweepProblems(problems []runs.RunProblem) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(problems) > 0 {
		s.logger.Warn("obsolete copies are kept", "count", len(problems), "key", problems[0].Path,
			"error", problems[0].Err)
	}
	// Both passes of a sweep may have met a key.
	slices.SortStableFunc(problems, func(a, b runs.RunProblem) int { return cmp.Compare(a.Path, b.Path) })
	s.sweepProblems = slices.CompactFunc(problems, func(a, b runs.RunProblem) bool { return a.Path == b.Path })
}

// recordResults adds or removes the problem of each item.
func (s *status) recordResults(items []*item) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for _, it := range items {
		p := s.problems[it.key]
		switch {
		case (p != nil) && (it.lockSequence < p.lockSequence):
			// The item has waited for a large object of its batch, and a later try has failed meanwhile.
			continue
		case it.err == nil:
			delete(s.problems, it.key)
			continue
		case (p == nil) && (len(s.problems) >= s.problemCapacity):
			s.droppedCount++
			if !isConflict(it.err) {
				s.droppedTime = selectEarlier(s.droppedTime, it.committedAt)
			}
			continue
		case p == nil:
			p = &problem{item: item{key: it.key, size: it.size}, firstFailedAt: now}
			s.problems[it.key] = p
		}
		if (p.err == nil) || (isConflict(p.err) != isConflict(it.err)) {
			s.logger.Warn("a key is not mirrored", "key", it.key, "error", it.err)
		}
		p.err, p.lockSequence = it.err, it.lockSequence
		p.committedAt = selectEarlier(p.committedAt, it.committedAt)
		p.retryAt = now.Add(min(max(now.Sub(p.firstFailedAt)/retryAgeDivisor, minRetryDelay), maxRetryDelay))
	}
}

// selectProblems returns new items for the problems that isSelected accepts, in the order of their keys.
// isSelected may modify the problem.
func (s *status) selectProblems(isSelected func(*problem) bool) (items []*item) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.problems {
		if isSelected(p) {
			items = append(items, &item{key: p.key, size: p.size, committedAt: p.committedAt, err: p.err})
		}
	}
	slices.SortFunc(items, func(a, b *item) int { return cmp.Compare(a.key, b.key) })
	return items
}

// takeDroppedTime returns the oldest commit of the failures that no problem records, or zero. It forgets those.
func (s *status) takeDroppedTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	droppedTime := s.droppedTime
	s.droppedTime = time.Time{}
	return droppedTime
}

func (s *status) getSnapshot() Status {
	now := s.readTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot := s.counters
	oldestTime := s.droppedTime
	for committedAt := range s.pendingTimes {
		oldestTime = selectEarlier(oldestTime, *committedAt)
	}
	for _, p := range s.problems {
		if isConflict(p.err) {
			snapshot.ConflictCount++
		} else {
			snapshot.FailureCount++
			oldestTime = selectEarlier(oldestTime, p.committedAt)
		}
	}
	for _, p := range s.sweepProblems {
		if isConflict(p.Err) {
			snapshot.ConflictCount++
		} else {
			snapshot.FailureCount++
		}
	}
	if now.Sub(s.watchedUntil) > maxProbeAge {
		oldestTime = selectEarlier(oldestTime, s.watchedUntil)
	}
	if !s.isCompared {
		snapshot.Lag = UnknownLag
	} else if !oldestTime.IsZero() {
		snapshot.Lag = max(now.Sub(oldestTime), 0)
	}
	return snapshot
}

// describeProblems returns nil if there are none.
func (s *status) describeProblems() error {
	items := s.selectProblems(func(*problem) bool { return true })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	problems := slices.Clone(s.sweepProblems)
	for _, it := range items {
		problems = append(problems, runs.RunProblem{Path: it.key, Err: it.err})
	}
	if len(problems)+s.droppedCount == 0 {
		return nil
	}
	slices.SortStableFunc(problems, func(a, b runs.RunProblem) int { return cmp.Compare(a.Path, b.Path) })
	failure := &runs.RunError{
		Err: fmt.Errorf("%d keys are not mirrored", len(problems)+s.droppedCount), Problems: problems,
	}
	hasOnlyConflicts := s.droppedTime.IsZero()
	var hasOutage bool
	for _, p := range problems {
		hasOnlyConflicts = hasOnlyConflicts && (isConflict(p.Err) || errors.Is(p.Err, objectio.ErrPreconditionFailed))
		hasOutage = hasOutage || isOutage(p.Err)
	}
	switch {
	case hasOnlyConflicts:
		failure.Err = fmt.Errorf("%w: %w", objectio.ErrPreconditionFailed, failure.Err)
	case hasOutage:
		failure.Err = fmt.Errorf("%w: %w", objectio.ErrUnavailable, failure.Err)
	}
	return failure
}
