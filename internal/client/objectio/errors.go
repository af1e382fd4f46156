package objectio

import (
	"errors"
	"fmt"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

// Errors for errors.Is, classified by the caller's next action.
var (
	// ErrUnavailable means that the call definitely committed nothing, and may be repeated.
	// For a call on many keys, such as Publish or DeletePrefix, that holds for the key on which it failed.
	ErrUnavailable = errors.New("unavailable")
	// ErrOverloaded is an ErrUnavailable for a call that staged no fragment, because the program's concurrency has
	// kept growing on a saturated or stalled cluster. A constant number of concurrent callers does not cause it.
	ErrOverloaded = fmt.Errorf("%w: overloaded", ErrUnavailable)
	// ErrOutcomeUnknown means that the write may be committed. Resolve decides Error.WriteID.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrWriteIDExpired means that the write ID is too old for its outcome to be known.
	ErrWriteIDExpired = errors.New("write ID expired")
	// ErrWriteIDConflict means that the write ID was used with other bytes or another condition.
	ErrWriteIDConflict = errors.New("write ID conflict")
	// ErrWriteAborted means that Resolve has aborted the write ID.
	ErrWriteAborted = errors.New("write aborted")
	// ErrAttemptExpired means that the staged bytes can no longer be committed.
	// They may be staged again under the same write ID.
	ErrAttemptExpired = errors.New("staged data expired")
	// ErrPreconditionFailed means that a condition did not hold. For a write ID this is final.
	ErrPreconditionFailed = errors.New("precondition failed")

	ErrNotFound         = errors.New("object not found")
	ErrBucketNotFound   = errors.New("bucket not found")
	ErrBucketExists     = errors.New("bucket exists")
	ErrBucketNotEmpty   = errors.New("bucket not empty")
	ErrUploadNotFound   = errors.New("upload not found")
	ErrInvalidPart      = errors.New("invalid part")
	ErrInvalidArgument  = errors.New("invalid argument")
	ErrInvalidRange     = errors.New("invalid range")
	ErrUnauthenticated  = errors.New("authentication failed")
	ErrPermissionDenied = errors.New("permission denied")
	ErrClosed           = errors.New("client or reader is closed")

	// ErrReadLeaseExpired means that the version was reclaimed while the reader could not renew its lease.
	ErrReadLeaseExpired = errors.New("read lease expired")
	// ErrUnreadable means that more than m fragments of a stripe are unreachable or corrupt.
	ErrUnreadable = stripeio.ErrUnreadable
	// ErrChecksumMismatch means that verified blocks did not add up to the object's checksum.
	ErrChecksumMismatch = errors.New("object checksum mismatch")

	// ErrSourceSize means that the source's length differs from the declared size.
	ErrSourceSize = errors.New("source length differs from the declared size")
	// ErrFileChanged means that a file was modified while it was read, or a directory while it was published.
	ErrFileChanged = errors.New("file changed while it was read")
	// ErrInvalidManifest means that a manifest is malformed or has an unknown format version.
	ErrInvalidManifest = errors.New("invalid manifest")
	// ErrVersionChanged means that a file of a run no longer has the content that the manifest describes.
	ErrVersionChanged = errors.New("object differs from the manifest")
)

var sentinelsByCode = map[protocol.Code]error{
	protocol.Code_NOT_LEADER:          ErrUnavailable,
	protocol.Code_UNAVAILABLE:         ErrUnavailable,
	protocol.Code_OVERLOADED:          ErrUnavailable,
	protocol.Code_DISK_FULL:           ErrUnavailable,
	protocol.Code_STALE_MAP:           ErrUnavailable,
	protocol.Code_WRITE_ID_EXPIRED:    ErrWriteIDExpired,
	protocol.Code_INVALID_ARGUMENT:    ErrInvalidArgument,
	protocol.Code_UNAUTHENTICATED:     ErrUnauthenticated,
	protocol.Code_PERMISSION_DENIED:   ErrPermissionDenied,
	protocol.Code_NOT_FOUND:           ErrNotFound,
	protocol.Code_BUCKET_NOT_FOUND:    ErrBucketNotFound,
	protocol.Code_BUCKET_EXISTS:       ErrBucketExists,
	protocol.Code_BUCKET_NOT_EMPTY:    ErrBucketNotEmpty,
	protocol.Code_PRECONDITION_FAILED: ErrPreconditionFailed,
	protocol.Code_WRITE_ID_CONFLICT:   ErrWriteIDConflict,
	protocol.Code_ATTEMPT_EXPIRED:     ErrAttemptExpired,
	protocol.Code_UPLOAD_NOT_FOUND:    ErrUploadNotFound,
	protocol.Code_INVALID_PART:        ErrInvalidPart,
	protocol.Code_INVALID_RANGE:       ErrInvalidRange,
	protocol.Code_READ_LEASE_EXPIRED:  ErrReadLeaseExpired,
}

// Error is the type of the errors that Client and Reader return, except io.EOF.
type Error struct {
	Operation, Bucket, Key string
	// WriteID is set once a write has reached its commit step.
	WriteID WriteID
	// CurrentVersion accompanies ErrPreconditionFailed. It is 0 if the key was absent.
	CurrentVersion uint64
	// Size is the object's size. It accompanies ErrInvalidRange.
	Size int64
	Err  error
}

func (e *Error) Error() string {
	var message strings.Builder
	message.WriteString(e.Operation)
	switch {
	case e.Key != "":
		fmt.Fprintf(&message, " %.1100q", e.Bucket+"/"+e.Key)
	case e.Bucket != "":
		fmt.Fprintf(&message, " %.80q", e.Bucket)
	}
	if !e.WriteID.IsZero() {
		fmt.Fprintf(&message, " (write ID %s)", e.WriteID)
	}
	fmt.Fprintf(&message, ": %v", e.Err)
	return message.String()
}

func (e *Error) Unwrap() error { return e.Err }

// WrapError names the operation and the object in err, unless err is nil or does so already.
func WrapError(operation, bucket, key string, err error) error {
	_, isWrapped := err.(*Error) //nolint:errorlint // A source's error may wrap the Error of another object.
	if isWrapped || err == nil {
		return err
	}
	return &Error{Operation: operation, Bucket: bucket, Key: key, Err: err}
}
