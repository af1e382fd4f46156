package gateway

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// invocationIDHeader is sent by the AWS SDKs.
const invocationIDHeader = "Amz-Sdk-Invocation-Id"

// Extension headers.
const (
	writeIDHeader = "X-Cpstore-Write-Id"
	versionHeader = "X-Cpstore-Version"
)

// parseIdentity returns what makes every retry of this call the same write, on any
// gateway. It is zero if the request carries no such value. The store scopes it by bucket and key.
func (c *call) parseIdentity() (objectio.Identity, error) {
	// A client that repeats the headers of a response names no write of its own.
	values, isSet := c.request.Header[writeIDHeader]
	if isSet && !repeatsResponse(c.request.Header) {
		writeID, err := objectio.ParseWriteID(values[0])
		if err != nil {
			return objectio.Identity{}, apierror.InvalidArgument.Errorf(
				"x-cpstore-write-id is %.64q, expected a UUIDv7", values[0],
			)
		}
		return objectio.Identity{WriteID: writeID}, nil
	}
	return c.deriveInvocationIdentity(), nil
}

// deriveInvocationIdentity returns zero unless the request has an invocation ID that no other call shares.
func (c *call) deriveInvocationIdentity() objectio.Identity {
	invocationID := c.request.Header.Get(invocationIDHeader)
	if invocationID != "" && hasUniqueInvocationIDs(c.request.UserAgent()) {
		return c.deriveIdentity(c.authorization.AccessKey, invocationID)
	}
	return objectio.Identity{}
}

// deriveIdentity must give the same key in every release, since a retry may reach an upgraded gateway.
func (c *call) deriveIdentity(elements ...string) objectio.Identity {
	return objectio.Identity{
		IdempotencyKey: "s3\n" + c.operation.name + "\n" + strings.Join(elements, "\n"), IssuedAt: c.getIssueTime(),
	}
}

// getIssueTime returns the signed date, unless that is ahead of the gateway's
// clock or belongs to a presigned URL, which may be used days later.
func (c *call) getIssueTime() time.Time {
	now := c.WallClock()
	if c.authorization.IsPresigned || c.authorization.SignedAt.After(now) {
		return now
	}
	return c.authorization.SignedAt
}

// resolveUnknownWrite resolves a write that failed with an unknown outcome and whose retry would be
// a different write. A write with an identity stays unresolved: an abort would refuse its retries.
// It returns the outcome if the write committed, and otherwise the error to report.
func (c *call) resolveUnknownWrite(key string, identity objectio.Identity, err error) (objectio.Outcome, error) {
	if !errors.Is(err, objectio.ErrOutcomeUnknown) || identity != (objectio.Identity{}) {
		return objectio.Outcome{}, err
	}
	outcome, resolveErr := c.Client.Resolve(c.ctx, c.bucket, key, findWriteID(err))
	switch {
	case resolveErr != nil:
		return outcome, err
	case outcome.Kind == objectio.OutcomeCommitted:
		return outcome, nil
	}
	cause := objectio.ErrUnavailable
	if outcome.Kind == objectio.OutcomePreconditionFailed {
		cause = objectio.ErrPreconditionFailed
	}
	return outcome, c.newOutcomeError(key, outcome, cause)
}

// newOutcomeError reports a write whose recorded outcome is not a commit.
func (c *call) newOutcomeError(key string, outcome objectio.Outcome, cause error) error {
	return &objectio.Error{
		Operation: "commit", Bucket: c.bucket, Key: key,
		WriteID: outcome.WriteID, CurrentVersion: outcome.PreviousVersion, Err: cause,
	}
}

// convertAbsentKey turns a put's failed If-Match on an absent key into NoSuchKey, as in Amazon S3.
func convertAbsentKey(err error, condition objectio.Condition) error {
	clientError, ok := errors.AsType[*objectio.Error](err)
	if ok && errors.Is(err, objectio.ErrPreconditionFailed) && clientError.CurrentVersion == 0 &&
		(condition.IfExists || condition.IfETag != "") {
		return apierror.NoSuchKey.Errorf("If-Match was given, but the key does not exist")
	}
	return err
}

func (w *responseWriter) setVersionHeaders(version uint64, writeID objectio.WriteID) {
	w.setHeader(versionHeader, strconv.FormatUint(version, 10))
	w.setHeader(writeIDHeader, writeID.String())
}
