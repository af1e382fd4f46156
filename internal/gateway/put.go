package gateway

import (
	"net/http"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

func (c *call) putObject() error {
	options, err := c.parsePutOptions()
	if err != nil {
		return err
	}
	declared, err := c.parseChecksum()
	if err != nil {
		return err
	}
	err = c.requireBodyFraming()
	if err != nil {
		return err
	}
	body, err := c.openBody(declared, sizeLimit{objectio.MaxObjectBytes, apierror.EntityTooLarge})
	if err != nil {
		return err
	}
	defer body.close()
	var requestDigest string
	if !options.WriteID.IsZero() {
		// The receipt keeps a copy or a completion that reuses this write ID from passing for a retry.
		requestDigest = c.computeRequestDigest()
	}
	info, _, err := c.storeObject(body, options, receipt{RequestDigest: requestDigest})
	if err != nil {
		return err
	}
	c.response.setHeader("ETag", quoteETag(info.ETag))
	c.response.setChecksumHeaders(findChecksum(info.SystemMetadata), fullObjectType)
	c.setCommitHeaders(&info)
	c.response.writeStatus(http.StatusOK)
	return nil
}

func (c *call) parsePutOptions() (options objectio.PutOptions, err error) {
	options.Identity, err = c.parseIdentity()
	if err != nil {
		return options, err
	}
	options.Condition, err = c.parseWriteCondition()
	if err != nil {
		return options, err
	}
	attributes, err := c.parseAttributes()
	options.UserMetadata = attributes.UserMetadata
	options.SystemMetadata = attributes.SystemMetadata
	options.Tags = attributes.Tags
	return options, err
}

// storeObject stages body, verifies it, and only then commits it, with a receipt unless proposed is the zero value.
// recordedReceipt is that of the try that committed.
func (c *call) storeObject(
	body *content, options objectio.PutOptions, proposed receipt,
) (info objectio.ObjectInfo, recordedReceipt string, err error) {
	options.Size = body.getStageSize()
	var staged *objectio.StagedObject
	issuedAt, err := c.renewIdentityDuring(options.Identity, func() (err error) {
		staged, err = c.Client.Stage(c.ctx, c.bucket, c.key, body, options)
		return err
	})
	if err != nil {
		return objectio.ObjectInfo{}, "", convertAbsentKey(err, options.Condition)
	}
	verified, err := body.verify()
	if err != nil {
		return objectio.ObjectInfo{}, "", err
	}
	verified.Receipt = encodeReceipt(proposed, verified.ETag, verified.SystemMetadata)
	writerID := c.identifyReader().computeWriterID()
	request := objectio.CommitRequest{CommitOptions: verified, ReaderID: writerID, IssuedAt: issuedAt}
	result, err := c.Client.CommitStaged(c.newCommitContext(), staged, request)
	if err == nil {
		// A retry reports its own checksum, also if the stored one is unreadable.
		result.SystemMetadata = verified.SystemMetadata
		return result.ObjectInfo, result.Receipt, nil
	}
	outcome, err := c.resolveUnknownWrite(c.key, options.Identity, err)
	info = newCommittedInfo(outcome, verified.ETag, verified.SystemMetadata)
	return info, outcome.Receipt, convertAbsentKey(err, options.Condition)
}
