package gateway

import (
	"encoding/xml"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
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
	outcome, err := c.deleteKey(c.key, client.DeleteOptions{Identity: identity, Condition: condition})
	if err != nil {
		return err
	}
	c.setVersionHeaders(outcome.Version, outcome.WriteID)
	c.writeHeader(http.StatusNoContent)
	return nil
}

func (c *call) deleteKey(key string, options client.DeleteOptions) (client.Outcome, error) {
	outcome, err := c.Client.Delete(c.ctx, c.bucket, key, options)
	if err != nil {
		return c.settleWrite(key, options.Identity, err)
	}
	return outcome, nil
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []deleteTarget `xml:"Object"`
}

type deleteTarget struct {
	Key         string
	VersionID   string `xml:"VersionId"`
	ETag        *string
	Unsupported []anyElement `xml:",any"`
}

type deleteResult struct {
	XMLName xml.Name `xml:"DeleteResult"`
	namespace
	Deleted []deleteEntry
	Errors  []deleteEntry `xml:"Error"`
}

type deleteEntry struct {
	Key       exactText
	VersionID string `xml:"VersionId,omitempty"`
	Code      string `xml:",omitempty"`
	Message   string `xml:",omitempty"`
}

func (c *call) deleteObjects() error {
	var request deleteRequest
	if err := c.readXML(&request, maxListXMLBytes); err != nil {
		return err
	}
	if len(request.Objects) == 0 || len(request.Objects) > maxDeleteKeys {
		return apierror.MalformedXML.Errorf("the request names %d objects, expected 1 to %d", len(request.Objects), maxDeleteKeys)
	}
	identity, err := c.parseIdentity()
	if err != nil {
		return err
	}
	failures, err := c.deleteTargets(request.Objects, identity)
	if err != nil {
		return err
	}
	var result deleteResult
	for index, target := range request.Objects {
		entry := deleteEntry{Key: exactText(target.Key), VersionID: target.VersionID}
		if failure := failures[index]; failure != nil {
			entry.Code, entry.Message = failure.Code.Name, failure.Message
			result.Errors = append(result.Errors, entry)
		} else if !request.Quiet {
			result.Deleted = append(result.Deleted, entry)
		}
	}
	return c.writeXML(result)
}

// deleteTargets returns the refusal of each target, or nil if it was deleted. A failure that does not concern
// one target fails the whole call: SDKs retry only that, and many programs ignore per-key errors.
func (c *call) deleteTargets(targets []deleteTarget, identity client.Identity) ([]*apierror.Error, error) {
	// A failure starts no further delete, but cancels none: an unsettled delete could commit after the call's retry.
	group, groupCtx := errgroup.WithContext(c.ctx)
	group.SetLimit(deleteConcurrency)
	failures := make([]*apierror.Error, len(targets))
	for index, target := range targets {
		group.Go(func() error {
			if groupCtx.Err() != nil {
				return groupCtx.Err()
			}
			err := c.deleteTarget(target, identity)
			if err == nil {
				return nil
			}
			failures[index] = convertError(err)
			if slices.Contains(perKeyErrorCodes, failures[index].Code) {
				return nil
			}
			return err
		})
	}
	return failures, group.Wait()
}

func (c *call) deleteTarget(target deleteTarget, identity client.Identity) (err error) {
	if len(target.Unsupported) > 0 {
		return apierror.NotImplemented.Errorf("the element %.64q is not supported", target.Unsupported[0].XMLName.Local)
	}
	if target.VersionID != "" {
		if err := validateVersionID(target.VersionID); err != nil {
			return err
		}
	}
	options := client.DeleteOptions{Identity: identity}
	if target.ETag != nil {
		if options.IfETag, options.IfExists, err = parseWriteETag(*target.ETag); err != nil {
			return err
		}
	}
	if err := c.checkRevocation(); err != nil {
		return err
	}
	if err := c.authorize(c.bucket, clustermap.Write, clustermap.RequireKey(target.Key)); err != nil {
		return err
	}
	_, err = c.deleteKey(target.Key, options)
	return err
}
