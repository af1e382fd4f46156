package workload

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing/iotest"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/test/history"
)

var errSourceFailed = errors.New("injected source failure")

// write is one logical put or delete, which may be tried several times.
type write struct {
	history.Operation
	key *key
	// partSize is positive for a multipart upload.
	partSize int64
	// identityKind is empty if the write ID is sent.
	identityKind identityKind
	isContended  bool
}

func (w *Workload) drawSize(random *rand.Rand) int64 {
	settings := w.options.Settings
	draw := random.IntN(10_000)
	switch {
	case draw < 1500:
		return random.Int64N(int64(settings.InlineLimit)+2) * int64(min(draw%10, 1))
	case draw < 2000:
		return random.Int64N(64 << 10)
	case draw < 4000:
		return 64 << 10
	case draw < 9600:
		return 64<<10 + random.Int64N(16<<10)
	case draw < 9990:
		return 64<<10 + random.Int64N(384<<10)
	case draw < 9996:
		return s3MinPartBytes + random.Int64N(1<<20)
	}
	return int64(settings.DataFragments)*protocol.MaxFragmentBytes + random.Int64N(1<<20)
}

func (w *Workload) newWrite(random *rand.Rand, k *key, kind history.Kind) write {
	created := write{
		key: k, Operation: history.Operation{Kind: kind, WriteID: w.pickSession(random).native.NewWriteID()},
	}
	draw := random.IntN(10)
	switch {
	case draw < 3:
		created.IfVersion = k.seenVersion.Load()
	case draw == 3:
		created.IfAbsent = kind == history.Put
	}
	if kind == history.Put {
		w.drawContent(random, &created)
	}
	return created
}

func (r write) getPutOptions() client.PutOptions {
	return client.PutOptions{
		Identity:    client.Identity{WriteID: r.WriteID},
		Condition:   client.Condition{IfAbsent: r.IfAbsent, IfVersion: r.IfVersion},
		Size:        r.Size,
		IsImmutable: r.IsImmutable,
	}
}

func (r write) newSource() *io.SectionReader { return r.key.getContent(r.WriteID, r.Size).NewReader() }

func (r write) getVariant() string {
	switch {
	case r.isContended:
		return "contended put"
	case r.identityKind != "":
		return string(r.Kind) + " with " + string(r.identityKind)
	case !r.ContentID.IsZero():
		return "identical put"
	case r.IsImmutable:
		return "immutable put"
	case r.Size > s3MinPartBytes && r.partSize == 0:
		return "large put"
	case r.partSize > 0:
		return "multipart put"
	case r.IfAbsent || r.IfVersion != 0:
		return "conditional " + string(r.Kind)
	}
	return string(r.Kind)
}

// runWrite tries a write, and then may repeat or resolve it. Retirement resolves what remains unknown.
func (w *Workload) runWrite(random *rand.Rand, request write) {
	defer request.key.addFinishedWrite(request)
	draw := random.IntN(100)
	if draw < 4 {
		var racer sync.WaitGroup
		defer racer.Wait()
		racerRandom := forkRandom(random)
		racer.Go(func() {
			time.Sleep(time.Duration(racerRandom.Int64N(int64(4 * time.Millisecond))))
			if draw < 2 {
				w.tryWrite(racerRandom, request)
			} else {
				w.tryResolve(racerRandom, request)
			}
		})
	}
	for tryCount := 1; tryCount <= 4; tryCount++ {
		isDefinite := w.tryWrite(random, request).IsDefinite()
		draw := random.IntN(100)
		switch {
		case isDefinite && draw >= 4, draw >= 70:
			return
		case draw%3 == 0:
			w.tryResolve(random, request)
		}
	}
}

// runLateRetry repeats or resolves an earlier write of k, whose outcome must not have changed.
func (w *Workload) runLateRetry(random *rand.Rand, k *key) {
	request, isFound := k.pickResolvedWrite(random)
	if !isFound {
		return
	}
	w.countEvent("late retry")
	if random.IntN(2) == 0 {
		w.tryResolve(random, request)
	} else {
		w.tryWrite(random, request)
	}
}

func (w *Workload) tryWrite(random *rand.Rand, request write) history.Result {
	caller := w.pickSession(random)
	target := caller.pickStore(random)
	hasSmallParts := (request.partSize > 0) && (request.partSize < min(request.Size, s3MinPartBytes))
	if hasSmallParts || request.IsImmutable {
		target = caller.native
	}
	ctx, cancel := caller.newCallContext(random)
	if request.Size > s3MinPartBytes {
		cancel()
		ctx, cancel = context.WithTimeout(caller.ctx, longTimeout)
	}
	defer cancel()
	return w.sendWrite(ctx, target, request)
}

func (w *Workload) sendWrite(ctx context.Context, target store, request write) history.Result {
	operation := w.startCall(request.Operation, target)
	options := request.getPutOptions()
	var err error
	source := request.newSource()
	switch {
	case request.Kind == history.Delete:
		var outcome client.Outcome
		deleteOptions := client.DeleteOptions{Identity: options.Identity, Condition: options.Condition}
		outcome, err = target.remove(ctx, request.key, deleteOptions)
		operation.Version = outcome.Version
		operation.PreviousVersion = outcome.PreviousVersion
		operation.HasPreviousVersion = outcome.Kind == client.OutcomeCommitted
	case request.partSize > 0:
		var parts []*io.SectionReader
		for offset := int64(0); offset < request.Size; offset += request.partSize {
			parts = append(parts, io.NewSectionReader(source, offset, min(request.partSize, request.Size-offset)))
		}
		operation.Version, err = target.putParts(ctx, request.key, parts, options)
	default:
		operation.Version, err = target.put(ctx, request.key, source, options)
	}
	w.checkAttemptExpiry(request.key, operation, err)
	return w.recordWrite(request.key, request.getVariant(), operation, err)
}

func isAnyOf(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// isUnavailable reports an error that any fault or timeout may cause.
func isUnavailable(err error) bool {
	return isAnyOf(err, client.ErrUnavailable, client.ErrClosed, context.DeadlineExceeded, context.Canceled)
}

// recordWrite ends a try. It takes each error at its documented meaning.
func (w *Workload) recordWrite(k *key, variant string, operation history.Operation, err error) history.Result {
	w.endCall(&operation)
	switch {
	case err == nil:
		operation.Result = history.Committed
		w.lastCommitTime.Store(time.Now().UnixNano())
	case errors.Is(err, client.ErrPreconditionFailed):
		operation.Result = history.PreconditionFailed
		failure, isNative := errors.AsType[*client.Error](err)
		if isNative {
			operation.PreviousVersion = failure.CurrentVersion
			operation.HasPreviousVersion = true
		}
	case errors.Is(err, client.ErrWriteAborted):
		operation.Result = history.Aborted
	case errors.Is(err, client.ErrWriteIDConflict):
		operation.Result = history.Refused
		w.AddViolation(history.ExactlyOnce, "%s of %s was taken for a retry of another write: %v", variant, k.name, err)
	case errors.Is(err, errSourceFailed):
		operation.Result = history.Refused
	case isAnyOf(err, client.ErrOutcomeUnknown, client.ErrWriteIDExpired):
		operation.Result = history.Unknown
	case isUnavailable(err), isClockRefusal(err), errors.Is(err, client.ErrBucketNotFound),
		isAnyOf(err, client.ErrAttemptExpired, client.ErrUploadNotFound, client.ErrInvalidPart):
		operation.Result = history.Refused
	default:
		operation.Result = history.Unknown
		w.AddViolation(history.Contract, "%s of %s: %v", variant, k.name, err)
	}
	w.recordWriteCall(k, variant, operation, err)
	return operation.Result
}

func (w *Workload) recordWriteCall(k *key, variant string, operation history.Operation, err error) {
	w.checkBucketAbsence(k.group.bucket, operation.Call, err)
	w.checkTimeRefusal(k, operation, err)
	w.recordCall(k, variant, operation, err)
	isFirstReply := k.trackWrite(operation)
	if isFirstReply && !hasCompleteOutcome(operation) && !k.hasDerivedWriteIDs {
		w.resolveBeforeExpiry(k, operation.WriteID)
	}
}

func (w *Workload) tryResolve(random *rand.Rand, request write) {
	caller := w.pickSession(random)
	ctx, cancel := caller.newCallContext(random)
	defer cancel()
	_ = w.resolveWrite(ctx, caller.native, request.key, request.WriteID) // Retirement repeats a failed resolve.
}

var resultsByOutcome = map[client.OutcomeKind]history.Result{
	client.OutcomeCommitted: history.Committed, client.OutcomeAborted: history.Aborted,
	client.OutcomePreconditionFailed: history.PreconditionFailed,
}

func (w *Workload) resolveWrite(ctx context.Context, target nativeStore, k *key, writeID client.WriteID) error {
	operation := w.startCall(
		history.Operation{Kind: history.Resolve, WriteID: writeID, Result: history.Unknown}, target,
	)
	outcome, err := target.Resolve(ctx, k.getBucketName(), k.name, writeID)
	w.endCall(&operation)
	isDocumented := isClockRefusal(err) ||
		isAnyOf(err, client.ErrOutcomeUnknown, client.ErrWriteIDExpired, client.ErrClosed, client.ErrBucketNotFound)
	result, isFinal := resultsByOutcome[outcome.Kind]
	if err == nil && isFinal {
		operation.Result = result
		operation.Version = outcome.Version
		operation.PreviousVersion = outcome.PreviousVersion
		operation.HasPreviousVersion = true
	} else if !isDocumented {
		w.AddViolation(
			history.Contract, "resolve of %s returned the outcome %s and the error %v", k.name, outcome.Kind, err,
		)
	}
	w.recordWriteCall(k, "resolve", operation, err)
	return err
}

// runTruncatedPut sends a source that fails before its end.
func (w *Workload) runTruncatedPut(random *rand.Rand, request write) {
	caller := w.pickSession(random)
	target := caller.pickStore(random)
	ctx, cancel := caller.newCallContext(random)
	defer cancel()
	request.Size = request.key.reserveSize(request.Size + 1)
	source := io.MultiReader(
		io.LimitReader(request.newSource(), max(request.Size-1-random.Int64N(1024), 0)),
		iotest.ErrReader(errSourceFailed),
	)
	operation := w.startCall(request.Operation, target)
	_, err := target.put(ctx, request.key, source, request.getPutOptions())
	if err == nil {
		w.AddViolation(history.Integrity, "a put of %s succeeded although its source failed", request.key.name)
	}
	w.recordWrite(request.key, "truncated put", operation, errors.Join(errSourceFailed, err))
}

// runHeldPut stages a put, and commits it after hold, or never if hold is negative.
func (w *Workload) runHeldPut(random *rand.Rand, request write, hold time.Duration) {
	caller := w.pickSession(random)
	ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
	defer cancel()
	operation := w.startCall(request.Operation, caller.native)
	staging := operation
	staged, err := caller.native.Stage(ctx, request.key.getBucketName(), request.key.name, request.newSource(),
		request.getPutOptions())
	if err != nil || hold < 0 || !w.sleep(hold) {
		w.recordWrite(request.key, "abandoned put", operation, errors.Join(errSourceFailed, err))
		return
	}
	variant := "commit within stage_timeout"
	if hold >= w.options.Settings.StageTimeout.Duration {
		variant = "commit after stage_timeout"
	}
	for range 1 + random.IntN(2) {
		ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
		operation = w.startCall(request.Operation, caller.native)
		info, err := staged.Commit(ctx, client.CommitOptions{})
		cancel()
		operation.Version = info.Version
		w.checkAttemptExpiry(request.key, staging, err)
		if w.recordWrite(request.key, variant, operation, err) == history.Committed {
			ctx, cancel = context.WithTimeout(caller.ctx, longTimeout)
			_, _ = w.readObject(ctx, caller.native, request.key, nil) // The result is in the history.
			cancel()
		}
	}
}
