package gateway

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// deleteConcurrency bounds the deletes that one DeleteObjects call has in flight.
const deleteConcurrency = 64

// perKeyErrorCodes are the final refusals of one key of DeleteObjects.
var perKeyErrorCodes = []apierror.Code{
	apierror.PreconditionFailed, apierror.InvalidArgument, apierror.InvalidRequest,
	apierror.IdempotencyParameterMismatch, apierror.AccessDenied, apierror.NotImplemented,
}

func (c *call) deleteObject() error {
	identity, err := c.parseIdentity()
	if err != nil {
		return err
	}
	condition, err := c.parseWriteCondition()
	if err != nil {
		return err
	}
	attributes, err := parseAttributeCondition(c.request.Header)
	if err != nil {
		return err
	}
	c.limitDeletes(identity)
	outcome, err := c.deleteKey(deletion{
		DeleteOptions: objectio.DeleteOptions{Identity: identity, Condition: condition},
		key:           c.key,
		versionID:     c.versionID,
		attributes:    attributes,
	})
	if err != nil {
		return err
	}
	if outcome.Kind == objectio.OutcomeCommitted {
		c.response.setVersionHeaders(outcome.Version, outcome.WriteID)
	}
	if outcome.IsDeleteMarker {
		c.response.setHeader(deleteMarkerHeader, "true")
	}
	if outcome.IsDeleteMarker || (c.versionID != 0) {
		c.response.setHeader(versionIDHeader, cmp.Or(c.versionID, outcome.VersionID).String())
	}
	c.response.writeStatus(http.StatusNoContent)
	return nil
}

// deletion is a DeleteObject request, or one entry of DeleteObjects. It is permanent unless versionID is 0.
type deletion struct {
	objectio.DeleteOptions
	key        string
	versionID  objectio.VersionID
	attributes attributeCondition
}

func (c *call) deleteKey(request deletion) (outcome objectio.Outcome, err error) {
	if request.versionID == 0 {
		err = c.checkMoveSource(request.key)
		if err != nil {
			return outcome, err
		}
	}
	switch {
	case (request.attributes != attributeCondition{}) && !hasFixedContent(request.versionID):
		err = apierror.NotImplemented.Errorf("a condition on size or modification time needs a numeric version ID")
	case request.versionID != 0:
		outcome, err = c.deleteVersion(request)
	default:
		outcome, err = c.Client.Delete(c.ctx, c.bucket, request.key, request.DeleteOptions)
	}
	if err != nil {
		return c.resolveUnknownWrite(request.key, request.Identity, err)
	}
	return outcome, nil
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []deleteTarget `xml:"Object"`
}

type deleteTarget struct {
	Key       string
	VersionID nonEmptyText `xml:"VersionId"`
	ETag      *string
	attributeCondition
	// Unsupported fails only this target.
	Unsupported []anyElement `xml:",any"`
}

type deleteResult struct {
	XMLName xml.Name `xml:"DeleteResult"`
	namespace
	Deleted []deleteEntry
	Errors  []deleteEntry `xml:"Error"`
}

type deleteEntry struct {
	Key                   exactText
	VersionID             string             `xml:"VersionId,omitempty"`
	DeleteMarker          bool               `xml:",omitempty"`
	DeleteMarkerVersionID objectio.VersionID `xml:"DeleteMarkerVersionId,omitempty"`
	Code                  string             `xml:",omitempty"`
	Message               string             `xml:",omitempty"`
}

func (c *call) deleteObjects() error {
	var request deleteRequest
	err := c.readXML(&request, maxListXMLBytes)
	if err != nil {
		return err
	}
	if len(request.Objects) == 0 || len(request.Objects) > maxDeleteKeys {
		return apierror.MalformedXML.Errorf(
			"the request names %d objects, expected 1 to %d", len(request.Objects), maxDeleteKeys,
		)
	}
	identity, err := c.parseIdentity()
	if err != nil {
		return err
	}
	c.limitDeletes(identity)
	entries, err := c.deleteTargets(request.Objects, identity)
	if err != nil {
		return err
	}
	var result deleteResult
	for _, entry := range entries {
		if entry.Code != "" {
			result.Errors = append(result.Errors, entry)
		} else if !request.Quiet {
			result.Deleted = append(result.Deleted, entry)
		}
	}
	return c.response.writeXML(result)
}

// deleteTargets returns the result of each target, with a Code if it was refused. A failure that does not concern
// one target fails the whole call: SDKs retry only that, and many programs ignore per-key errors.
func (c *call) deleteTargets(targets []deleteTarget, identity objectio.Identity) ([]deleteEntry, error) {
	entries := make([]deleteEntry, len(targets))
	isDeferred := make([]bool, len(targets))
	findNewestIDs := c.prepareNewestIDs(targets)
	err := runDeletes(c.ctx, len(targets), func(index int) error {
		target := targets[index]
		findNewestID := findNewestIDs[target.Key]
		if findNewestID != nil {
			newestID, err := findNewestID()
			versionID, _ := parseVersionID(string(target.VersionID))
			isDeferred[index] = (newestID != 0) && (versionID == newestID)
			if isDeferred[index] || (err != nil) {
				return err
			}
		}
		return c.recordDelete(&entries[index], target, identity)
	})
	if err != nil {
		return nil, err
	}
	// The delete of a key's newest entry makes the next version current, so the other targets must be gone by then.
	refusalsByKey := indexVersionRefusals(entries)
	return entries, runDeletes(c.ctx, len(targets), func(index int) error {
		if !isDeferred[index] {
			return nil
		}
		target := targets[index]
		refusal, isRefused := refusalsByKey[target.Key]
		if !isRefused {
			return c.recordDelete(&entries[index], target, identity)
		}
		entries[index] = deleteEntry{
			Key: refusal.Key, VersionID: string(target.VersionID), Code: refusal.Code,
			Message: fmt.Sprintf("the key's newest entry is kept, because the delete of version %.64q was refused",
				refusal.VersionID),
		}
		return nil
	})
}

// indexVersionRefusals returns, by key, an entry whose permanent delete was refused.
func indexVersionRefusals(entries []deleteEntry) map[string]deleteEntry {
	refusalsByKey := map[string]deleteEntry{}
	for _, entry := range entries {
		if (entry.Code != "") && (entry.VersionID != "") {
			refusalsByKey[string(entry.Key)] = entry
		}
	}
	return refusalsByKey
}

// prepareNewestIDs returns a memoized findNewestID for each key of which targets name several versions.
func (c *call) prepareNewestIDs(targets []deleteTarget) map[string]func() (objectio.VersionID, error) {
	versionCounts := map[string]int{}
	lookups := map[string]func() (objectio.VersionID, error){}
	for _, target := range targets {
		if target.VersionID == "" {
			continue
		}
		versionCounts[target.Key]++
		if versionCounts[target.Key] == 2 {
			lookUp := func() (objectio.VersionID, error) { return c.findNewestID(target.Key) }
			lookups[target.Key] = async.OnceValues(lookUp)
		}
	}
	return lookups
}

// findNewestID returns 0 for a key without entries, and for one whose deletes will be refused.
func (c *call) findNewestID(key string) (objectio.VersionID, error) {
	if c.grants.authorize(c.bucket, clustermap.Write, clustermap.RequireKey(key)) != nil {
		return 0, nil
	}
	// A delete needs no read grant, so the gateway lists as a node. The client learns nothing from the result.
	for entry, err := range c.Client.ListKeyVersions(protocol.WithCaller(c.ctx, nil), c.bucket, key, 1) {
		if errors.Is(err, objectio.ErrInvalidArgument) {
			break
		}
		return entry.VersionID, err
	}
	return 0, nil
}

// runDeletes calls deleteAt for each index below count, concurrently.
// A failure starts no further call, but cancels none: an unresolved delete could commit after the request's retry.
func runDeletes(ctx context.Context, count int, deleteAt func(index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(deleteConcurrency)
	for index := range count {
		group.Go(func() error {
			if groupCtx.Err() != nil {
				return groupCtx.Err()
			}
			return deleteAt(index)
		})
	}
	return group.Wait()
}

// recordDelete deletes target, and stores the result in entry. It returns a failure that does not concern only target.
func (c *call) recordDelete(entry *deleteEntry, target deleteTarget, identity objectio.Identity) error {
	*entry = deleteEntry{Key: exactText(target.Key), VersionID: string(target.VersionID)}
	outcome, err := c.deleteTarget(target, identity)
	if outcome.IsDeleteMarker {
		entry.DeleteMarker = true
		entry.DeleteMarkerVersionID = outcome.VersionID
	}
	if err == nil {
		return nil
	}
	failure := convertError(err)
	entry.Code = failure.Code.Name
	entry.Message = failure.Message
	if slices.Contains(perKeyErrorCodes, failure.Code) {
		return nil
	}
	return err
}

func (c *call) deleteTarget(target deleteTarget, identity objectio.Identity) (objectio.Outcome, error) {
	if len(target.Unsupported) > 0 {
		return objectio.Outcome{}, newUnsupportedElementError(target.Unsupported[0].XMLName.Local)
	}
	versionID, versionErr := parseVersionID(string(target.VersionID))
	if (versionID != 0) && (identity.IdempotencyKey != "") {
		// One request may name several versions of a key, and each is a separate write.
		identity.IdempotencyKey += "\n" + versionID.String()
	}
	options := objectio.DeleteOptions{Identity: identity}
	var etagErr error
	if target.ETag != nil {
		options.IfETag, options.IfExists, etagErr = parseWriteETag(*target.ETag)
	}
	err := cmp.Or(versionErr, etagErr, c.grants.checkRevocation(),
		c.grants.authorize(c.bucket, clustermap.Write, clustermap.RequireKey(target.Key)))
	if err != nil {
		c.reportRefusal(c.bucket, target.Key, err)
		return objectio.Outcome{}, err
	}
	return c.deleteKey(deletion{options, target.Key, versionID, target.attributeCondition})
}

// checkMoveSource refuses a delete by a tool whose latest GET of key may have been cut to the size of an earlier
// version. "mc mv" deletes right after its GET, while "mc rm" first sends a HEAD or a listing.
func (c *call) checkMoveSource(key string) error {
	reader := c.identifyReader()
	if !reader.tool.cutsWholeGets {
		return nil
	}
	guard := reader.newLookupGuard(0, protocol.ReadStep_READ_STEP_CHECK_SIZE, nil)
	_, err := c.Client.StatGuarded(c.ctx, c.bucket, key, objectio.StatOptions{}, guard)
	if errors.Is(err, objectio.ErrNotFound) {
		return nil
	}
	return err
}
