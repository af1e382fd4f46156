package gateway

import (
	"encoding/xml"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// deleteConcurrency bounds the deletes that one DeleteObjects call has in flight.
const deleteConcurrency = 64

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
	// A failure of the bucket or the cluster fails the whole call, which SDKs retry; many ignore per-key errors.
	group, ctx := errgroup.WithContext(c.ctx)
	group.SetLimit(deleteConcurrency)
	batch := *c
	batch.ctx = ctx
	failures := make([]*apierror.Error, len(request.Objects))
	for index, target := range request.Objects {
		group.Go(func() error {
			err := batch.deleteTarget(target, identity)
			if err == nil {
				return nil
			}
			switch failures[index] = convertError(err); failures[index].Code {
			case apierror.NoSuchBucket, apierror.ServiceUnavailable, apierror.InternalError:
				return err
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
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
	_, err = c.deleteKey(target.Key, options)
	return err
}
