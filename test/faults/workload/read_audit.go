package workload

import (
	"time"

	"github.com/curlew-genomics/cpstore/test/history"
)

// addAuditedRead keeps a call that has found a version for CheckReadAudit, if the bucket of k audits its reads.
func (r *recorder) addAuditedRead(k *key, operation history.Operation) {
	actions := map[history.Kind]string{history.Get: "read", history.Stat: "stat", history.Wait: "stat"}
	if !k.group.bucket.auditsReads || (operation.Result != history.Found) {
		return
	}
	read := history.AuditedRead{
		Interval: history.Interval{Start: time.UnixMilli(operation.CallUnixMs), End: time.Now()},
		Client:   operation.Client,
		ExpectedRecord: history.ReadRecord{
			Action: actions[operation.Kind], Bucket: k.getBucketName(), Key: k.name, Version: operation.Version,
		},
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.auditedReads = append(r.auditedReads, read)
}

// CheckReadAudit compares the reads of the audited buckets with the servers' logs; see history.CheckReadAudit.
// No call may be in progress.
func (w *Workload) CheckReadAudit(recordCounts map[history.ReadRecord]int, lossIntervals []history.Interval) {
	checkedCount, violation := history.CheckReadAudit(w.auditedReads, recordCounts, lossIntervals)
	if violation != nil {
		w.AddViolation(violation.Promise, "%s", violation.Message)
	}
	if (checkedCount == 0) && !w.HasViolation() {
		w.AddViolation(history.Undecided, "a fault excuses each of the %d audited reads", len(w.auditedReads))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.report.Counts["audited read checked"] = int64(checkedCount)
	w.report.Counts["audited read excused"] = int64(len(w.auditedReads) - checkedCount)
}
