package bench

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/curlew-genomics/cpstore/client"
)

var (
	errSlowDown = errors.New("the S3 store requests a lower rate")
	errUnsent   = errors.New("an operation was not sent: the operations in flight reached the concurrency limit")
)

// failureCause classifies a failed operation. A refusal is an answer of the store; a timeout is an error.
type failureCause struct {
	sentinel  error
	name      string
	isRefusal bool
}

// failureCauses is ordered: an error may match several sentinels, and the first match applies.
var failureCauses = []failureCause{
	{sentinel: errSlowDown, name: "slow_down", isRefusal: true},
	{sentinel: errUnsent, name: "concurrency_limit"},
	{sentinel: client.ErrOutcomeUnknown, name: "outcome_unknown"},
	{sentinel: context.DeadlineExceeded, name: "timeout"},
	{sentinel: os.ErrDeadlineExceeded, name: "timeout"},
	{sentinel: client.ErrUnreadable, name: "unreadable"},
	{sentinel: client.ErrReadLeaseExpired, name: "read_lease_expired"},
	{sentinel: client.ErrAttemptExpired, name: "attempt_expired"},
	{sentinel: client.ErrUnavailable, name: "unavailable", isRefusal: true},
}

func classifyFailure(err error) failureCause {
	for _, cause := range failureCauses {
		if errors.Is(err, cause.sentinel) {
			return cause
		}
	}
	return failureCause{name: "other"}
}

// failureSet counts failures by kind, which is OPERATION/CAUSE, and keeps the first message of each kind.
type failureSet struct {
	Counts   map[string]int64
	Examples map[string]string
}

func newFailureSet() failureSet {
	return failureSet{Counts: map[string]int64{}, Examples: map[string]string{}}
}

func (s failureSet) add(kind string, err error) {
	if s.Counts[kind] == 0 {
		s.Examples[kind] = err.Error()
	}
	s.Counts[kind]++
}

func (s failureSet) merge(other failureSet) {
	for kind, count := range other.Counts {
		if s.Counts[kind] == 0 {
			s.Examples[kind] = other.Examples[kind]
		}
		s.Counts[kind] += count
	}
}

// reportFailure records an operation of the load that failed after latency, and returns kindRefused or kindFailed.
func (g *generator) reportFailure(kind operationKind, latency time.Duration, err error) operationKind {
	cause := classifyFailure(err)
	// The timeout of a stripe transfer matches only client.ErrUnavailable.
	if cause.isRefusal && (latency >= g.getRequestTimeout()) {
		cause = classifyFailure(context.DeadlineExceeded)
	}
	name := kindNames[kind] + "/" + cause.name
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if cause.isRefusal {
		g.report.Refusals.add(name, err)
		return kindRefused
	}
	g.report.Errors.add(name, err)
	return kindFailed
}

// reportError records a failed verification step. A refusal counts as an error, because the step verified nothing.
func (g *generator) reportError(err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.report.Errors.add("verification/"+classifyFailure(err).name, err)
}
