package gateway

import (
	"cmp"
	"encoding/xml"
	"maps"
	"net/http"
	"strconv"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
)

func (r *s3Request) getUploadID() string { return r.query.Get("uploadId") }

func (c *call) createUpload() error {
	attributes, err := c.parseAttributes()
	if err != nil {
		return err
	}
	declared, err := c.parseChecksum()
	if err != nil {
		return err
	}
	checksumType, err := selectChecksumType(declared, strings.ToUpper(c.request.Header.Get("X-Amz-Checksum-Type")))
	if err != nil {
		return err
	}
	if declared.algorithm != nil {
		attributes.SystemMetadata[checksumAlgorithmKey] = declared.algorithm.Name
		attributes.SystemMetadata[checksumTypeKey] = checksumType
		c.response.setHeader(checksumAlgorithmKey, declared.algorithm.Name)
		c.response.setHeader(checksumTypeKey, checksumType)
	}
	if c.startsWholeCopy() {
		attributes.SystemMetadata[wholeCopyKey] = "1"
	}
	upload, err := c.Client.CreateUpload(c.ctx, c.bucket, c.key, attributes)
	if err != nil {
		return err
	}
	return c.response.writeXML(struct {
		XMLName xml.Name `xml:"InitiateMultipartUploadResult"`
		namespace
		Bucket   string
		Key      exactText
		UploadID string `xml:"UploadId"`
	}{Bucket: c.bucket, Key: exactText(c.key), UploadID: upload.UploadID})
}

// selectChecksumType returns how the parts' checksums will be combined. requestedType may be empty.
func selectChecksumType(declared checksum, requestedType string) (string, error) {
	algorithm := declared.algorithm
	switch {
	case declared.value != "":
		return "", apierror.InvalidRequest.Errorf("the object's checksum belongs in CompleteMultipartUpload")
	case algorithm == nil && requestedType == "":
		return "", nil
	case algorithm == nil:
		return "", apierror.InvalidRequest.Errorf("x-amz-checksum-type needs x-amz-checksum-algorithm")
	case algorithm == digest.CRC64NVME && requestedType == "", algorithm.IsCRC() && requestedType == fullObjectType:
		return fullObjectType, nil
	case algorithm != digest.CRC64NVME && (requestedType == "" || requestedType == compositeType):
		return compositeType, nil
	}
	return "", apierror.InvalidRequest.Errorf(
		"x-amz-checksum-type %.32q cannot be used with %s", requestedType, declared.algorithm.Name,
	)
}

func (r *s3Request) parsePartNumber() (int, error) {
	text := r.query.Get("partNumber")
	partNumber, err := strconv.Atoi(text)
	if err != nil || partNumber < 1 || partNumber > objectio.MaxPartCount {
		return 0, apierror.InvalidArgument.Errorf("partNumber is %.32q, expected 1 to %d", text, objectio.MaxPartCount)
	}
	return partNumber, nil
}

// preparedPart is a part whose upload is open.
type preparedPart struct {
	number int
	// declared has the upload's algorithm, if that has one.
	declared checksum
	// isWholeCopy is set if the upload has wholeCopyKey.
	isWholeCopy bool
}

func (c *call) preparePart() (preparedPart, error) {
	partNumber, numberErr := c.parsePartNumber()
	declared, checksumErr := c.parseChecksum()
	err := cmp.Or(numberErr, checksumErr)
	if err != nil {
		return preparedPart{}, err
	}
	upload, err := c.Client.GetUpload(c.ctx, c.bucket, c.key, c.getUploadID())
	if err != nil {
		return preparedPart{}, err
	}
	algorithm := digest.FindAlgorithm(upload.SystemMetadata[checksumAlgorithmKey])
	if algorithm != nil {
		if declared.algorithm != nil && declared.algorithm != algorithm {
			return preparedPart{}, apierror.InvalidRequest.Errorf(
				"the part's checksum algorithm is %s, but the upload's is %s", declared.algorithm.Name, algorithm.Name,
			)
		}
		declared.algorithm = algorithm
	}
	isWholeCopy := upload.SystemMetadata[wholeCopyKey] != ""
	return preparedPart{number: partNumber, declared: declared, isWholeCopy: isWholeCopy}, nil
}

func (c *call) uploadPart() error {
	err := c.requireBodyFraming()
	if err != nil {
		return err
	}
	prepared, err := c.preparePart()
	if err != nil {
		return err
	}
	body, err := c.openBody(prepared.declared, sizeLimit{maxPartBytes, apierror.EntityTooLarge})
	if err != nil {
		return err
	}
	defer body.close()
	part, err := c.storePart(prepared.number, body, map[string]string{})
	if err != nil {
		return err
	}
	c.response.setHeader("ETag", quoteETag(part.ETag))
	c.response.setChecksumHeaders(findChecksum(part.SystemMetadata), "")
	c.response.writeStatus(http.StatusOK)
	return nil
}

// storePart stages body, verifies it, and only then makes it the upload's part.
// It adds the part's checksum to systemMetadata.
func (c *call) storePart(partNumber int, body *content, systemMetadata map[string]string) (objectio.PartInfo, error) {
	staged, err := c.Client.StagePart(
		c.ctx, c.bucket, c.key, c.getUploadID(), partNumber, body, objectio.PartOptions{Size: body.getStageSize()},
	)
	if err != nil {
		return objectio.PartInfo{}, err
	}
	verified, err := body.verify()
	if err != nil {
		return objectio.PartInfo{}, err
	}
	maps.Copy(systemMetadata, verified.SystemMetadata)
	return staged.Finish(c.ctx, objectio.CommitOptions{ETag: verified.ETag, SystemMetadata: systemMetadata})
}

func (c *call) abortUpload() error {
	err := c.Client.AbortUpload(c.ctx, c.bucket, c.key, c.getUploadID())
	if err != nil {
		return err
	}
	c.response.writeStatus(http.StatusNoContent)
	return nil
}
