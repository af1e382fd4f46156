package workload

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	maxKeptViolationCount = 10
	maxSavedHistoryCount  = 50
	checkTimeout          = 5 * time.Minute
)

// Report is the result of a workload.
type Report struct {
	// CallCount includes the calls without a definite reply. CheckedCount has only
	// the definite replies whose history was checked. A listing counts once.
	CallCount    int64 `json:"call_count"`
	CheckedCount int64 `json:"checked_count"`
	// Counts has the calls by interface, variant and result.
	Counts         map[string]int64 `json:"counts"`
	ViolationCount int              `json:"violation_count"`
	// Violations holds the first ones of each promise.
	Violations []*history.Violation `json:"violations"`
}

// recorder orders and counts the calls, and collects the violations.
type recorder struct {
	outputDirectory          string
	clock, savedHistoryCount atomic.Int64

	mutex           sync.Mutex
	report          Report
	violationCounts map[history.Promise]int
	auditedReads    []history.AuditedRead
}

func (r *recorder) startCall(operation history.Operation, target store) history.Operation {
	operation.Client = target.getName()
	operation.CallUnixMs = time.Now().UnixMilli()
	operation.Call = r.clock.Add(1)
	return operation
}

func (r *recorder) endCall(operation *history.Operation) {
	operation.Return = r.clock.Add(1)
	operation.ReturnUnixMs = time.Now().UnixMilli()
}

// addOperation also makes a cheap check that ends the faults at once, since the full check waits for retirement.
func (r *recorder) addOperation(k *key, operation history.Operation) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.operations = append(k.operations, operation)
	if operation.Version == 0 {
		return
	}
	k.seenVersion.Store(operation.Version)
	if (operation.Kind == history.Put) && (operation.Result == history.Committed) {
		k.lastCommittedPut = operation
	}
	if operation.Version > k.newest.Version {
		k.newest = operation
	} else if operation.Result == history.Found && operation.Version < k.newest.Version &&
		operation.Call > k.newest.Return && !k.group.bucket.mayLoseWrites {
		r.AddViolation(
			history.Monotonicity, "%s of %s saw version %d after version %d", operation.Kind, k.name, operation.Version,
			k.newest.Version,
		)
	}
}

// recordCall adds an ended call to the key's history, and counts it under variant.
func (r *recorder) recordCall(k *key, variant string, operation history.Operation, err error) {
	if err != nil && !operation.Result.IsDefinite() {
		operation.Error = err.Error()
	}
	r.addOperation(k, operation)
	r.countCall(variant, operation, err)
}

func (r *recorder) countCall(variant string, operation history.Operation, err error) {
	if strings.HasSuffix(operation.Client, "/s3") {
		variant = "s3 " + variant
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.CallCount++
	r.report.Counts[variant+": "+string(operation.Result)]++
	if errors.Is(err, client.ErrOverloaded) {
		r.report.Counts["overloaded "+variant]++
	}
}

func (r *recorder) countEvent(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Counts[name]++
}

// AddViolation fails the run.
func (r *recorder) AddViolation(promise history.Promise, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.ViolationCount++
	r.violationCounts[promise]++
	if r.violationCounts[promise] <= maxKeptViolationCount {
		violation := history.NewViolation(promise, format, arguments...)
		violation.Message = time.Now().UTC().Format("15:04:05.000 ") + violation.Message
		r.report.Violations = append(r.report.Violations, violation)
	}
}

// HasViolation reports whether the run has failed.
func (r *recorder) HasViolation() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.report.ViolationCount > 0
}

// GetReport returns the counts and the violations so far.
func (r *recorder) GetReport() Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := r.report
	report.Counts, report.Violations = maps.Clone(report.Counts), slices.Clone(report.Violations)
	return report
}

// checkGroup retires the keys of a group, checks their complete histories, and saves those with a violation.
func (r *recorder) checkGroup(checked *group) {
	r.checkGroupWith(checked, func(operations []history.Operation) *history.Violation {
		return history.CheckKey(operations, checkTimeout)
	})
}

func (r *recorder) checkGroupWith(checked *group, checkKey func([]history.Operation) *history.Violation) {
	definiteCalls := map[int64]bool{}
	for _, k := range checked.keys {
		operations := k.takeHistory()
		violation := checkKey(operations)
		if violation != nil {
			reportHistory(r, "key "+k.name, violation, operations)
		}
		for _, operation := range operations {
			if operation.Result.IsDefinite() && (operation.Kind != history.Event) {
				definiteCalls[operation.Call] = true
			}
		}
	}
	r.countCheckedCalls(len(definiteCalls))
}

func (r *recorder) countCheckedCalls(callCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.CheckedCount += int64(callCount)
}

// reportHistory fails the run, and saves the history of subject.
func reportHistory[Operation any](r *recorder, subject string, violation *history.Violation, operations []Operation) {
	r.AddViolation(
		violation.Promise, "%s: %s; history: %s", subject, violation.Message, saveHistory(r, subject, operations),
	)
}

// saveHistory writes one operation per line. It returns the file's path, or why there is none.
func saveHistory[Operation any](r *recorder, subject string, operations []Operation) string {
	if r.outputDirectory == "" || r.savedHistoryCount.Add(1) > maxSavedHistoryCount {
		return "not saved"
	}
	var lines []byte
	for _, operation := range operations {
		line, _ := json.Marshal(operation) // Every field can be encoded.
		lines = append(append(lines, line...), '\n')
	}
	path := filepath.Join(r.outputDirectory, strings.NewReplacer("/", "-", " ", "-").Replace(subject)+".jsonl")
	err := os.WriteFile(path, lines, 0o600)
	if err != nil {
		return err.Error()
	}
	return path
}
