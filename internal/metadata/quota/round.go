package quota

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// query is what one round asks about one bucket. Its fields are those of the account before the round began.
type query struct {
	bucketID      protocol.BucketID
	account       *account
	waiters       []waiter
	releasedBytes uint64
}

// RunRounds serves the waiting commands until ctx ends. It sends nothing while no account is due.
func (l *Ledger) RunRounds(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-l.requested:
			_ = async.Sleep(ctx, l.runRound(ctx))
		case <-ctx.Done():
		}
	}
	l.mutex.Lock()
	l.isStopped = true
	var waiters []waiter
	for _, a := range l.accounts {
		waiters = append(waiters, a.waiters...)
		a.waiters = nil
	}
	l.mutex.Unlock()
	for _, w := range waiters {
		w.decide(newRetryVerdict("the metadata server is stopping"))
	}
}

// runRound returns the pause before the next round.
func (l *Ledger) runRound(ctx context.Context) (pause time.Duration) {
	var queries []query
	var bucketIDs []protocol.BucketID
	for _, q := range l.takeQueries() {
		policy := l.options.GetPolicy(q.bucketID)
		if policy.QuotaBytes == 0 {
			q.answerAll(Verdict{})
			continue
		}
		queries = append(queries, q)
		bucketIDs = append(bucketIDs, q.bucketID)
		pause = time.Duration(policy.ServerCount) * roundIntervalPerServer
	}
	if len(queries) == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	usages, err := l.options.FetchUsage(ctx, bucketIDs...)
	for index, q := range queries {
		if err != nil {
			q.answerAll(newRetryVerdict("the bucket has a quota, and its usage cannot be read: %v", err))
			continue
		}
		for position, verdict := range l.divideRoom(q, usages[index].SumBytes()) {
			q.waiters[position].decide(verdict)
		}
	}
	return pause
}

func (q query) answerAll(verdict Verdict) {
	for _, w := range q.waiters {
		w.decide(verdict)
	}
}

// takeQueries also drops the accounts of the buckets that no longer have a quota.
func (l *Ledger) takeQueries() (queries []query) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for bucketID, a := range l.accounts {
		switch {
		case !a.isDue:
			if l.options.GetPolicy(bucketID).QuotaBytes == 0 {
				delete(l.accounts, bucketID)
			}
		case len(queries) == protocol.MaxListEntries:
			l.requestRound(a)
		default:
			q := query{bucketID: bucketID, account: a, waiters: a.waiters, releasedBytes: a.releasedBytes}
			queries = append(queries, q)
			l.waiterCount -= len(a.waiters)
			a.waiters = nil
			a.isDue = false
		}
	}
	return queries
}

// divideRoom returns a verdict for each waiter of q, and grants a credit from the room that they leave.
func (l *Ledger) divideRoom(q query, usedBytes uint64) []Verdict {
	verdicts := make([]Verdict, len(q.waiters))
	policy := l.options.GetPolicy(q.bucketID)
	if policy.QuotaBytes == 0 {
		return verdicts
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a := q.account
	roomBytes := policy.QuotaBytes - min(usedBytes, policy.QuotaBytes)
	// usedBytes may lack the commands that had not been released when the round began.
	unreservedBytes := roomBytes - min(a.admittedBytes-q.releasedBytes, roomBytes)
	for index, w := range q.waiters {
		switch {
		case w.addedBytes > roomBytes:
			verdicts[index].Excess = &protocol.QuotaExcess{
				QuotaBytes: policy.QuotaBytes, UsedBytes: usedBytes, AddedBytes: w.addedBytes,
			}
		case w.addedBytes > unreservedBytes:
			// Those may fail, so this is no refusal.
			verdicts[index] = newRetryVerdict("writes in progress have reserved the rest of the bucket's quota")
		default:
			unreservedBytes -= w.addedBytes
			verdicts[index] = l.reserveBytes(a, w.addedBytes)
		}
	}
	a.policy = policy
	a.grantedBytes = min(policy.QuotaBytes/creditDivisor, unreservedBytes) / uint64(policy.ServerCount)
	a.creditBytes = a.grantedBytes
	return verdicts
}
