package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/test/history"
)

// identityKind is how a client that sends no write ID identifies its writes.
type identityKind string

const (
	idempotencyKey identityKind = "idempotency key"
	// uniqueInvocationID is an amz-sdk-invocation-id that only the retries of one write share.
	uniqueInvocationID identityKind = "unique invocation ID"
	// forkedInvocationID comes from a generator whose state several processes have inherited, as in the AWS C++
	// SDK. Their nth writes have the same ID, so each request is a write of its own, and none can be retried.
	forkedInvocationID identityKind = "forked invocation ID"
)

const (
	sequenceStepCount  = 12
	forkedProcessCount = 3
	maxSequenceTries   = 8
)

// sequence is the only user of one key, and makes one call at a time. Its write IDs exist only in the history.
type sequence struct {
	*Workload
	random *rand.Rand
	key    *key
	kind   identityKind
	// sizes has few elements, so that different puts have equal content.
	sizes []int64
	// deadline ends the sequence well before its first outcome may be forgotten.
	deadline time.Time
	// requestCounts is the state of each forked process's generator.
	requestCounts   [forkedProcessCount]int
	committedWrites []write
}

// runSequence writes and reads the first key of a private group, and checks its history.
func (w *Workload) runSequence(random *rand.Rand, private *group) {
	settings := w.options.Settings
	s := &sequence{
		Workload: w, random: random, key: private.keys[0], kind: idempotencyKey,
		sizes:    []int64{100, int64(settings.InlineLimit) + 100},
		deadline: time.Now().Add(settings.WriteIDRetention.Duration / 2),
	}
	s.key.hasDerivedWriteIDs = true
	if len(w.options.S3Endpoints) > 0 {
		s.kind = []identityKind{idempotencyKey, uniqueInvocationID, forkedInvocationID}[random.IntN(3)]
	}
	maxPause := DrawLogUniform(random, settings.StageTimeout.Duration/100, 2*settings.StageTimeout.Duration)
	for range sequenceStepCount {
		isCommitted := s.runStep()
		if !isCommitted {
			break
		}
		w.runRead(random, s.key, nil)
		isRunning := w.sleep(DrawLogUniform(random, maxPause/10, maxPause))
		if !isRunning {
			break
		}
	}
	w.checkGroup(private)
}

// runStep sends a new write or repeats an earlier one, and reports whether the key's state is still known.
func (s *sequence) runStep() (isCommitted bool) {
	if s.kind != forkedInvocationID && len(s.committedWrites) > 0 && s.random.IntN(2) == 0 {
		return s.sendUntilCommitted(s.committedWrites[s.random.IntN(len(s.committedWrites))])
	}
	request := write{key: s.key, identityKind: s.kind}
	request.Kind = history.Delete
	request.WriteID = s.pickSession(s.random).native.NewWriteID()
	if s.random.IntN(3) > 0 {
		request.Kind = history.Put
		request.Size = s.sizes[s.random.IntN(len(s.sizes))]
	}
	isCommitted = s.sendUntilCommitted(request)
	if isCommitted {
		s.committedWrites = append(s.committedWrites, request)
		return true
	}
	// No call follows this write, so the history is complete without it.
	s.key.operations = slices.DeleteFunc(s.key.operations, func(operation history.Operation) bool {
		return operation.WriteID == request.WriteID && !operation.Result.IsDefinite()
	})
	return false
}

func (s *sequence) sendUntilCommitted(request write) (isCommitted bool) {
	for range maxSequenceTries {
		if time.Now().After(s.deadline) {
			return false
		}
		caller := s.pickSession(s.random)
		ctx, cancel := caller.newCallContext(s.random)
		if s.kind == forkedInvocationID {
			cancel()
			ctx, cancel = context.WithTimeout(caller.ctx, longTimeout)
		}
		result := s.sendWrite(ctx, s.newStore(caller, request), request)
		cancel()
		if result.IsDefinite() || s.kind == forkedInvocationID {
			return result == history.Committed
		}
	}
	return false
}

// newStore returns a store that identifies request by the sequence's kind of identity.
func (s *sequence) newStore(caller *session, request write) store {
	if s.kind == idempotencyKey {
		native := caller.native
		native.usesIdempotencyKeys = true
		return native
	}
	userAgent := "aws-sdk-go-v2/1.48.1"
	invocationID := request.WriteID.String()
	if s.kind == forkedInvocationID {
		processIndex := s.random.IntN(forkedProcessCount)
		s.requestCounts[processIndex]++
		userAgent = "aws-sdk-cpp/1.11.606"
		invocationID = fmt.Sprintf("00000000-0000-4000-8000-%012X", s.requestCounts[processIndex])
	}
	gateway := caller.s3
	// An invocation ID identifies a write only among those of one access key.
	gateway.signer = s.sessions[0].Load().s3.signer
	gateway.sdkHeader = http.Header{"User-Agent": {userAgent}, "Amz-Sdk-Invocation-Id": {invocationID}}
	return gateway
}
