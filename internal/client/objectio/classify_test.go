package objectio

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClassifyRefusal(t *testing.T) {
	unanswered := writeState{hasUnansweredTry: true, ownsUpload: true, isBucketRecreated: true}
	for _, test := range []struct {
		refusal  error
		state    writeState
		expected error
	}{
		{ErrUnavailable, writeState{}, ErrUnavailable},
		{ErrUnavailable, unanswered, ErrOutcomeUnknown},
		{ErrOverloaded, unanswered, ErrOutcomeUnknown},
		{ErrPermissionDenied, unanswered, ErrOutcomeUnknown},
		{ErrBucketNotFound, unanswered, ErrOutcomeUnknown},
		{ErrPreconditionFailed, unanswered, ErrPreconditionFailed},
		{ErrUploadNotFound, unanswered, ErrAttemptExpired},
		{ErrUnavailable, writeState{isResolving: true}, ErrOutcomeUnknown},
		{ErrPermissionDenied, writeState{isResolving: true}, ErrPermissionDenied},
		{ErrInvalidPart, writeState{ownsPart: true}, ErrAttemptExpired},
		{ErrUploadNotFound, writeState{ownsPart: true}, ErrUploadNotFound},
		{ErrBucketNotFound, writeState{isBucketRecreated: true}, ErrAttemptExpired},
	} {
		require.Same(t, test.expected, classifyRefusal(test.refusal, test.state), "%v in %+v", test.refusal, test.state)
	}
}

func TestConvertWriteErrorModifiesNeitherItsArgumentNorSourceErrors(t *testing.T) {
	state := writeState{ownsPart: true}
	original := &Error{Err: &remoteError{sentinel: ErrInvalidPart}}
	require.ErrorIs(t, convertWriteError(original, state), ErrAttemptExpired)
	require.ErrorIs(t, original, ErrInvalidPart)
	require.ErrorIs(t, convertWriteError(fmt.Errorf("read the source: %w", original), state), ErrInvalidPart)
}
