package gateway

import (
	"encoding/xml"
	"net/http"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// A client with one endpoint for all AWS services also sends its STS and IAM requests to the gateway. Those services
// use the query protocol, whose parsers accept no error in the format of S3.

type queryErrorResponse struct {
	XMLName   xml.Name `xml:"ErrorResponse"`
	Type      string   `xml:"Error>Type"`
	Code      string   `xml:"Error>Code"`
	Message   string   `xml:"Error>Message"`
	RequestID string   `xml:"RequestId"`
}

var errQueryProtocol = apierror.NotImplemented.Errorf(
	"this endpoint implements only S3, not STS or IAM; use an access key from `cpstore key create`")

// usesQueryProtocol reports a request that names no bucket, and has an Action in its query or may have one in its body.
func (r *s3Request) usesQueryProtocol() bool {
	if (r.bucket != "") || (r.key != "") {
		return false
	}
	hasFormBody := strings.HasPrefix(r.request.Header.Get("Content-Type"), "application/x-www-form-urlencoded")
	return r.query.Has("Action") || ((r.request.Method == http.MethodPost) && hasFormBody)
}

func (c *call) writeQueryError(apiError *apierror.Error) error {
	return c.response.writeXMLStatus(apiError.Code.Status, queryErrorResponse{
		Type: "Sender", Code: apiError.Code.Name, Message: apiError.Message, RequestID: c.id,
	})
}
