// Package quota decides, on one metadata server, whether a bucket's quota has room for a command.
//
// A bucket's usage is spread over all shards. A Ledger reads their sum in rounds, for the buckets whose commands need
// it. A round that finds room also grants the server a credit, which later commands spend without waiting.
//
// Invariants, none of which depends on a clock (journal/bucket-quotas.md):
//
//  1. A command is refused only if a round that began after its arrival has found too little room for it alone.
//  2. It is admitted only by such a round, or against the credit.
//  3. A credit replaces the previous one, and is at most 1/creditDivisor of the quota divided by the server count.
//
// So the usage exceeds the quota by at most 1% of it, plus the commands that were in progress at one instant.
package quota

import (
	"context"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// A server can spend two credits that a round has not seen: its present one, and that of its round in progress.
	creditDivisor = 2 * 100
	// roundIntervalPerServer limits the requests that each server sends and receives to 200 a second.
	roundIntervalPerServer = 5 * time.Millisecond
	roundTimeout           = 2 * time.Second
	// maxWaiterCount bounds the commands that wait for the next round. Further ones get OVERLOADED.
	maxWaiterCount = 4096
)

// Policy is the part of the cluster map that a credit depends on.
type Policy struct {
	// QuotaBytes is 0 for a bucket that has no quota or is deleted.
	QuotaBytes uint64
	// ServerCount is the positive number of metadata servers.
	ServerCount int
}

// Options configures a Ledger.
type Options struct {
	// GetPolicy must not block.
	GetPolicy func(protocol.BucketID) Policy
	// FetchUsage reads each shard linearizably, and returns a sum for each of at most protocol.MaxListEntries buckets.
	FetchUsage func(context.Context, ...protocol.BucketID) ([]*protocol.BucketUsage, error)
}

// Verdict is the answer to a command. At most one field is set.
type Verdict struct {
	// Reservation must be released once the admitted command has been applied or has failed.
	Reservation Reservation
	// Excess means that the quota has no room.
	Excess *protocol.QuotaExcess
	// Err has the code OVERLOADED. The command is undecided, and its sender should repeat it.
	Err error
}

// Ledger holds one server's credits and waiting commands. It is safe for concurrent use.
type Ledger struct {
	options Options
	// requested holds a signal while an account is due.
	requested chan struct{}

	// mutex also guards the accounts.
	mutex       sync.Mutex
	accounts    map[protocol.BucketID]*account
	waiterCount int
	isStopped   bool
}

// account is the state of one bucket.
type account struct {
	// creditBytes is what remains of grantedBytes. It is valid only under policy.
	creditBytes, grantedBytes uint64
	policy                    Policy
	// These are sums since the account's creation, and may wrap around.
	admittedBytes, releasedBytes uint64
	// isDue is set if the next round must read the bucket's usage. That holds while there are waiters.
	isDue   bool
	waiters []waiter
}

type waiter struct {
	addedBytes uint64
	decide     func(Verdict)
}

// Reservation counts an admitted command until a round is certain to see its effect. Its zero value is empty.
type Reservation struct {
	ledger     *Ledger
	account    *account
	addedBytes uint64
}

// Release must be called at most once.
func (r Reservation) Release() {
	if r.ledger == nil {
		return
	}
	r.ledger.mutex.Lock()
	defer r.ledger.mutex.Unlock()
	r.account.releasedBytes += r.addedBytes
}

// New returns a ledger whose commands wait until the caller runs RunRounds.
func New(options Options) *Ledger {
	return &Ledger{options: options, requested: make(chan struct{}, 1), accounts: map[protocol.BucketID]*account{}}
}

// AdmitBytes calls decide exactly once, at once or from RunRounds. Neither of them may block.
func (l *Ledger) AdmitBytes(bucketID protocol.BucketID, addedBytes uint64, decide func(Verdict)) {
	verdict, isDecided := l.spendCreditOrWait(bucketID, waiter{addedBytes: addedBytes, decide: decide})
	if isDecided {
		decide(verdict)
	}
}

func (l *Ledger) spendCreditOrWait(bucketID protocol.BucketID, w waiter) (_ Verdict, isDecided bool) {
	policy := l.options.GetPolicy(bucketID)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a := l.accounts[bucketID]
	if a == nil {
		a = &account{}
		l.accounts[bucketID] = a
	}
	if (a.policy == policy) && (w.addedBytes <= a.creditBytes) {
		a.creditBytes -= w.addedBytes
		if a.creditBytes < a.grantedBytes/2 {
			l.requestRound(a)
		}
		return l.reserveBytes(a, w.addedBytes), true
	}
	if l.isStopped || (l.waiterCount == maxWaiterCount) {
		return newRetryVerdict("the server is stopping, or %d writes wait for a quota", maxWaiterCount), true
	}
	l.waiterCount++
	a.waiters = append(a.waiters, w)
	l.requestRound(a)
	return Verdict{}, false
}

// requestRound requires l.mutex.
func (l *Ledger) requestRound(a *account) {
	a.isDue = true
	async.Notify(l.requested)
}

// reserveBytes requires l.mutex.
func (l *Ledger) reserveBytes(a *account, addedBytes uint64) Verdict {
	a.admittedBytes += addedBytes
	return Verdict{Reservation: Reservation{ledger: l, account: a, addedBytes: addedBytes}}
}

func newRetryVerdict(format string, arguments ...any) Verdict {
	return Verdict{Err: protocol.Errorf(protocol.Code_OVERLOADED, format, arguments...)}
}
