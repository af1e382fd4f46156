package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachReadOutsideALossIntervalNeedsItsOwnRecord(t *testing.T) {
	newInterval := func(start, end int64) Interval { return Interval{time.Unix(start, 0), time.Unix(end, 0)} }
	record := ReadRecord{Action: "read", Bucket: "runs", Key: "key", Version: 7}
	stat := ReadRecord{Action: "stat", Bucket: "runs", Key: "key", Version: 7}
	reads := []AuditedRead{{newInterval(1, 2), "client", record}, {newInterval(5, 6), "client", record}}
	for name, test := range map[string]struct {
		recordCounts  map[ReadRecord]int
		lossIntervals []Interval
		isValid       bool
	}{
		"record of a retry":  {map[ReadRecord]int{record: 3}, nil, true},
		"shared record":      {map[ReadRecord]int{record: 1}, nil, false},
		"other action":       {map[ReadRecord]int{stat: 2}, nil, false},
		"loss during a read": {map[ReadRecord]int{record: 1}, []Interval{newInterval(6, 9)}, true},
		"loss between reads": {map[ReadRecord]int{record: 1}, []Interval{newInterval(3, 4)}, false},
	} {
		_, violation := CheckReadAudit(reads, test.recordCounts, test.lossIntervals)
		require.Equal(t, test.isValid, violation == nil, name)
	}
}
