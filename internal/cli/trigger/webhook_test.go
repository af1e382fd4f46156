package trigger

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const secret = "s3cr3t"

// startWebhook returns a webhook whose URL has secrets in every part but the host.
func startWebhook(t *testing.T, headerPath string, handler http.HandlerFunc) (*Webhook, *httptest.Server) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	rawURL := strings.Replace(server.URL, "//", "//user:"+secret+"@", 1) + "/" + secret + "?token=" + secret
	webhook, err := NewWebhook(rawURL, headerPath)
	require.NoError(t, err)
	return webhook, server
}

func requireErrorWithoutSecret(t *testing.T, err error, expected string) {
	t.Helper()
	require.ErrorContains(t, err, expected)
	require.NotContains(t, err.Error(), secret)
}

func TestWebhookPostsTheEventWithCurrentHeaders(t *testing.T) {
	event := Event{Bucket: "runs", Key: "a\"\n/manifest.json", Version: 7, Prefix: "a\"\n", IdempotencyKey: "id"}
	headerPath := filepath.Join(t.TempDir(), "headers")
	require.NoError(t, os.WriteFile(headerPath, nil, 0o600))
	authorizations := make(chan string, 1)
	webhook, _ := startWebhook(t, headerPath, func(response http.ResponseWriter, request *http.Request) {
		var received Event
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&received))
		assert.Equal(t, event, received)
		assert.Equal(t, "POST /"+secret+"?token="+secret, request.Method+" "+request.RequestURI)
		assert.Equal(t, "application/json", request.Header.Get("Content-Type"))
		assert.Equal(t, "id", request.Header.Get("Idempotency-Key"))
		authorizations <- request.Header.Get("Authorization")
		response.WriteHeader(http.StatusAccepted)
	})
	require.NoError(t, webhook.SendEvent(t.Context(), event))
	require.Equal(t, "Basic dXNlcjpzM2NyM3Q=", <-authorizations)

	require.NoError(t, os.WriteFile(headerPath, []byte("X-Site: 1\r\n\nauthorization: Bearer new\n"), 0o600))
	require.NoError(t, webhook.SendEvent(t.Context(), event))
	require.Equal(t, "Bearer new", <-authorizations)

	require.NoError(t, os.WriteFile(headerPath, []byte("X-Site: 1\nBearer "+secret), 0o600))
	requireErrorWithoutSecret(t, webhook.SendEvent(t.Context(), event), "line 2 of")
}

func TestWebhookFailsForEveryOtherStatus(t *testing.T) {
	for statusCode, expected := range map[int]string{
		http.StatusFound:              "status 302 Found; redirects are not followed",
		http.StatusPermanentRedirect:  "status 308",
		http.StatusUnauthorized:       "status 401",
		http.StatusServiceUnavailable: "status 503",
	} {
		webhook, _ := startWebhook(t, "", func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/"+secret {
				return
			}
			response.Header().Set("Location", "/login?next="+secret)
			response.Header().Set("Retry-After", "120")
			response.WriteHeader(statusCode)
			_, _ = io.WriteString(response, request.RequestURI)
		})
		err := webhook.SendEvent(t.Context(), Event{})
		requireErrorWithoutSecret(t, err, expected)
		require.InDelta(t, 120, computeRetryDelay(0, err).Seconds(), 0)
	}
}

func TestWebhookFailsWithoutAResponse(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	webhook, _ := startWebhook(t, "", func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		cancel()
		<-request.Context().Done()
	})
	requireErrorWithoutSecret(t, webhook.SendEvent(ctx, Event{}), "context canceled")

	webhook, server := startWebhook(t, "", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	requireErrorWithoutSecret(t, webhook.SendEvent(t.Context(), Event{}), "post to "+server.URL+": ")
}

func TestWebhookRefusesInvalidSettings(t *testing.T) {
	invalidURLs := []string{"", secret, "ftp://127.0.0.1/" + secret, "http:///" + secret, "http://a:" + secret}
	for _, rawURL := range invalidURLs {
		_, err := NewWebhook(rawURL, "")
		requireErrorWithoutSecret(t, err, "URL is invalid")
	}
	for _, headerPath := range []string{t.TempDir(), filepath.Join(t.TempDir(), "absent")} {
		_, err := NewWebhook("http://127.0.0.1/", headerPath)
		require.ErrorContains(t, err, "read the webhook's headers")
	}
}

func TestWebhookSendsHostAndOmitsComments(t *testing.T) {
	headerPath := filepath.Join(t.TempDir(), "headers")
	content := "\ufeffHost: lims.example.org\r\n#Authorization: Bearer old\n # comment\n"
	require.NoError(t, os.WriteFile(headerPath, []byte(content), 0o600))
	requests := make(chan *http.Request, 1)
	webhook, _ := startWebhook(t, headerPath, func(_ http.ResponseWriter, request *http.Request) {
		requests <- request
	})
	require.NoError(t, webhook.SendEvent(t.Context(), Event{}))
	request := <-requests
	require.Equal(t, "lims.example.org", request.Host)
	require.NotContains(t, request.Header, "#authorization")

	for _, content := range []string{"Host:", "Host: a\nHost: b", "Host: https://" + secret + "/"} {
		require.NoError(t, os.WriteFile(headerPath, []byte(content), 0o600))
		requireErrorWithoutSecret(t, webhook.SendEvent(t.Context(), Event{}), "the header Host")
	}
}

func TestWebhookOpensAConnectionForEachTry(t *testing.T) {
	addresses := make(chan string, 2)
	webhook, _ := startWebhook(t, "", func(_ http.ResponseWriter, request *http.Request) {
		addresses <- request.RemoteAddr
	})
	require.NoError(t, webhook.SendEvent(t.Context(), Event{}))
	require.NoError(t, webhook.SendEvent(t.Context(), Event{}))
	firstAddress := <-addresses
	require.NotEqual(t, firstAddress, <-addresses)
}

func TestWebhookErrorQuotesNoMalformedResponse(t *testing.T) {
	for _, response := range []string{secret, "HTTP/1.1 500 Error\r\nSet-Cookie " + secret} {
		webhook, _ := startWebhook(t, "", func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			connection, _, err := http.NewResponseController(writer).Hijack()
			if err == nil {
				_, _ = io.WriteString(connection, response+"\r\n\r\n")
				_ = connection.Close()
			}
		})
		requireErrorWithoutSecret(t, webhook.SendEvent(t.Context(), Event{}), "violates HTTP")
	}
}
