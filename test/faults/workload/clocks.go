package workload

import (
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/test/history"
)

// clockRecoveryTime is how long refusals may continue after the clocks of several servers were wrong at once.
const clockRecoveryTime = time.Minute

// wrongClocks tracks the servers whose wall clock is wrong. One such server must not affect any reply.
type wrongClocks struct {
	mutex             sync.Mutex
	faultCountsByName map[string]int
	severalWrongUntil time.Time
}

// MarkClockWrong notes that a server's wall clock is wrong until unmark is called.
func (w *Workload) MarkClockWrong(serverName string) (unmark func()) {
	clocks := &w.wrongClocks
	clocks.mutex.Lock()
	defer clocks.mutex.Unlock()
	clocks.faultCountsByName[serverName]++
	return func() {
		clocks.mutex.Lock()
		defer clocks.mutex.Unlock()
		if len(clocks.faultCountsByName) > 1 {
			clocks.severalWrongUntil = time.Now()
		}
		clocks.faultCountsByName[serverName]--
		if clocks.faultCountsByName[serverName] == 0 {
			delete(clocks.faultCountsByName, serverName)
		}
	}
}

func (c *wrongClocks) wereSeveralWrongSince(start time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.faultCountsByName) > 1 || c.severalWrongUntil.Add(clockRecoveryTime).After(start)
}

// isClockRefusal reports the refusal of an ID from the future, or of a signature's date.
func isClockRefusal(err error) bool {
	if err == nil {
		return false
	}
	message := err.Error()
	return strings.Contains(message, "ms ahead of the") || strings.Contains(message, "RequestTimeTooSkewed")
}

// checkTimeRefusal reports a write or a resolve that failed as too early or too late although it was neither.
// The harness keeps the clients' clocks within the range that the cluster must accept.
func (w *Workload) checkTimeRefusal(k *key, operation history.Operation, err error) {
	if err == nil {
		return
	}
	issuedUnixMs, _ := protocol.ParseUUIDv7Time(operation.WriteID[:])
	writeIDAge := time.Since(time.UnixMilli(issuedUnixMs))
	callTime := time.UnixMilli(operation.CallUnixMs)
	switch {
	case w.wrongClocks.wereSeveralWrongSince(callTime):
	case isClockRefusal(err):
		w.AddViolation(history.ClockTolerance, "a valid %s of %s was refused: %v", operation.Kind, k.name, err)
	case k.group.bucket.mayLoseWrites:
	case errors.Is(err, client.ErrWriteIDExpired) && writeIDAge < w.options.Settings.WriteIDRetention.Duration*3/4:
		w.AddViolation(history.ClockTolerance, "a write ID expired at the age of %s: %v", writeIDAge, err)
	}
}

// checkAttemptExpiry reports ErrAttemptExpired for data whose staging began well within stage_timeout.
// staging is the call that staged it. The deletion of a bucket, or a recovery, may expire it too.
func (w *Workload) checkAttemptExpiry(k *key, staging history.Operation, err error) {
	stageTime := time.UnixMilli(staging.CallUnixMs)
	age := time.Since(stageTime)
	isTimely := age < w.options.Settings.StageTimeout.Duration/2
	isBucketStable := !k.group.bucket.mayLoseWrites && (k.group.bucket.presentSince.Load() <= staging.Call)
	if !errors.Is(err, client.ErrAttemptExpired) || !isTimely || !isBucketStable {
		return
	}
	if !w.wrongClocks.wereSeveralWrongSince(stageTime) && !w.options.MayHaveDrainedDisk(stageTime) {
		w.AddViolation(history.ClockTolerance, "staged data expired at the age of %s: %v", age, err)
	}
}
