package trigger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/curlew-genomics/cpstore/internal/base/buildinfo"
)

// maxHeaderFileBytes bounds the read of a wrong file.
const maxHeaderFileBytes = 64 << 10

// headerLinePattern has the token and the field value of RFC 9110.
var headerLinePattern = regexp.MustCompile("^([-!#$%&'*+.^_`|~0-9A-Za-z]+):([^\x00-\x08\x0a-\x1f\x7f]*)$")

// hostPattern accepts only values that net/http sends. It would send an invalid one as an empty header.
var hostPattern = regexp.MustCompile(`^[-._:\[\]0-9A-Za-z]+$`)

// Webhook is a Receiver that posts each event as JSON. Every part of its URL besides the scheme and the host may be a
// secret, as may the headers and the response, so its errors contain none of them.
type Webhook struct {
	url *url.URL
	// headerPath may be empty. The file is read for each try, so that a token can be replaced meanwhile.
	headerPath string
	transport  *http.Transport
}

// NewWebhook validates the URL, and the file of additional headers unless headerPath is empty.
func NewWebhook(rawURL, headerPath string) (*Webhook, error) {
	parsed, err := url.Parse(rawURL)
	if (err != nil) || ((parsed.Scheme != "http") && (parsed.Scheme != "https")) || (parsed.Hostname() == "") {
		return nil, errors.New("the webhook's URL is invalid, expected http://HOST[/PATH] or https://HOST[/PATH]")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	// A timeout of HTTP/2 keeps its connection, so every later try would use a dead one.
	transport.DisableKeepAlives = true
	w := &Webhook{url: parsed, headerPath: headerPath, transport: transport}
	_, err = w.readHeaders()
	return w, err
}

// readHeaders parses the file of headers, which has a line "Name: value" for each. "#" begins a comment line.
func (w *Webhook) readHeaders() (http.Header, error) {
	header := http.Header{}
	if w.headerPath == "" {
		return header, nil
	}
	// A pipe, as from a shell's <(...), would be empty from the second read on.
	info, err := os.Stat(w.headerPath)
	if (err == nil) && (!info.Mode().IsRegular() || (info.Size() > maxHeaderFileBytes)) {
		err = fmt.Errorf("%q is not a regular file of at most %d bytes", w.headerPath, maxHeaderFileBytes)
	}
	var content []byte
	if err == nil {
		content, err = os.ReadFile(w.headerPath)
	}
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	if err != nil {
		return nil, fmt.Errorf("read the webhook's headers: %w", err)
	}
	for index, line := range strings.Split(string(content), "\n") {
		line = strings.TrimSpace(line)
		if (line == "") || strings.HasPrefix(line, "#") {
			continue
		}
		match := headerLinePattern.FindStringSubmatch(line)
		if match == nil {
			return nil, fmt.Errorf(`line %d of %q is invalid, expected "Name: value"`, index+1, w.headerPath)
		}
		header.Add(match[1], strings.TrimSpace(match[2]))
	}
	hosts := header.Values("Host")
	if (len(hosts) > 1) || ((len(hosts) == 1) && !hostPattern.MatchString(hosts[0])) {
		return nil, fmt.Errorf("the header Host in %q is invalid, expected one HOST[:PORT] in ASCII", w.headerPath)
	}
	return header, nil
}

// SendEvent succeeds for a response with a status from 200 to 299.
func (w *Webhook) SendEvent(ctx context.Context, event Event) error {
	header, err := w.readHeaders()
	if err != nil {
		return err
	}
	body, _ := json.Marshal(event) // Strings and integers always encode.
	var hasResponseByte atomic.Bool
	trace := &httptrace.ClientTrace{GotFirstResponseByte: func() { hasResponseByte.Store(true) }}
	ctx = httptrace.WithClientTrace(ctx, trace)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url.String(), bytes.NewReader(body))
	if err != nil {
		return w.wrapError(errors.Unwrap(err)) // The outer error quotes the URL.
	}
	request.Header = header
	request.Host = cmp.Or(header.Get("Host"), request.Host) // net/http ignores Host in Header.
	header.Set("Content-Type", "application/json")
	header.Set("Idempotency-Key", event.IdempotencyKey)
	header.Set("User-Agent", "cpstore/"+buildinfo.GetVersion())
	if (w.url.User != nil) && (header.Get("Authorization") == "") {
		password, _ := w.url.User.Password()
		request.SetBasicAuth(w.url.User.Username(), password)
	}
	// Unlike an http.Client, a transport quotes no URL in its errors, and follows no redirect. That could turn the
	// POST into a GET, whose success, as of a login page, would acknowledge the event.
	response, err := w.transport.RoundTrip(request)
	if (err != nil) && hasResponseByte.Load() {
		// The transport's error quotes the malformed line.
		err = cmp.Or(ctx.Err(), errors.New("the response is incomplete, or violates HTTP"))
	}
	if err != nil {
		return w.wrapError(err)
	}
	defer response.Body.Close()
	if response.StatusCode/100 == 2 {
		return nil
	}
	return w.wrapError(&statusError{response.StatusCode, parseRetryAfter(response.Header.Get("Retry-After"))})
}

func (w *Webhook) wrapError(err error) error {
	return fmt.Errorf("post to %s://%s: %w", w.url.Scheme, w.url.Host, err)
}

// statusError is a response that does not acknowledge the event.
type statusError struct {
	statusCode int
	retryAfter time.Duration
}

func (e *statusError) Error() string {
	message := strings.TrimSpace(fmt.Sprintf("status %d %s", e.statusCode, http.StatusText(e.statusCode)))
	if e.statusCode/100 == 3 {
		return message + "; redirects are not followed, so pass the final URL"
	}
	return message
}

// parseRetryAfter accepts seconds or a date. The result is not positive for any other value.
func parseRetryAfter(value string) time.Duration {
	seconds, err := strconv.ParseUint(value, 10, 32)
	if err == nil {
		return time.Duration(seconds) * time.Second
	}
	date, _ := http.ParseTime(value)
	return time.Until(date)
}
