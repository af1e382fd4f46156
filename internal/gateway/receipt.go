package gateway

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

const receiptFormatVersion = 1

// receipt is stored with the outcome of a write. The shard recognizes a retry by its content, but the
// content of a copy or a completion comes from stored inputs, which may change between two tries.
// The receipt identifies the request instead, and holds the response fields that the outcome lacks.
type receipt struct {
	FormatVersion int               `json:"version"`
	RequestDigest string            `json:"request"`
	ETag          string            `json:"etag"`
	Checksum      map[string]string `json:"checksum,omitempty"`
	// SourceVersionID is a copy's x-amz-copy-source-version-id. Gateways before v0.4.0 omit it.
	SourceVersionID string `json:"source,omitempty"`
	// These are set in the receipt of an abort.
	RefusalCode   string `json:"code,omitempty"`
	RefusalStatus int    `json:"status,omitempty"`
}

func (r receipt) encode() string {
	r.FormatVersion = receiptFormatVersion
	// Encoding cannot fail for these field types.
	encoded, _ := json.Marshal(r)
	return string(encoded)
}

// encodeReceipt adds the ETag and the checksum to proposed. It returns "" if proposed.RequestDigest is empty.
func encodeReceipt(proposed receipt, etag string, systemMetadata map[string]string) string {
	if proposed.RequestDigest == "" {
		return ""
	}
	checksumMetadata := findChecksum(systemMetadata).toMetadata()
	if checksumMetadata != nil {
		checksumMetadata[checksumTypeKey] = getChecksumType(systemMetadata)
	}
	proposed.ETag = etag
	proposed.Checksum = checksumMetadata
	return proposed.encode()
}

func decodeReceipt(text string) (recorded receipt, isValid bool) {
	err := json.Unmarshal([]byte(text), &recorded)
	return recorded, (err == nil) && (recorded.FormatVersion == receiptFormatVersion)
}

func (w *responseWriter) setSourceVersionID(recorded receipt) {
	if recorded.SourceVersionID != "" {
		w.setHeader(sourceVersionIDHeader, recorded.SourceVersionID)
	}
}

// computeRequestDigest digests the operation's name and the parameters that every retry repeats.
func (r *s3Request) computeRequestDigest(parameters ...string) string {
	digest := sha256.Sum256([]byte(r.operation.name + "\n" + strings.Join(parameters, "\n")))
	return fmt.Sprintf("%.16x", digest)
}

// repeatableWrite is a copy or a completion.
type repeatableWrite struct {
	identity      objectio.Identity
	condition     objectio.Condition
	requestDigest string
	// mustFence makes a refusal abort the identity first. A 4xx status says that the write did not happen,
	// but an earlier try, which saw other inputs, may still be in transit.
	mustFence bool
	// isPossibleETag reports whether the request can produce an object with the given ETag.
	isPossibleETag func(string) bool
}

// findFirstResult is called when a try of write has failed with tryErr. It returns the result of an earlier
// try, or tryErr if there was none. Of the object's attributes, only the ETag and the checksum are set.
func (c *call) findFirstResult(write repeatableWrite, tryErr error) (objectio.ObjectInfo, error) {
	code := convertError(tryErr).Code
	// The client retries after ServiceUnavailable, and a revoked key may read nothing.
	isRevoked := c.grants.checkRevocation() != nil
	if (write.identity == objectio.Identity{}) || (code == apierror.ServiceUnavailable) || isRevoked {
		return objectio.ObjectInfo{}, tryErr
	}
	outcome, err := c.fetchFirstOutcome(write, code)
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	recorded, isValid := decodeReceipt(outcome.Receipt)
	if outcome.Receipt != "" {
		if !isValid {
			return objectio.ObjectInfo{}, fmt.Errorf("the receipt of write ID %s is not in format version %d",
				outcome.WriteID, receiptFormatVersion)
		}
		if recorded.RequestDigest != write.requestDigest {
			return objectio.ObjectInfo{}, tryErr
		}
	}
	// A native writer chooses its own receipt, so the status is checked.
	isRefusal := (outcome.Kind == objectio.OutcomeAborted) &&
		((recorded.RefusalStatus/100 == 4) || (recorded.RefusalStatus == apierror.WriteOutcomeUnknown.Status))
	hasOtherRefusal := isRefusal && (recorded.RefusalCode != code.Name)
	switch {
	case (outcome.Kind == objectio.OutcomePreconditionFailed) && (code != apierror.AccessDenied):
		err := c.newOutcomeError(c.key, outcome, objectio.ErrPreconditionFailed)
		return objectio.ObjectInfo{}, convertAbsentKey(err, write.condition)
	case hasOtherRefusal && (code != apierror.AccessDenied):
		firstCode := apierror.Code{Name: recorded.RefusalCode, Status: recorded.RefusalStatus}
		return objectio.ObjectInfo{}, firstCode.Errorf("an earlier try of this request was refused with this code")
	case outcome.Kind != objectio.OutcomeCommitted:
		return objectio.ObjectInfo{}, tryErr
	case outcome.Receipt == "":
		return c.findResultWithoutReceipt(write, outcome, tryErr)
	}
	c.response.setSourceVersionID(recorded)
	return newCommittedInfo(outcome, recorded.ETag, recorded.Checksum), nil
}

// fetchFirstOutcome records code as the write's result if it is a refusal that must be fenced, and is the first one.
func (c *call) fetchFirstOutcome(write repeatableWrite, code apierror.Code) (objectio.Outcome, error) {
	if code == apierror.WriteOutcomeUnknown {
		// A long copy has sent status 200 already, and SDKs retry any error that follows it.
		write.identity.IssuedAt = c.WallClock()
	} else if !write.mustFence || (code.Status >= http.StatusInternalServerError) {
		return c.Client.GetOutcome(c.ctx, c.bucket, c.key, write.identity)
	}
	refusal := receipt{RequestDigest: write.requestDigest, RefusalCode: code.Name, RefusalStatus: code.Status}
	return c.Client.ResolveWithReceipt(c.ctx, c.bucket, c.key, write.identity, refusal.encode())
}

// findResultWithoutReceipt handles a commit from before the upgrade to v0.2.0,
// and a write ID that the caller has used for a delete or a native put.
func (c *call) findResultWithoutReceipt(
	write repeatableWrite, outcome objectio.Outcome, tryErr error,
) (objectio.ObjectInfo, error) {
	current, err := c.Client.Stat(c.ctx, c.bucket, c.key)
	switch {
	case err != nil && !errors.Is(err, objectio.ErrNotFound):
		return objectio.ObjectInfo{}, err
	case current.Version == outcome.Version && write.isPossibleETag(current.ETag):
		return current, nil
	case current.Version == outcome.Version:
		return objectio.ObjectInfo{}, tryErr
	case write.identity.IdempotencyKey != "":
		// A derived write ID belongs to one request.
		return newCommittedInfo(outcome, "", nil), nil
	}
	return objectio.ObjectInfo{}, fmt.Errorf("write ID %s committed version %d, possibly for another request",
		outcome.WriteID, outcome.Version)
}

func newCommittedInfo(outcome objectio.Outcome, etag string, systemMetadata map[string]string) objectio.ObjectInfo {
	return objectio.ObjectInfo{
		Version:        outcome.Version,
		VersionID:      outcome.VersionID,
		WriteID:        outcome.WriteID,
		ModifiedAt:     outcome.ModifiedAt,
		ETag:           etag,
		SystemMetadata: systemMetadata,
	}
}
