package gateway

import (
	"encoding/xml"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
)

// A checksum is stored in system metadata under its algorithm's header name. These two keys describe it.
const (
	checksumAlgorithmKey = "x-amz-checksum-algorithm"
	checksumTypeKey      = "x-amz-checksum-type"
)

// Values of checksumTypeKey.
const (
	compositeType  = "COMPOSITE"
	fullObjectType = "FULL_OBJECT"
)

// checksum is an x-amz-checksum-* value. algorithm is nil when there is none,
// and value is empty when it is yet to be computed.
type checksum struct {
	algorithm *digest.Algorithm
	value     string
}

// parseChecksum returns the checksum that the request's headers declare or announce.
func (r *s3Request) parseChecksum() (checksum, error) {
	var declared checksum
	for name, values := range r.request.Header {
		var algorithmName string
		switch {
		case name == "X-Amz-Trailer", name == "X-Amz-Sdk-Checksum-Algorithm", name == "X-Amz-Checksum-Algorithm":
			algorithmName = values[0]
		case name == "X-Amz-Checksum-Type", name == "X-Amz-Checksum-Mode":
			continue
		case strings.HasPrefix(name, "X-Amz-Checksum-"):
			algorithmName, declared.value = name, values[0]
			if declared.value == "" {
				return checksum{}, apierror.InvalidRequest.Errorf("the header %s is empty", strings.ToLower(name))
			}
		default:
			continue
		}
		algorithm := digest.FindAlgorithm(algorithmName)
		if algorithm == nil {
			return checksum{}, apierror.NotImplemented.Errorf(
				"the checksum algorithm %.64q is not supported; use CRC32, CRC32C, CRC64NVME, SHA1 or SHA256",
				algorithmName,
			)
		}
		if declared.algorithm != nil && declared.algorithm != algorithm {
			return checksum{}, apierror.InvalidRequest.Errorf("the request names more than one checksum algorithm")
		}
		declared.algorithm = algorithm
	}
	return declared, nil
}

// findChecksum returns the checksum in an object's or a part's system metadata.
func findChecksum(systemMetadata map[string]string) checksum {
	for _, algorithm := range digest.Algorithms {
		value := systemMetadata[algorithm.Header]
		if value != "" {
			return checksum{algorithm, value}
		}
	}
	return checksum{}
}

// getChecksumType returns the type of an object's checksum.
func getChecksumType(systemMetadata map[string]string) string {
	if systemMetadata[checksumTypeKey] == compositeType {
		return compositeType
	}
	return fullObjectType
}

func (s checksum) toMetadata() map[string]string {
	if s.algorithm == nil {
		return nil
	}
	return map[string]string{s.algorithm.Header: s.value}
}

// toElement returns an element such as ChecksumCRC32, or nil.
func (s checksum) toElement() *anyElement {
	if s.algorithm == nil {
		return nil
	}
	return &anyElement{XMLName: xml.Name{Local: "Checksum" + s.algorithm.Name}, Value: s.value}
}

// checksumElements describes an object's checksum in a response.
type checksumElements struct {
	Checksum     *anyElement
	ChecksumType string `xml:",omitempty"`
}

func newChecksumElements(systemMetadata map[string]string) checksumElements {
	element := findChecksum(systemMetadata).toElement()
	if element == nil {
		return checksumElements{}
	}
	return checksumElements{element, getChecksumType(systemMetadata)}
}

// setChecksumHeaders sends a checksum, if there is one. An empty checksumType is omitted.
func (w *responseWriter) setChecksumHeaders(sum checksum, checksumType string) {
	if sum.algorithm == nil {
		return
	}
	w.setHeader(sum.algorithm.Header, sum.value)
	if checksumType != "" {
		w.setHeader(checksumTypeKey, checksumType)
	}
}
