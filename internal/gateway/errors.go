package gateway

import (
	"encoding/xml"
	"errors"
	"log/slog"
	"net/http"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

const requestIDHeader = "X-Amz-Request-Id"

// clientErrorCodes maps the errors of package client. Every failure that a retry
// may overcome is 503, which SDKs retry under the same invocation ID.
var clientErrorCodes = []struct {
	cause error
	code  apierror.Code
}{
	{objectio.ErrOutcomeUnknown, apierror.ServiceUnavailable},
	{objectio.ErrOverloaded, apierror.SlowDown},
	{objectio.ErrUnavailable, apierror.ServiceUnavailable},
	{objectio.ErrAttemptExpired, apierror.ServiceUnavailable},
	{objectio.ErrReadLeaseExpired, apierror.ServiceUnavailable},
	{objectio.ErrUnreadable, apierror.ServiceUnavailable},
	{objectio.ErrClosed, apierror.ServiceUnavailable},
	{objectio.ErrNotFound, apierror.NoSuchKey},
	{objectio.ErrBucketNotFound, apierror.NoSuchBucket},
	{objectio.ErrBucketExists, apierror.BucketAlreadyExists},
	{objectio.ErrBucketNotEmpty, apierror.BucketNotEmpty},
	{objectio.ErrPermissionDenied, apierror.AccessDenied},
	{objectio.ErrPreconditionFailed, apierror.PreconditionFailed},
	{objectio.ErrInvalidArgument, apierror.InvalidArgument},
	{objectio.ErrInvalidRange, apierror.InvalidRange},
	{objectio.ErrUploadNotFound, apierror.NoSuchUpload},
	{objectio.ErrInvalidPart, apierror.InvalidPart},
	{objectio.ErrSourceSize, apierror.IncompleteBody},
	{objectio.ErrWriteIDConflict, apierror.IdempotencyParameterMismatch},
	{objectio.ErrWriteAborted, apierror.InvalidRequest},
	// An expired write ID may have committed, and a 4xx status would deny that.
	{objectio.ErrWriteIDExpired, apierror.InternalError},
}

func convertError(err error) *apierror.Error {
	apiError, ok := errors.AsType[*apierror.Error](err)
	if ok {
		return apiError
	}
	for _, entry := range clientErrorCodes {
		if errors.Is(err, entry.cause) {
			return entry.code.Errorf("%v", err)
		}
	}
	return apierror.InternalError.Errorf("%v", err)
}

type errorResponse struct {
	XMLName xml.Name `xml:"Error"`
	Code    string
	Message string
	// The AWS CRT recognizes an empty object by these two elements of an InvalidRange error.
	RangeRequested   string `xml:",omitempty"`
	ActualObjectSize string `xml:",omitempty"`
	RequestID        string `xml:"RequestId"`
}

// reportError logs err and, unless the response has begun, sends it.
func (c *call) reportError(err error) {
	apiError := convertError(err)
	c.logError(err, apiError)
	if (c.response.status != 0) && !c.response.isDocumentPending {
		return
	}
	if errors.Is(err, errQueryProtocol) {
		_ = c.writeQueryError(apiError) // A failure means that the client has disconnected.
		return
	}
	header := c.response.Header()
	for name := range header {
		isRangeOfError := name == "Content-Range" && apiError.Code == apierror.InvalidRange
		isCORS := (name == "Vary") || strings.HasPrefix(name, "Access-Control-")
		if (name != requestIDHeader) && (name != "Connection") && !isRangeOfError && !isCORS {
			delete(header, name)
		}
	}
	writeID := findWriteID(err)
	if !writeID.IsZero() {
		c.response.setHeader(writeIDHeader, writeID.String())
	}
	marker, isMarker := errors.AsType[deleteMarkerError](err)
	if isMarker {
		c.response.setHeader(deleteMarkerHeader, "true")
		c.response.setHeader(versionIDHeader, marker.versionID.String())
	} else if (apiError.Code == apierror.NoSuchKey) && c.operation.isRead() && !c.isVersioned(c.bucket) {
		c.response.setHeader(deleteMarkerHeader, "false")
	}
	if apiError.Code == apierror.MethodNotAllowed {
		c.response.setHeader("Allow", http.MethodDelete)
	}
	response := errorResponse{Code: c.getCodeName(apiError.Code, err), Message: apiError.Message, RequestID: c.id}
	size, hasSize := strings.CutPrefix(header.Get("Content-Range"), "bytes */")
	if hasSize {
		response.RangeRequested = c.request.Header.Get("Range")
		response.ActualObjectSize = size
	}
	_ = c.response.writeXMLStatus(apiError.Code.Status, response) // A failure means that the client has disconnected.
}

// getCodeName renames a refusal, except that of a write which asked for an absent key and found one that exists.
// `aws s3` takes every PreconditionFailed for the effect of --no-overwrite, and silently exits with 0.
func (r *s3Request) getCodeName(code apierror.Code, err error) string {
	if code != apierror.PreconditionFailed {
		return code.Name
	}
	clientError, isClientError := errors.AsType[*objectio.Error](err)
	hasFoundKey := isClientError && (clientError.CurrentVersion != 0)
	isRequested := !r.operation.isRead() && hasFoundKey && (r.request.Header["If-None-Match"] != nil)
	if !isRequested && (findProduct(r.request.UserAgent(), "md/command#s3.") != "") {
		return "ImplicitPreconditionFailed"
	}
	return code.Name
}

func (c *call) logError(err error, apiError *apierror.Error) {
	level := slog.LevelDebug
	// A warning for each SlowDown would add to the overload; the request metrics count them.
	isExpected := apiError.Code == apierror.NotImplemented || apiError.Code == apierror.SlowDown
	if apiError.Code.Status >= http.StatusInternalServerError && !isExpected && c.ctx.Err() == nil {
		level = slog.LevelWarn
	}
	if !c.Logger.Enabled(c.ctx, level) {
		return
	}
	// The query is never logged: in a presigned URL it is a credential.
	attributes := []any{
		"operation", c.operation.name, "bucket", c.bucket, "key", c.key, "request_id", c.id, "code", apiError.Code.Name,
		"error", err,
	}
	writeID := findWriteID(err)
	if !writeID.IsZero() {
		attributes = append(attributes, "write_id", writeID)
	}
	c.Logger.Log(c.ctx, level, "S3 request failed", attributes...)
}

func findWriteID(err error) objectio.WriteID {
	clientError, ok := errors.AsType[*objectio.Error](err)
	if ok {
		return clientError.WriteID
	}
	return objectio.WriteID{}
}
