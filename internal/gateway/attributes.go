package gateway

import (
	"maps"
	"mime"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

const userMetadataPrefix = "X-Amz-Meta-"

// representationHeaders are stored in system metadata under these names, and sent with every read.
var representationHeaders = []string{
	"Content-Type", "Content-Encoding", "Content-Language", "Content-Disposition", "Cache-Control", "Expires",
}

// parseAttributes returns the metadata and the tags in the request's headers. SystemMetadata is not nil.
func (r *s3Request) parseAttributes() (objectio.UploadOptions, error) {
	attributes := objectio.UploadOptions{SystemMetadata: map[string]string{}}
	userMetadataBytes := 0
	for name, values := range r.request.Header {
		userName, isUserMetadata := strings.CutPrefix(name, userMetadataPrefix)
		if !isUserMetadata && !slices.Contains(representationHeaders, name) {
			continue
		}
		value := strings.Join(values, ",")
		if !utf8.ValidString(value) || !isToken(name) {
			return attributes, apierror.InvalidArgument.Errorf(
				"the header %.64q has an invalid name, or a value that is not UTF-8", strings.ToLower(name),
			)
		}
		if name == "Content-Encoding" {
			value = removeChunkedEncoding(value)
		}
		if isUserMetadata {
			if attributes.UserMetadata == nil {
				attributes.UserMetadata = map[string]string{}
			}
			value = decodeMetadataValue(value)
			attributes.UserMetadata[strings.ToLower(userName)] = value
			userMetadataBytes += len(userName) + len(value)
		} else if value != "" {
			attributes.SystemMetadata[name] = value
		}
	}
	if userMetadataBytes > maxUserMetadataBytes {
		return attributes, apierror.MetadataTooLarge.Errorf(
			"the user metadata has %d bytes, the limit is %d", userMetadataBytes, maxUserMetadataBytes,
		)
	}
	var err error
	attributes.Tags, err = parseTaggingHeader(r.request.Header.Get("X-Amz-Tagging"))
	return attributes, err
}

// removeChunkedEncoding drops aws-chunked, which describes the request and not the object.
func removeChunkedEncoding(contentEncoding string) string {
	encodings := slices.DeleteFunc(strings.Split(contentEncoding, ","), func(encoding string) bool {
		return strings.EqualFold(strings.TrimSpace(encoding), "aws-chunked")
	})
	return strings.TrimSpace(strings.Join(encodings, ","))
}

// setAttributeHeaders sends an object's metadata, with the request's response-* overrides.
func (c *call) setAttributeHeaders(info *objectio.ObjectInfo) {
	c.response.setHeader("Content-Type", "binary/octet-stream")
	for _, name := range representationHeaders {
		value := info.SystemMetadata[name]
		if len(c.query) > 0 {
			override := c.query.Get("response-" + strings.ToLower(name))
			if override != "" {
				value = override
			}
		}
		if value != "" {
			c.response.setHeader(name, encodeHeaderValue(value))
		}
	}
	if len(info.Tags) > 0 {
		c.response.setHeader("X-Amz-Tagging-Count", strconv.Itoa(len(info.Tags)))
	}
	if len(info.UserMetadata) == 0 {
		return
	}
	header := c.response.Header()
	missingCount := 0
	for _, name := range slices.Sorted(maps.Keys(info.UserMetadata)) {
		// The native API accepts names that no header can carry.
		if !isToken(name) {
			missingCount++
			continue
		}
		headerName := strings.ToLower(userMetadataPrefix + name)
		header[headerName] = append(header[headerName], encodeMetadataValue(info.UserMetadata[name]))
	}
	if missingCount > 0 {
		c.response.setHeader("X-Amz-Missing-Meta", strconv.Itoa(missingCount))
	}
}

// encodeHeaderValue applies RFC 2047 to a value with control characters, which a header cannot carry.
func encodeHeaderValue(value string) string {
	if strings.ContainsFunc(value, func(character rune) bool {
		return (character < ' ' && character != '\t') || character == 0x7f
	}) {
		return encodeMetadataValue(value)
	}
	return value
}

// encodeMetadataValue applies RFC 2047 unless value is printable ASCII, as Amazon S3 does.
// The SDKs refuse to send other text, so they could not copy the object.
func encodeMetadataValue(value string) string { return mime.BEncoding.Encode("UTF-8", value) }

// decodeMetadataValue inverts encodeMetadataValue. It keeps any other text, so a client reads what it has sent.
func decodeMetadataValue(text string) string {
	if !strings.HasPrefix(text, "=?") {
		return text
	}
	value, err := new(mime.WordDecoder).DecodeHeader(text)
	if (err != nil) || !utf8.ValidString(value) || (encodeMetadataValue(value) != text) {
		return text
	}
	return value
}

// isToken reports whether text may be part of a header name.
func isToken(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool {
		return character <= ' ' || character >= 0x7f || strings.ContainsRune(`"(),/:;<=>?@[\]{}`, character)
	})
}
