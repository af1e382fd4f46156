package gateway

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"html"
	"io"
	"net/http"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

const (
	storageClass   = "STANDARD"
	xmlContentType = "application/xml"
)

// namespace is embedded in the root element of each response.
type namespace struct {
	Attribute namespaceAttribute `xml:"xmlns,attr"`
}

type namespaceAttribute struct{}

func (namespaceAttribute) MarshalText() ([]byte, error) {
	return []byte("http://s3.amazonaws.com/doc/2006-03-01/"), nil
}

type owner struct {
	ID          string
	DisplayName string
}

// clusterOwner owns everything, because access depends on grants alone.
var clusterOwner = &owner{ID: "cpstore", DisplayName: "cpstore"}

// exactText is text that must not be altered, such as a key. encoding/xml would
// replace the characters that XML 1.0 excludes with U+FFFD, and so name another
// key; exactText writes them as character references, as Amazon S3 does.
type exactText string

func (t exactText) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	isExcluded := func(character rune) bool { return character < ' ' || character == 0xFFFE || character == 0xFFFF }
	if !strings.ContainsFunc(string(t), isExcluded) {
		return encoder.EncodeElement(string(t), start)
	}
	var escaped strings.Builder
	for _, character := range t {
		if isExcluded(character) {
			fmt.Fprintf(&escaped, "&#x%X;", character)
		} else {
			escaped.WriteString(html.EscapeString(string(character)))
		}
	}
	return encoder.EncodeElement(struct {
		Text string `xml:",innerxml"`
	}{escaped.String()}, start)
}

func formatTimestamp(timestamp time.Time) string {
	return timestamp.UTC().Format("2006-01-02T15:04:05.000Z")
}

// formatModifiedTime truncates to seconds, so that a listing agrees with Last-Modified.
func formatModifiedTime(modifiedAt time.Time) string {
	return formatTimestamp(modifiedAt.Truncate(time.Second))
}

// quoteEntities replaces the numeric character references that encoding/xml writes for quotation marks with the named
// entities of Amazon S3, since some clients decode no others. In encoded XML, every ampersand starts a reference.
var quoteEntities = strings.NewReplacer("&#34;", "&quot;", "&#39;", "&apos;")

// encodeXML appends document to output.
func encodeXML(output *bytes.Buffer, document any) error {
	var encoded strings.Builder
	err := xml.NewEncoder(&encoded).Encode(document)
	if err != nil {
		return err
	}
	_, err = quoteEntities.WriteString(output, encoded.String())
	return err
}

func (w *responseWriter) writeXML(document any) error {
	return w.writeXMLStatus(http.StatusOK, document)
}

func (w *responseWriter) writeXMLStatus(status int, document any) error {
	if w.isDocumentPending {
		return w.finishDocument(status, document)
	}
	encoded := bytes.NewBufferString(xml.Header)
	err := encodeXML(encoded, document)
	if err != nil {
		return err
	}
	w.setHeader("Content-Type", xmlContentType)
	w.setHeader("Content-Length", strconv.Itoa(encoded.Len()))
	w.writeStatus(status)
	_, err = encoded.WriteTo(w)
	return err
}

// readDocument returns the verified request body, of at most limitBytes.
func (c *call) readDocument(declared checksum, limitBytes int64) ([]byte, error) {
	body, err := c.openBody(declared, sizeLimit{limitBytes, apierror.MaxMessageLengthExceeded})
	if err != nil {
		return nil, err
	}
	defer body.close()
	err = c.ticket.admitDocument(body)
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}
	_, err = body.verify()
	return encoded, err
}

// readXML decodes the request body, which any checksum header describes.
func (c *call) readXML(document any, limitBytes int64) error {
	declared, err := c.parseChecksum()
	if err != nil {
		return err
	}
	encoded, err := c.readDocument(declared, limitBytes)
	if err != nil {
		return err
	}
	return decodeXML(encoded, document)
}

// decodeXML ignores namespaces, which htslib omits. encoding/xml expands no declared entities.
func decodeXML(encoded []byte, document any) error {
	if bytes.Count(encoded, []byte("<"))-bytes.Count(encoded, []byte("</")) > maxXMLElements {
		return apierror.MalformedXML.Errorf("the XML body has more than %d elements", maxXMLElements)
	}
	for segment := range bytes.SplitSeq(encoded, []byte("<")) {
		if len(segment) > maxXMLSegmentBytes {
			return apierror.MalformedXML.Errorf(
				"the XML body has a tag or a text of more than %d bytes", maxXMLSegmentBytes,
			)
		}
	}
	err := xml.Unmarshal(encoded, document)
	if err != nil {
		return newMalformedXMLError(err)
	}
	return checkXMLStructure(encoded, reflect.TypeOf(document))
}

// anyElement is an element whose name is data.
type anyElement struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}
