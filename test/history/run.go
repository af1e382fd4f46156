package history

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// The calls on runs, besides Wait and Stat of a manifest and Get of a file.
const (
	Publish  Kind = "publish"
	Remove   Kind = "remove run"
	Download Kind = "download"
	Verify   Kind = "verify"
)

// Incomplete is the result of a read that has found a manifest, and then a file that is absent or differs from it.
const Incomplete Result = "incomplete"

// Unpublished is the state of a run without a manifest. Its other states are the names of published directories.
const Unpublished = "unpublished"

// RunOperation is one call on a run, and its reply.
type RunOperation struct {
	// Version is that of the manifest, if the reply has one. A Remove that has failed is Unknown.
	Operation
	// Prefix has no trailing slash.
	Prefix string `json:"prefix"`
	// Content names the directory of a Publish.
	Content string `json:"content,omitempty"`
	// States is set in a definite read. The run had one of them at some moment of the call.
	States []string `json:"states,omitempty"`
	// StoredContents is set if the reply shows a stored file, which must come from one of these directories.
	StoredContents []string `json:"stored_contents,omitempty"`
	// mayLackRestoredFile exempts an Incomplete read during a recovery from checkManifestVersions.
	mayLackRestoredFile bool
}

// Run is the history of one prefix, which was empty at first.
type Run struct {
	Prefix      string
	IsWriteOnce bool
	// Operations may include those on other prefixes, since the removal of an enclosing one affects the run.
	Operations []RunOperation
}

// isRemovalOf reports whether the operation deletes the manifest at prefix.
func (o RunOperation) isRemovalOf(prefix string) bool {
	return (o.Kind == Remove) && strings.HasPrefix(prefix+"/", o.Prefix+"/")
}

// CheckRun returns the first violation of docs/guide/runs.md, or nil. A timeout of 0 is unlimited.
func CheckRun(run Run, timeout time.Duration) *Violation {
	run.Operations = slices.DeleteFunc(slices.Clone(run.Operations), func(operation RunOperation) bool {
		return (operation.Prefix != run.Prefix) && !operation.isRemovalOf(run.Prefix)
	})
	for _, operation := range run.Operations {
		if (operation.StoredContents != nil) && !run.mayHoldFiles(operation) {
			return NewViolation(Runs, "%s (call %d) met a file of %q, but no publish has left one",
				operation.Kind, operation.Call, operation.StoredContents)
		}
	}
	violation := run.checkManifestVersions()
	if violation != nil {
		return violation
	}
	return run.checkOrder(timeout)
}

// mayHoldFiles reports whether a publish explains the file that observed has met. A removal that succeeds deletes the
// files of the publishes that had succeeded before it. Those of a failed publish may arrive at any time.
func (r Run) mayHoldFiles(observed RunOperation) bool {
	// A write-once key refuses other bytes also after its delete, and a prefix has one manifest for good.
	isPermanent := r.IsWriteOnce && (observed.Kind == Publish)
	return slices.ContainsFunc(r.Operations, func(cause RunOperation) bool {
		if cause.Call > observed.Return {
			return false
		}
		if cause.Kind == Remove {
			return isPermanent
		}
		isRemoved := slices.ContainsFunc(r.Operations, func(removal RunOperation) bool {
			return (removal.Kind == Remove) && (removal.Result == Committed) && (cause.Result == Committed) &&
				(cause.Return < removal.Call) && (removal.Return < observed.Call)
		})
		return (cause.Kind == Publish) && slices.Contains(observed.StoredContents, cause.Content) && !isRemoved
	})
}

// checkManifestVersions requires that the run is complete and unchanged between two replies with one manifest version.
// Unlike checkOrder, it accepts no concurrent removal and publish as an excuse.
func (r Run) checkManifestVersions() *Violation {
	firstReturns := map[uint64]int64{}
	lastCalls := map[uint64]int64{}
	for _, operation := range r.Operations {
		firstReturn, isSeen := firstReturns[operation.Version]
		if !isSeen || (operation.Return < firstReturn) {
			firstReturns[operation.Version] = operation.Return
		}
		lastCalls[operation.Version] = max(lastCalls[operation.Version], operation.Call)
	}
	delete(firstReturns, 0)
	for version, firstReturn := range firstReturns {
		for _, operation := range r.Operations {
			isBetween := (firstReturn < operation.Call) && (operation.Return < lastCalls[version])
			isUnpublished := slices.Equal(operation.States, []string{Unpublished})
			if isBetween && isUnpublished && !operation.mayLackRestoredFile {
				return NewViolation(Runs, "%s (call %d) had the result %s while version %d of the manifest was current",
					operation.Kind, operation.Call, operation.Result, version)
			}
		}
	}
	return nil
}

// runState is the model of a run: a register that Publish sets if it is empty, and that Remove clears.
type runState struct {
	content      string
	wasPublished bool
	// publishCall is the latest Call of a successful Publish. No removal that had ended by then may take effect.
	publishCall int64
	// hasEnded is set after the last reply. The calls in doubt that are left have had no effect.
	hasEnded bool
}

// apply reports whether operation can take effect in the state.
func (s runState) apply(operation RunOperation, isWriteOnce bool) (isPossible bool, _ runState) {
	isInDoubt := operation.Result == Unknown
	switch {
	case s.hasEnded:
		return true, s
	case operation.Kind == Publish:
		mayCreate := (s.content == Unpublished) && (!isWriteOnce || !s.wasPublished)
		isPossible = mayCreate || (!isInDoubt && (s.content == operation.Content))
		s.content = operation.Content
		s.wasPublished = true
		if !isInDoubt {
			s.publishCall = max(s.publishCall, operation.Call)
		}
		return isPossible, s
	case operation.Kind == Remove:
		isPossible = !isInDoubt || ((s.content != Unpublished) && (s.publishCall < operation.Return))
		s.content = Unpublished
		return isPossible, s
	}
	return slices.Contains(operation.States, s.content), s
}

func (r Run) checkOrder(timeout time.Duration) *Violation {
	const endClock = math.MaxInt64 - 1
	steps := []porcupine.Operation{{Call: endClock, Return: endClock}}
	for _, operation := range r.Operations {
		step := porcupine.Operation{Input: operation, Call: operation.Call, Return: operation.Return}
		isWrite := (operation.Kind == Publish) || (operation.Kind == Remove)
		switch {
		case isWrite && (operation.Result == Unknown):
			step.Return = math.MaxInt64
		case (operation.Result != Committed) && (operation.States == nil):
			continue
		}
		steps = append(steps, step)
	}
	model := porcupine.Model{
		Init: func() any { return runState{content: Unpublished} },
		Step: func(current, input, _ any) (bool, any) {
			if input == nil {
				return true, runState{hasEnded: true}
			}
			return current.(runState).apply(input.(RunOperation), r.IsWriteOnce)
		},
	}
	switch porcupine.CheckOperationsTimeout(model, steps, timeout) {
	case porcupine.Illegal:
		return NewViolation(Runs, "no order of the publishes and removals explains the %d replies", len(steps)-1)
	case porcupine.Unknown:
		return NewViolation(Undecided, "the check of %d operations exceeded its timeout of %s", len(steps)-1, timeout)
	}
	return nil
}
