package gateway

import (
	"errors"
	"net/http"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// deriveCompletionIdentities makes every repetition of the request the same write, whichever SDK call it belongs to.
// Callers that may not overwrite the key have an identity of their own, since their refusal is recorded.
// other is that of the other kind of caller. At most one of the two commits, because that closes the upload.
func (c *call) deriveCompletionIdentities(fingerprint string) (own, other objectio.Identity) {
	writer := c.deriveIdentity(c.getUploadID(), fingerprint)
	creator := c.deriveIdentity(c.getUploadID(), fingerprint, "create")
	mayOverwrite := c.grants.authorize(c.bucket, clustermap.Write, clustermap.RequireKey(c.key)) == nil
	if mayOverwrite {
		return writer, creator
	}
	return creator, writer
}

// findFirstCompletion is findFirstResult, but also finds a commit under otherIdentity, which may be zero.
func (c *call) findFirstCompletion(
	write repeatableWrite, otherIdentity objectio.Identity, tryErr error,
) (objectio.ObjectInfo, error) {
	if errors.Is(tryErr, objectio.ErrUploadNotFound) && (otherIdentity != objectio.Identity{}) {
		outcome, err := c.Client.GetOutcome(c.ctx, c.bucket, c.key, otherIdentity)
		if err != nil {
			return objectio.ObjectInfo{}, err
		}
		if outcome.Kind == objectio.OutcomeCommitted {
			write.identity = otherIdentity
		}
	}
	return c.findFirstResult(write, tryErr)
}

// resolveCompletion returns the result of a completion whose try has failed with tryErr.
// otherIdentity is the second result of deriveCompletionIdentities, or zero if the request has a write ID.
func (c *call) resolveCompletion(
	request *completion, write repeatableWrite, otherIdentity objectio.Identity, tryErr error,
) (objectio.ObjectInfo, error) {
	if !write.identity.WriteID.IsZero() || (convertError(tryErr).Code.Status == http.StatusServiceUnavailable) {
		return c.findFirstResult(write, tryErr)
	}
	invocationID := c.request.Header.Get(invocationIDHeader)
	if invocationID != "" {
		shared, err := c.Client.GetOutcome(c.ctx, c.bucket, c.key, write.identity)
		if err != nil {
			return objectio.ObjectInfo{}, err
		}
		if shared.Kind == objectio.OutcomePreconditionFailed {
			// The refusal may be that of another call, so each call is now a write of its own.
			// The invocation ID need not be unique: calls that share it only share a refusal.
			write.identity.IdempotencyKey += "\n" + c.authorization.AccessKey + "\n" + invocationID
			var info objectio.ObjectInfo
			info, tryErr = c.commitUploadWithRetries(request, write)
			if tryErr == nil {
				return info, nil
			}
		}
	}
	info, err := c.findFirstCompletion(write, otherIdentity, tryErr)
	if errors.Is(err, objectio.ErrUploadNotFound) {
		return c.findCurrentCompletion(write, err)
	}
	return info, err
}

// findCurrentCompletion returns the key's current version if an equal request has committed it, and otherwise tryErr.
func (c *call) findCurrentCompletion(write repeatableWrite, tryErr error) (objectio.ObjectInfo, error) {
	// A completion needs no read grant, so the gateway reads as a node.
	outcome, err := c.Client.GetCurrentOutcome(protocol.WithCaller(c.ctx, nil), c.bucket, c.key)
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	recorded, isValid := decodeReceipt(outcome.Receipt)
	if !isValid || (recorded.RequestDigest != write.requestDigest) {
		return objectio.ObjectInfo{}, tryErr
	}
	return newCommittedInfo(outcome, recorded.ETag, recorded.Checksum), nil
}
