package s3

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/s3/apierror"
)

// Extension headers.
const (
	writeIDHeader = "X-Cpstore-Write-Id"
	versionHeader = "X-Cpstore-Version"
)

// parseIdentity returns what makes every retry of this call the same write, on any
// gateway. It is zero if the request carries no such value. The store scopes it by bucket and key.
func (c *call) parseIdentity() (client.Identity, error) {
	if values, isSet := c.request.Header[writeIDHeader]; isSet {
		writeID, err := client.ParseWriteID(values[0])
		if err != nil {
			return client.Identity{}, apierror.InvalidArgument.Errorf("x-cpstore-write-id is %.64q, expected a UUIDv7", values[0])
		}
		return client.Identity{WriteID: writeID}, nil
	}
	invocationID := c.request.Header.Get("Amz-Sdk-Invocation-Id")
	if invocationID != "" && hasUniqueInvocationIDs(c.request.UserAgent()) {
		return c.deriveIdentity(c.authorization.AccessKey, invocationID), nil
	}
	return client.Identity{}, nil
}

func (c *call) deriveIdentity(elements ...string) client.Identity {
	return client.Identity{IdempotencyKey: "s3\n" + c.operation.name + "\n" + strings.Join(elements, "\n"), IssuedAt: c.getIssueTime()}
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

// settleWrite resolves a write that failed with an unknown outcome and whose retry would be
// a different write. A write with an identity stays unresolved: an abort would refuse its retries.
// It returns the outcome if the write committed, and otherwise the error to report.
func (c *call) settleWrite(key string, identity client.Identity, err error) (client.Outcome, error) {
	if !errors.Is(err, client.ErrOutcomeUnknown) || identity != (client.Identity{}) {
		return client.Outcome{}, err
	}
	outcome, resolveErr := c.Client.Resolve(c.ctx, c.bucket, key, findWriteID(err))
	switch {
	case resolveErr != nil:
		return outcome, err
	case outcome.Kind == client.OutcomeCommitted:
		return outcome, nil
	}
	cause := client.ErrUnavailable
	if outcome.Kind == client.OutcomePreconditionFailed {
		cause = client.ErrPreconditionFailed
	}
	return outcome, &client.Error{Operation: "resolve", Bucket: c.bucket, Key: key, WriteID: outcome.WriteID, CurrentVersion: outcome.PreviousVersion, Err: cause}
}

// convertAbsentKey turns a put's failed If-Match on an absent key into NoSuchKey, as in Amazon S3.
func convertAbsentKey(err error, condition client.Condition) error {
	clientError, ok := errors.AsType[*client.Error](err)
	if ok && errors.Is(err, client.ErrPreconditionFailed) && clientError.CurrentVersion == 0 && (condition.IfExists || condition.IfETag != "") {
		return apierror.NoSuchKey.Errorf("If-Match was given, but the key does not exist")
	}
	return err
}

// isDerivedIDConflict reports a conflict that comes from changed stored inputs. A conflict
// under an explicit write ID may instead be the caller's reuse of that ID, so it is an error.
func isDerivedIDConflict(err error, identity client.Identity) bool {
	return identity.IdempotencyKey != "" && errors.Is(err, client.ErrWriteIDConflict)
}

// findRecordedWrite returns the result of an earlier try of this write, whose inputs
// may be gone or changed. isRecorded is false if there was none. If the version
// has since been replaced, info holds only Version, WriteID and ModifiedAt.
func (c *call) findRecordedWrite(identity client.Identity, condition client.Condition) (info client.ObjectInfo, isRecorded bool, err error) {
	outcome, err := c.Client.GetOutcome(c.ctx, c.bucket, c.key, identity)
	switch {
	case err != nil:
		return info, false, err
	case outcome.Kind == client.OutcomePreconditionFailed:
		return info, true, convertAbsentKey(&client.Error{Operation: "commit", Bucket: c.bucket, Key: c.key, WriteID: outcome.WriteID,
			CurrentVersion: outcome.PreviousVersion, Err: client.ErrPreconditionFailed}, condition)
	case outcome.Kind != client.OutcomeCommitted:
		return info, false, nil
	}
	if info, err = c.Client.Stat(c.ctx, c.bucket, c.key); err == nil && info.Version == outcome.Version {
		return info, true, nil
	} else if err != nil && !errors.Is(err, client.ErrNotFound) {
		return info, true, err
	}
	return client.ObjectInfo{Version: outcome.Version, WriteID: outcome.WriteID, ModifiedAt: outcome.ModifiedAt}, true, nil
}

func (c *call) setVersionHeaders(version uint64, writeID client.WriteID) {
	c.setHeader(versionHeader, strconv.FormatUint(version, 10))
	c.setHeader(writeIDHeader, writeID.String())
}
