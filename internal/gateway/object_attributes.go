package gateway

import (
	"encoding/xml"
	"net/http"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

type objectAttributesResponse struct {
	XMLName xml.Name `xml:"GetObjectAttributesResponse"`
	namespace
	ETag         string `xml:",omitempty"`
	Checksum     *checksumElements
	ObjectParts  *objectParts
	StorageClass string `xml:",omitempty"`
	ObjectSize   *int64
}

type objectParts struct {
	PartsCount           int
	PartNumberMarker     int
	NextPartNumberMarker int
	MaxParts             int
	IsTruncated          bool
	Parts                []partElement `xml:"Part"`
}

func (c *call) getObjectAttributes() error {
	names := strings.Join(c.request.Header.Values("X-Amz-Object-Attributes"), ",")
	info, err := c.statVersion(c.identifyReader().newOpenGuard(), strings.Contains(names, "ObjectParts"))
	if err != nil {
		return err
	}
	var response objectAttributesResponse
	for name := range strings.SplitSeq(names, ",") {
		switch strings.TrimSpace(name) {
		case "ETag":
			response.ETag = info.ETag
		case "Checksum":
			elements := newChecksumElements(info.SystemMetadata)
			if elements.Checksum != nil {
				response.Checksum = &elements
			}
		case "ObjectParts":
			response.ObjectParts, err = c.pageObjectParts(getVisibleParts(&info.ObjectInfo))
			if err != nil {
				return err
			}
		case "StorageClass":
			response.StorageClass = storageClass
		case "ObjectSize":
			response.ObjectSize = &info.Size
		default:
			return apierror.InvalidArgument.Errorf("x-amz-object-attributes names the unknown attribute %.32q", name)
		}
	}
	c.response.setHeader("Last-Modified", info.ModifiedAt.UTC().Format(http.TimeFormat))
	return c.response.writeXML(response)
}

// pageObjectParts returns the requested page of parts, numbered as selectPart numbers them, or nil if there are none.
func (r *s3Request) pageObjectParts(parts []objectio.PartInfo) (*objectParts, error) {
	if len(parts) == 0 {
		return nil, nil
	}
	limit, err := parseCount(
		"x-amz-max-parts", r.request.Header.Get("X-Amz-Max-Parts"), objectio.MaxPageSize, objectio.MaxPageSize,
	)
	if err != nil {
		return nil, err
	}
	marker, err := parseCount(
		"x-amz-part-number-marker", r.request.Header.Get("X-Amz-Part-Number-Marker"), 0, objectio.MaxPartCount,
	)
	if err != nil {
		return nil, err
	}
	end := min(marker+limit, len(parts))
	page := &objectParts{
		PartsCount: len(parts), PartNumberMarker: marker, NextPartNumberMarker: end, MaxParts: limit,
		IsTruncated: end < len(parts),
	}
	for index := marker; index < end; index++ {
		page.Parts = append(page.Parts, partElement{
			PartNumber: index + 1, Size: parts[index].Size,
			Checksum: findChecksum(parts[index].SystemMetadata).toElement(),
		})
	}
	return page, nil
}
