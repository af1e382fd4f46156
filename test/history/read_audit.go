package history

import (
	"slices"
	"time"
)

// ReadRecord holds the fields of an audit record that a client can predict.
type ReadRecord struct {
	Action  string `json:"action"`
	Bucket  string `json:"bucket"`
	Key     string `json:"key"`
	Version uint64 `json:"version"`
}

// Interval includes both of its ends.
type Interval struct{ Start, End time.Time }

func (i Interval) overlaps(other Interval) bool {
	return !i.End.Before(other.Start) && !other.End.Before(i.Start)
}

// AuditedRead is a call that has found a version in a bucket that audits its reads.
type AuditedRead struct {
	Interval
	Client         string
	ExpectedRecord ReadRecord
}

// CheckReadAudit requires a record of its own for each of reads that overlaps none of lossIntervals, and returns the
// number of those reads. recordCounts must count the copies of a record once. Surplus records are valid, since a retry
// adds one.
func CheckReadAudit(
	reads []AuditedRead, recordCounts map[ReadRecord]int, lossIntervals []Interval,
) (checkedCount int, violation *Violation) {
	readCounts := map[ReadRecord]int{}
	for _, read := range reads {
		if slices.ContainsFunc(lossIntervals, read.overlaps) {
			continue
		}
		checkedCount++
		expected := read.ExpectedRecord
		readCounts[expected]++
		if (violation == nil) && (readCounts[expected] > recordCounts[expected]) {
			violation = NewViolation(ReadAudit, "the logs have %d records %+v, expected %d after the call of %s at %s",
				recordCounts[expected], expected, readCounts[expected], read.Client,
				read.Start.UTC().Format("15:04:05.000"))
		}
	}
	return checkedCount, violation
}
