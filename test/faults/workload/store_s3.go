package workload

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

const (
	// maxToleratedSkew is the limit of Signature Version 4, less the time that a request may be in transit.
	maxToleratedSkew = 15*time.Minute - 2*longTimeout
	s3MinPartBytes   = 5 << 20
	writeIDHeader    = "X-Cpstore-Write-Id"
	versionHeader    = "X-Cpstore-Version"
	ifVersionHeader  = "X-Cpstore-If-Version"
)

// errRangeRefused is status 412 for a range that could continue a read of another version.
var errRangeRefused = errors.New("range refused after an overwrite")

// s3Store sends each request to a random gateway, so one upload or write ID meets several.
type s3Store struct {
	name      string
	endpoints []*url.URL
	transport *http.Transport
	signer    *sigv4.Signer
	wallClock func() time.Time
	// sdkHeader, if not nil, identifies each write in place of its write ID.
	sdkHeader http.Header
}

type s3Request struct {
	method, path string
	query        url.Values
	header       http.Header
	body         io.Reader
	size         int64
	// document, if not nil, receives the XML of a successful response.
	document any
}

func (s s3Store) getName() string { return s.name }

// start returns a successful response, whose body the caller closes.
func (s s3Store) start(ctx context.Context, call s3Request) (*http.Response, error) {
	target := *s.endpoints[rand.IntN(len(s.endpoints))]
	signingTime := s.wallClock()
	isClientSkewed := time.Since(signingTime).Abs() > maxToleratedSkew
	request := s.signer.BuildRequest(target, sigv4.Request{
		Method: call.method, Path: call.path, Query: call.query, Header: call.header,
		Body: call.body, SizeBytes: call.size,
	}, signingTime)
	response, err := s.transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", client.ErrOutcomeUnknown, target.Host, err)
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	defer response.Body.Close()
	detail, err := io.ReadAll(response.Body)
	if isClientSkewed && strings.Contains(string(detail), "RequestTimeTooSkewed") {
		return nil, fmt.Errorf("%w: the client's own clock is wrong", client.ErrUnavailable)
	}
	cause := classifyResponse(call.method, response.StatusCode, string(detail))
	if err != nil {
		cause = client.ErrOutcomeUnknown
	}
	return nil, fmt.Errorf("%w: %s: %s %s", cause, target.Host, response.Status, detail)
}

// send returns the headers of a successful response.
func (s s3Store) send(ctx context.Context, call s3Request) (http.Header, error) {
	response, err := s.start(ctx, call)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	if call.document != nil {
		err = xml.Unmarshal(body, call.document)
	}
	return response.Header, err
}

// classifyResponse takes a 4xx status as the claim that nothing was committed.
func classifyResponse(method string, statusCode int, body string) error {
	switch {
	case strings.Contains(body, client.ErrChecksumMismatch.Error()):
		return client.ErrChecksumMismatch
	case statusCode == http.StatusServiceUnavailable && strings.Contains(body, client.ErrUnreadable.Error()):
		return client.ErrUnreadable
	case statusCode == http.StatusServiceUnavailable:
		return client.ErrOutcomeUnknown
	case strings.Contains(body, client.ErrWriteIDExpired.Error()):
		return client.ErrWriteIDExpired
	case strings.Contains(body, "<Code>WriteOutcomeUnknown</Code>"):
		return client.ErrOutcomeUnknown
	case statusCode == http.StatusPreconditionFailed:
		return client.ErrPreconditionFailed
	case statusCode == http.StatusRequestedRangeNotSatisfiable:
		return client.ErrInvalidRange
	case strings.Contains(body, "NoSuchKey"), statusCode == http.StatusNotFound && method == http.MethodHead:
		return client.ErrNotFound
	case strings.Contains(body, client.ErrWriteAborted.Error()):
		return client.ErrWriteAborted
	case strings.Contains(body, client.ErrWriteIDConflict.Error()):
		return client.ErrWriteIDConflict
	case strings.Contains(body, "NoSuchBucket"):
		return client.ErrBucketNotFound
	case strings.Contains(body, "NoSuchUpload"):
		return client.ErrUploadNotFound
	case strings.Contains(body, "RequestTimeTooSkewed"),
		statusCode == http.StatusForbidden && method == http.MethodHead,
		strings.Contains(body, "RequestTimeout"), strings.Contains(body, "IncompleteBody"):
		return client.ErrUnavailable
	}
	return errors.New("unexpected response")
}

func (s s3Store) newWriteHeader(identity client.Identity, condition client.Condition) http.Header {
	header := http.Header{writeIDHeader: {identity.WriteID.String()}}
	if s.sdkHeader != nil {
		header = s.sdkHeader.Clone()
	}
	if condition.IfAbsent {
		header.Set("If-None-Match", "*")
	}
	if condition.IfVersion != 0 {
		header.Set(ifVersionHeader, strconv.FormatUint(condition.IfVersion, 10))
	}
	return header
}

// sendWrite returns the committed version.
func (s s3Store) sendWrite(ctx context.Context, call s3Request) (uint64, error) {
	header, err := s.send(ctx, call)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(header.Get(versionHeader), 10, 64)
}

func (s s3Store) put(ctx context.Context, k *key, source io.Reader, options client.PutOptions) (uint64, error) {
	return s.sendWrite(ctx, s3Request{
		method: http.MethodPut, path: k.getPath(), header: s.newWriteHeader(options.Identity, options.Condition),
		body: source, size: options.Size,
	})
}

func (s s3Store) putParts(
	ctx context.Context, k *key, parts []*io.SectionReader, options client.PutOptions,
) (uint64, error) {
	var upload struct {
		ID string `xml:"UploadId"`
	}
	path := k.getPath()
	creation := s3Request{method: http.MethodPost, path: path, query: url.Values{"uploads": {""}}, document: &upload}
	_, err := s.send(ctx, creation)
	if err != nil {
		return 0, err
	}
	document := "<CompleteMultipartUpload>"
	for index, part := range parts {
		query := url.Values{"uploadId": {upload.ID}, "partNumber": {strconv.Itoa(index + 1)}}
		call := s3Request{method: http.MethodPut, path: path, query: query, body: part, size: part.Size()}
		header, err := s.send(ctx, call)
		if err != nil {
			return 0, err
		}
		document += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, header.Get("ETag"))
	}
	body := strings.NewReader(document + "</CompleteMultipartUpload>")
	return s.sendWrite(ctx, s3Request{
		method: http.MethodPost, path: path, query: url.Values{"uploadId": {upload.ID}},
		header: s.newWriteHeader(options.Identity, options.Condition), body: body, size: body.Size(),
	})
}

func (s s3Store) remove(ctx context.Context, k *key, options client.DeleteOptions) (client.Outcome, error) {
	header := s.newWriteHeader(options.Identity, options.Condition)
	version, err := s.sendWrite(ctx, s3Request{method: http.MethodDelete, path: k.getPath(), header: header})
	return client.Outcome{Version: version}, err
}

func parseObjectInfo(header http.Header) (info client.ObjectInfo, err error) {
	sizeText := header.Get("Content-Length")
	_, totalText, isRange := strings.Cut(header.Get("Content-Range"), "/")
	if isRange {
		sizeText = totalText
	}
	_, err = fmt.Sscan(header.Get(versionHeader)+" "+sizeText, &info.Version, &info.Size)
	if err == nil {
		// client.ParseWriteID refuses a derived ID.
		err = (*uuid.UUID)(&info.WriteID).UnmarshalText([]byte(header.Get(writeIDHeader)))
	}
	return info, err
}

func (s s3Store) open(ctx context.Context, k *key, byteRange *client.Range) (client.ObjectInfo, io.ReadCloser, error) {
	header := http.Header{}
	if byteRange != nil {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", byteRange.Offset, byteRange.Offset+byteRange.Length-1))
	}
	response, err := s.start(ctx, s3Request{method: http.MethodGet, path: k.getPath(), header: header})
	if errors.Is(err, client.ErrPreconditionFailed) && byteRange != nil && byteRange.Offset > 0 {
		err = errRangeRefused
	}
	if err != nil {
		return client.ObjectInfo{}, nil, err
	}
	info, err := parseObjectInfo(response.Header)
	if err != nil {
		return info, nil, errors.Join(err, response.Body.Close())
	}
	return info, s3Body{response.Body}, nil
}

// s3Body classifies the failure of a response that has begun, which carries no cause.
type s3Body struct{ io.ReadCloser }

func (b s3Body) Read(data []byte) (int, error) {
	count, err := b.ReadCloser.Read(data)
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure.
		err = fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	return count, err
}

func (s s3Store) stat(ctx context.Context, k *key) (client.ObjectInfo, error) {
	header, err := s.send(ctx, s3Request{method: http.MethodHead, path: k.getPath()})
	if err != nil {
		return client.ObjectInfo{}, err
	}
	return parseObjectInfo(header)
}

func (s s3Store) list(ctx context.Context, bucket string, options client.ListOptions) (client.Page, error) {
	var result struct {
		IsTruncated bool
		Contents    []client.ListEntry
	}
	query := url.Values{
		"list-type": {"2"}, "prefix": {options.Prefix}, "start-after": {options.StartAfter},
		"max-keys": {strconv.Itoa(options.Limit)},
	}
	_, err := s.send(ctx, s3Request{method: http.MethodGet, path: bucket, query: query, document: &result})
	return client.Page{Entries: result.Contents, IsTruncated: result.IsTruncated}, err
}
