package bench

import (
	"context"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing/iotest"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

const (
	s3PollInterval    = 100 * time.Millisecond
	s3CopyBufferBytes = 256 << 10
)

var errAbandoned = errors.New("abandoned upload")

// s3Store is a minimal S3 client, so that the generator's own cost hides little of the server's. It never retries.
type s3Store struct {
	signer *sigv4.Signer
	pool   *httpPool
	bucket string
}

func newS3Store(options S3Options, endpoint *url.URL, tlsConfig *tls.Config, bucket string) s3Store {
	signer := sigv4.NewSigner(options.AccessKey, options.SecretKey, options.Region)
	return s3Store{signer: signer, pool: newHTTPPool(endpoint, tlsConfig), bucket: bucket}
}

type s3Request struct {
	method, key string
	query       url.Values
	header      http.Header
	body        io.Reader
	size        int64
	// readBody consumes a successful response.
	readBody func(io.Reader) error
}

// send returns the response's ETag and length.
func (s s3Store) send(ctx context.Context, call s3Request) (current revision, size int64, err error) {
	path := s.bucket
	if call.key != "" {
		path += "/" + call.key
	}
	request := s.signer.BuildRequest(*s.pool.endpoint, sigv4.Request{
		Method: call.method, Path: path, Query: call.query, Header: call.header, Body: call.body, SizeBytes: call.size,
	}, time.Now())
	sendErr := s.pool.sendRequest(ctx, request, func(response *http.Response) {
		if response.StatusCode >= http.StatusMultipleChoices {
			detail, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10)) // The status decides.
			cause := classifyResponse(response.StatusCode, string(detail))
			err = fmt.Errorf("%s %s: %w: %s %q", call.method, request.URL.Path, cause, response.Status, detail)
			return
		}
		current = revision{IfETag: response.Header.Get("ETag")}
		size = response.ContentLength
		if call.readBody != nil {
			err = call.readBody(response.Body)
		}
	})
	if sendErr != nil {
		err = fmt.Errorf("%s %s: %w: %w", call.method, request.URL.Path, client.ErrOutcomeUnknown, sendErr)
	}
	return current, size, err
}

func classifyResponse(statusCode int, body string) error {
	switch {
	case (statusCode == http.StatusTooManyRequests) || strings.Contains(body, "<Code>SlowDown"):
		// S3 does not promise that a throttled write had no effect.
		return fmt.Errorf("%w: %w", errSlowDown, client.ErrOutcomeUnknown)
	case statusCode == http.StatusNotFound:
		return client.ErrNotFound
	case statusCode == http.StatusPreconditionFailed, statusCode == http.StatusConflict:
		return client.ErrPreconditionFailed
	case statusCode < http.StatusInternalServerError:
		return client.ErrInvalidArgument
	default:
		return client.ErrOutcomeUnknown
	}
}

func (s s3Store) createBucket(ctx context.Context) error {
	_, _, err := s.send(ctx, s3Request{method: http.MethodPut})
	return err
}

func (s s3Store) deleteBucket(ctx context.Context) error { return s.remove(ctx, "") }

func (s s3Store) put(
	ctx context.Context, key string, content *io.SectionReader, options client.PutOptions,
) (revision, error) {
	header := http.Header{}
	if options.IfETag != "" {
		header.Set("If-Match", options.IfETag)
	}
	if options.IfAbsent {
		header.Set("If-None-Match", "*")
	}
	written, _, err := s.send(ctx, s3Request{
		method: http.MethodPut, key: key, header: header, body: content, size: content.Size(),
	})
	return written, err
}

// abandon breaks the connection before the last byte.
func (s s3Store) abandon(ctx context.Context, key string, content *io.SectionReader) error {
	body := io.MultiReader(io.LimitReader(content, content.Size()-1), iotest.ErrReader(errAbandoned))
	_, _, err := s.send(ctx, s3Request{method: http.MethodPut, key: key, body: body, size: content.Size()})
	// net/http keeps only the text of the body's error.
	if err == nil || !strings.Contains(err.Error(), errAbandoned.Error()) {
		return err
	}
	return nil
}

func (s s3Store) get(
	ctx context.Context, key string, byteRange *client.Range, destination io.Writer,
) (revision, error) {
	header := http.Header{}
	if byteRange != nil {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", byteRange.Offset, byteRange.Offset+byteRange.Length-1))
	}
	current, _, err := s.send(ctx,
		s3Request{method: http.MethodGet, key: key, header: header, readBody: func(body io.Reader) error {
			scratch := buffer.Get(s3CopyBufferBytes)
			defer scratch.Release()
			_, err := io.CopyBuffer(destination, body, scratch.Bytes)
			return err
		}})
	return current, err
}

func (s s3Store) stat(ctx context.Context, key string) (int64, error) {
	_, size, err := s.send(ctx, s3Request{method: http.MethodHead, key: key})
	return size, err
}

func (s s3Store) list(ctx context.Context, prefix, startAfter string) ([]string, error) {
	var page struct {
		Keys []string `xml:"Contents>Key"`
	}
	query := url.Values{"list-type": {"2"}, "max-keys": {"1000"}, "prefix": {prefix}}
	if startAfter != "" {
		query.Set("start-after", startAfter)
	}
	_, _, err := s.send(ctx, s3Request{method: http.MethodGet, query: query, readBody: func(body io.Reader) error {
		return xml.NewDecoder(body).Decode(&page)
	}})
	return page.Keys, err
}

func (s s3Store) wait(ctx context.Context, key string) error {
	for {
		_, err := s.stat(ctx, key)
		if !errors.Is(err, client.ErrNotFound) {
			return err
		}
		err = async.Sleep(ctx, s3PollInterval)
		if err != nil {
			return err
		}
	}
}

func (s s3Store) remove(ctx context.Context, key string) error {
	_, _, err := s.send(ctx, s3Request{method: http.MethodDelete, key: key})
	return err
}

func (s s3Store) close() { s.pool.closeIdle() }
