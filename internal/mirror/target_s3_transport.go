package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

const (
	// A throttled request keeps its slot while it waits, so the delay bounds the rate of all requests.
	minThrottleDelay = 100 * time.Millisecond
	maxThrottleDelay = 4 * time.Second
	// maxUploadReplyBytes bounds the reply to the creation or the completion of an upload.
	maxUploadReplyBytes = 1 << 20
)

// controlCharacterPattern matches what a key may hold and XML 1.0 may not, raw or as a character reference.
var controlCharacterPattern = regexp.MustCompile(
	`[\x00-\x08\x0b\x0c\x0e-\x1f\x{fffe}\x{ffff}]|&#(?i:x0*(1?[0-9a-f]|fff[ef])|0*([12]?\d|3[01]|6553[45]));`)

// stallGuardConnection fails a write that the peer has not accepted for timeout.
type stallGuardConnection struct {
	net.Conn
	timeout time.Duration
}

func (c stallGuardConnection) Write(data []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(c.timeout)) // The write reports a closed connection.
	return c.Conn.Write(data)
}

// stallGuardBody fails a read that has received nothing for timeout. Its errors are those of an outage.
type stallGuardBody struct {
	io.ReadCloser
	cancelRequest context.CancelCauseFunc
	timeout       time.Duration
}

func (b stallGuardBody) Read(destination []byte) (int, error) {
	timer := time.AfterFunc(b.timeout, func() {
		b.cancelRequest(fmt.Errorf("the S3 store has sent nothing for %s", b.timeout))
	})
	defer timer.Stop()
	readCount, err := b.ReadCloser.Read(destination)
	if (err == nil) || errors.Is(err, io.EOF) || errors.Is(err, context.Canceled) {
		return readCount, err
	}
	// A decoder must not take the io.ErrUnexpectedEOF of a broken connection for a truncated document.
	return readCount, fmt.Errorf("%w: read the reply: %s", objectio.ErrUnavailable, err.Error())
}

func (b stallGuardBody) Close() error {
	defer b.cancelRequest(nil)
	return b.ReadCloser.Close()
}

// unsendableError is the failure of a request that HTTP cannot carry.
type unsendableError struct{ error }

// RetryableError is for the SDK.
func (unsendableError) RetryableError() bool { return false }

func checkHeaders(header http.Header) error {
	isInvalidInName := func(r rune) bool {
		return (r <= ' ') || (r > '~') || strings.ContainsRune(`"(),/:;<=>?@[\]{}`, r)
	}
	isInvalidInValue := func(r rune) bool { return ((r < ' ') && (r != '\t')) || (r == 0x7f) }
	for name, values := range header {
		if strings.ContainsFunc(name, isInvalidInName) ||
			strings.ContainsFunc(strings.Join(values, ""), isInvalidInValue) {
			return unsendableError{fmt.Errorf("HTTP cannot carry the name or the value of the header %.80q", name)}
		}
	}
	return nil
}

// sendRequest is the only use of the transport.
func (t *s3Target) sendRequest(request *http.Request) (*http.Response, error) {
	err := checkHeaders(request.Header)
	if err != nil {
		return nil, err
	}
	meter, hasMeter := request.Context().Value(delayMeterKey{}).(*delayMeter)
	if hasMeter {
		meter.endStep(max(request.ContentLength, 0))
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	response, err := t.transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = stallGuardBody{response.Body, cancel, t.transport.ResponseHeaderTimeout}
	if request.Method != http.MethodPost {
		return response, nil
	}
	// The replies about an upload repeat its key, and have no option to encode it.
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxUploadReplyBytes))
	if err != nil {
		return nil, err
	}
	sanitized := *response
	sanitized.Body = io.NopCloser(bytes.NewReader(controlCharacterPattern.ReplaceAll(reply, []byte("?"))))
	return &sanitized, nil
}

func getStatusCode(err error) int {
	response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	if !hasResponse {
		return 0
	}
	return response.HTTPStatusCode()
}

func isThrottled(err error) bool {
	return (getStatusCode(err) == http.StatusServiceUnavailable) || (getStatusCode(err) == http.StatusTooManyRequests)
}

// isStoreFailure reports whether the requests for other keys would fail too.
func isStoreFailure(err error) bool {
	return errors.Is(err, objectio.ErrUnavailable) && ((getStatusCode(err) == 0) || isThrottled(err))
}

// repeatWhileThrottled calls try until the store no longer asks to slow down, or the timeout has passed.
func (t *s3Target) repeatWhileThrottled(ctx context.Context, try func() error) error {
	deadline := time.Now().Add(t.config.Timeout)
	for tryIndex := 0; ; tryIndex++ {
		err := try()
		if !isThrottled(err) || time.Now().After(deadline) ||
			(async.Sleep(ctx, async.ComputeBackoff(tryIndex, minThrottleDelay, maxThrottleDelay)) != nil) {
			return err
		}
	}
}

// addThrottleRetries encloses the three tries of the SDK, which take 0.15 s for a reply without a body.
func (t *s3Target) addThrottleRetries(stack *middleware.Stack) error {
	// A delete must follow its confirmation closely, so its caller repeats both.
	if stack.ID() == "DeleteObject" {
		return nil
	}
	repeat := func(ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler) (
		output middleware.FinalizeOutput, metadata middleware.Metadata, _ error,
	) {
		request, _ := input.Request.(*smithyhttp.Request)
		err := t.repeatWhileThrottled(ctx, func() error {
			clone := request.Clone()
			err := clone.RewindStream()
			if err == nil {
				output, metadata, err = next.HandleFinalize(ctx, middleware.FinalizeInput{Request: clone})
			}
			return err
		})
		return output, metadata, err
	}
	return stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("ThrottleRetry", repeat), "Retry", middleware.Before)
}
