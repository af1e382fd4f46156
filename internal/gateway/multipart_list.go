package gateway

import (
	"cmp"
	"encoding/xml"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

type partElement struct {
	PartNumber   int
	LastModified string `xml:",omitempty"`
	ETag         string `xml:",omitempty"`
	Size         int64
	Checksum     *anyElement
}

// uploadElements describe an upload in both listings.
type uploadElements struct {
	Key               exactText
	UploadID          string `xml:"UploadId"`
	Initiator         *owner
	Owner             *owner
	StorageClass      string
	ChecksumAlgorithm string `xml:",omitempty"`
	ChecksumType      string `xml:",omitempty"`
}

func newUploadElements(upload objectio.UploadInfo, encoding keyEncoding) uploadElements {
	return uploadElements{
		Key: encoding.encode(upload.Key), UploadID: upload.UploadID, Initiator: clusterOwner, Owner: clusterOwner,
		StorageClass:      storageClass,
		ChecksumAlgorithm: upload.SystemMetadata[checksumAlgorithmKey],
		ChecksumType:      upload.SystemMetadata[checksumTypeKey],
	}
}

type listPartsResult struct {
	XMLName xml.Name `xml:"ListPartsResult"`
	namespace
	Bucket string
	uploadElements
	PartNumberMarker     int
	NextPartNumberMarker int
	MaxParts             int
	IsTruncated          bool
	Parts                []partElement `xml:"Part"`
}

func (c *call) listParts() error {
	limit, limitErr := parseCount("max-parts", c.query.Get("max-parts"), objectio.MaxPageSize, objectio.MaxPageSize)
	marker, markerErr := parseCount("part-number-marker", c.query.Get("part-number-marker"), 0, objectio.MaxPartCount)
	err := cmp.Or(limitErr, markerErr)
	if err != nil {
		return err
	}
	page, err := c.Client.ListParts(
		c.ctx, c.bucket, c.key, c.getUploadID(), objectio.ListPartsOptions{AfterNumber: marker, Limit: max(limit, 1)},
	)
	if err != nil {
		return err
	}
	result := listPartsResult{Bucket: c.bucket, uploadElements: newUploadElements(page.Upload, ""),
		PartNumberMarker: marker, MaxParts: limit, IsTruncated: page.IsTruncated && limit > 0}
	for _, part := range page.Parts[:min(limit, len(page.Parts))] {
		result.NextPartNumberMarker = part.Number
		result.Parts = append(result.Parts,
			partElement{part.Number, formatModifiedTime(part.ModifiedAt), quoteETag(part.ETag), part.Size,
				findChecksum(part.SystemMetadata).toElement()})
	}
	return c.response.writeXML(result)
}

type uploadEntry struct {
	uploadElements
	Initiated string
}

type listUploadsResult struct {
	XMLName xml.Name `xml:"ListMultipartUploadsResult"`
	namespace
	Bucket             string
	KeyMarker          exactText
	UploadIDMarker     string `xml:"UploadIdMarker"`
	NextKeyMarker      exactText
	NextUploadIDMarker string `xml:"NextUploadIdMarker"`
	Prefix             exactText
	Delimiter          exactText `xml:",omitempty"`
	MaxUploads         int
	EncodingType       keyEncoding `xml:",omitempty"`
	IsTruncated        bool
	Uploads            []uploadEntry `xml:"Upload"`
	CommonPrefixes     []commonPrefix
}

func (c *call) listUploads() error {
	encoding, encodingErr := c.parseKeyEncoding()
	limit, limitErr := parseCount("max-uploads", c.query.Get("max-uploads"), objectio.MaxPageSize, objectio.MaxPageSize)
	err := cmp.Or(encodingErr, limitErr)
	if err != nil {
		return err
	}
	options := objectio.ListUploadsOptions{Prefix: c.query.Get("prefix"), AfterKey: c.query.Get("key-marker")}
	if options.AfterKey != "" {
		options.AfterUploadID = c.query.Get("upload-id-marker")
	}
	delimiter := c.query.Get("delimiter")
	result := listUploadsResult{Bucket: c.bucket, KeyMarker: encoding.encode(options.AfterKey),
		UploadIDMarker: options.AfterUploadID,
		Prefix:         encoding.encode(options.Prefix), Delimiter: encoding.encode(delimiter), MaxUploads: limit,
		EncodingType: encoding}
	lastKey := options.AfterKey
	for {
		page, err := c.Client.ListUploads(c.ctx, c.bucket, options)
		if err != nil {
			return err
		}
		for _, upload := range page.Uploads {
			options.AfterKey = upload.Key
			options.AfterUploadID = upload.UploadID
			prefix := findCommonPrefix(upload.Key, options.Prefix, delimiter)
			if prefix != "" && prefix <= lastKey {
				continue
			}
			if len(result.Uploads)+len(result.CommonPrefixes) == limit {
				result.IsTruncated = limit > 0
				return c.response.writeXML(result)
			}
			if prefix != "" {
				lastKey = prefix
				result.NextUploadIDMarker = ""
				result.CommonPrefixes = append(result.CommonPrefixes, commonPrefix{encoding.encode(prefix)})
			} else {
				lastKey = upload.Key
				result.NextUploadIDMarker = upload.UploadID
				result.Uploads = append(result.Uploads,
					uploadEntry{newUploadElements(upload, encoding), formatTimestamp(upload.CreatedAt)})
			}
			result.NextKeyMarker = encoding.encode(lastKey)
		}
		if !page.IsTruncated {
			return c.response.writeXML(result)
		}
	}
}

// findCommonPrefix returns key up to and including the first delimiter after prefix, or "".
func findCommonPrefix(key, prefix, delimiter string) string {
	index := strings.Index(strings.TrimPrefix(key, prefix), delimiter)
	if delimiter == "" || index < 0 {
		return ""
	}
	return key[:len(prefix)+index+len(delimiter)]
}
