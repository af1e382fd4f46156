package objectio

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/encryption"
)

// refusalsOutsideLog may be given without reading the recorded outcomes, so they do not resolve an earlier try.
var refusalsOutsideLog = []error{
	ErrUnavailable, ErrBucketNotFound, ErrUnauthenticated, ErrPermissionDenied, ErrInvalidArgument,
}

// writeState is what the client knows about a write besides its latest error.
type writeState struct {
	// hasUnansweredTry means that an earlier try of the commit may have taken effect, or still may.
	hasUnansweredTry bool
	// isResolving means that the failed request asked for the outcome of a write.
	isResolving bool
	// ownsUpload and ownsPart mean that the client chose these IDs itself, so only expiry can invalidate them.
	ownsUpload, ownsPart bool
	// isBucketRecreated means that the bucket was deleted and created again after the staging began.
	isBucketRecreated bool
}

// classifyRefusal returns the sentinel that the caller sees when a write in state fails with the sentinel refusal.
// An unknown outcome takes precedence, since ErrUnavailable and ErrAttemptExpired promise that nothing was committed.
func classifyRefusal(refusal error, state writeState) error {
	isRefusal := func(sentinel error) bool { return errors.Is(refusal, sentinel) }
	switch {
	case state.hasUnansweredTry && slices.ContainsFunc(refusalsOutsideLog, isRefusal),
		state.isResolving && isRefusal(ErrUnavailable):
		return ErrOutcomeUnknown
	case state.ownsUpload && isRefusal(ErrUploadNotFound),
		state.ownsPart && isRefusal(ErrInvalidPart),
		state.isBucketRecreated && isRefusal(ErrBucketNotFound):
		return ErrAttemptExpired
	}
	return refusal
}

// ConvertError gives the error of a remote step its sentinel. undecided is the
// sentinel for a failure that leaves the step's effect open: ErrOutcomeUnknown
// if the step can make a change visible, otherwise ErrUnavailable.
func ConvertError(ctx context.Context, err, undecided error) error {
	if (err == nil) || errors.Is(err, ErrUnreadable) {
		return err
	}
	if errors.Is(err, encryption.ErrTagMismatch) {
		return &remoteError{sentinel: ErrChecksumMismatch, message: err.Error()}
	}
	converted := &remoteError{sentinel: undecided, message: err.Error()}
	refusal, isRefused := sentinelsByCode[protocol.GetCode(err)]
	if isRefused {
		isVisibleChange := errors.Is(undecided, ErrOutcomeUnknown)
		state := writeState{hasUnansweredTry: isVisibleChange && routing.MayHaveTakenEffect(err)}
		converted.sentinel = classifyRefusal(refusal, state)
		converted.hasUnansweredTry = state.hasUnansweredTry
	}
	mayBeInterrupted := !isRefused || errors.Is(converted.sentinel, ErrUnavailable)
	if mayBeInterrupted && (ctx.Err() != nil) {
		converted.contextErrors = []error{context.Cause(ctx), ctx.Err()}
	}
	return converted
}

// ConvertInvalid converts the error of a local validation.
func ConvertInvalid(err error) error {
	return ConvertError(context.Background(), err, ErrInvalidArgument)
}

// convertWriteError returns a copy of err with the sentinel of classifyRefusal. It returns other errors than
// those of ConvertError unchanged, even if they wrap one: a source may fail with the error of another object.
func convertWriteError(err error, state writeState) error {
	switch original := err.(type) { //nolint:errorlint // See above.
	case *Error:
		converted := *original
		converted.Err = convertWriteError(original.Err, state)
		return &converted
	case *remoteError:
		converted := *original
		converted.sentinel = classifyRefusal(original.sentinel, state)
		return &converted
	}
	if state.hasUnansweredTry && errors.Is(err, ErrClosed) {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return err
}

// convertUnrecordedChangeError converts the error of a change that has no recorded outcome.
// The refusal of its retry does not show whether an earlier try took effect.
func convertUnrecordedChangeError(err error) error {
	refusal, isRemote := errors.AsType[*remoteError](err)
	if !isRemote || !refusal.hasUnansweredTry {
		return err
	}
	converted := *refusal
	converted.sentinel = ErrOutcomeUnknown
	return &converted
}

// remoteError keeps the message of an internal error but not its type. It is immutable.
type remoteError struct {
	sentinel error
	message  string
	// contextErrors is set if the end of the context interrupted the step.
	contextErrors []error
	// hasUnansweredTry is as in writeState. It is set only for a refusal.
	hasUnansweredTry bool
}

func (e *remoteError) Error() string   { return e.sentinel.Error() + ": " + e.message }
func (e *remoteError) Unwrap() []error { return append([]error{e.sentinel}, e.contextErrors...) }
