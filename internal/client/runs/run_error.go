package runs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
)

// maxPrintedProblemCount bounds the message of a RunError.
const maxPrintedProblemCount = 1000

// RunError lists every entry of a run that prevents a call from succeeding.
type RunError struct {
	// Err describes the failure as a whole, and holds its sentinel.
	Err error
	// Problems is sorted by path, and not empty.
	Problems []RunProblem
}

// RunProblem is an element of RunError.
type RunProblem struct {
	// Path is a local path, as from ManifestFile.GetLocalPath.
	Path string
	Err  error
}

// Error returns one line for Err, and one for each of the first problems.
func (e *RunError) Error() string {
	var message strings.Builder
	fmt.Fprintf(&message, "%v:", e.Err)
	for _, problem := range e.Problems[:min(len(e.Problems), maxPrintedProblemCount)] {
		fmt.Fprintf(&message, "\n  %q: %v", problem.Path, problem.Err)
	}
	if len(e.Problems) > maxPrintedProblemCount {
		fmt.Fprintf(&message, "\n  and %d more", len(e.Problems)-maxPrintedProblemCount)
	}
	return message.String()
}

func (e *RunError) Unwrap() error { return e.Err }

func sortProblems(problems []RunProblem) {
	slices.SortStableFunc(problems, func(a, b RunProblem) int { return cmp.Compare(a.Path, b.Path) })
}

// newRunError returns nil if there are no problems.
func newRunError(sentinel error, summary string, problems []RunProblem) error {
	if len(problems) == 0 {
		return nil
	}
	sortProblems(problems)
	return &RunError{Err: fmt.Errorf("%w: %s", sentinel, summary), Problems: problems}
}

// problemList collects problems from several goroutines.
type problemList struct {
	mutex    sync.Mutex
	problems []RunProblem
}

// addProblem ignores a nil err.
func (l *problemList) addProblem(localPath string, err error) {
	if err == nil {
		return
	}
	// Its message would repeat the path, without quoting.
	pathError, isPathError := errors.AsType[*fs.PathError](err)
	if isPathError {
		err = pathError.Err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.problems = append(l.problems, RunProblem{Path: localPath, Err: err})
}
