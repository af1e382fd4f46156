package statuspage

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func fetchPage(t *testing.T, page *httptest.Server, method, keyID, secret string) (statusCode int, body string) {
	request, err := http.NewRequestWithContext(t.Context(), method, page.URL, nil)
	require.NoError(t, err)
	if keyID != "" {
		request.SetBasicAuth(keyID, secret)
	}
	response, err := page.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NotContains(t, string(content), testSecret)
	return response.StatusCode, string(content)
}

func TestOnlyAdministratorsMayReadThePage(t *testing.T) {
	page := startPage(t, newTestStatus(8, 3, 16), nil)
	for _, test := range []struct {
		method, keyID, secret string
		expectedCode          int
	}{
		{http.MethodGet, "", "", http.StatusUnauthorized},
		{http.MethodGet, "admin", "wrong", http.StatusUnauthorized},
		{http.MethodGet, "unknown", "", http.StatusUnauthorized},
		{http.MethodGet, "revoked", "", http.StatusUnauthorized},
		{http.MethodGet, protocol.NodeKeyID, testSecret, http.StatusUnauthorized},
		{http.MethodGet, "reader", testSecret, http.StatusUnauthorized},
		{http.MethodPost, "admin", testSecret, http.StatusMethodNotAllowed},
	} {
		statusCode, body := fetchPage(t, page, test.method, test.keyID, test.secret)
		require.Equal(t, test.expectedCode, statusCode, test)
		require.NotContains(t, body, "storage-1")
	}
}

func TestPageShowsTheClusterState(t *testing.T) {
	statusCode, body := fetchPage(t, startPage(t, newTestStatus(8, 3, 16), nil), http.MethodGet, "admin", testSecret)
	require.Equal(t, http.StatusOK, statusCode)
	for _, expected := range []string{
		">9 of 11<", ">6,150&#43;<", ">15,000,000 in the shards with a leader<",
		"waiting for 1 shards without a leader", "silent for at least 11m40s",
		"shard 1: no leader", "results: read write",
	} {
		require.Contains(t, body, expected)
	}
	// html/template replaces a value that it cannot escape with ZgotmplZ.
	for _, unexpected := range []string{markupKeyName, markupNodeName, "ZgotmplZ", "NaN", "revoked"} {
		require.NotContains(t, body, unexpected)
	}
}

func TestPageShowsClockSkew(t *testing.T) {
	status := newTestStatus(8, 3, 16)
	status.Nodes[0].ClockSkewMs = 90_000
	_, body := fetchPage(t, startPage(t, status, nil), http.MethodGet, "admin", testSecret)
	require.Contains(t, body, "clock 1m30s ahead")
}

func TestPageWithoutHistoryOrReports(t *testing.T) {
	status := newTestStatus(8, 3, 16)
	status.History = nil
	status.Map.Disks = nil
	for _, group := range status.Groups {
		group.LeaderNodeId = 0
		group.Report = nil
	}
	statusCode, body := fetchPage(t, startPage(t, status, nil), http.MethodGet, "admin", testSecret)
	require.Equal(t, http.StatusOK, statusCode)
	require.Contains(t, body, "no history yet")
	require.Contains(t, body, `<b class="warning">?</b><small>? unreadable; 16 shards are not yet counted`)
	require.Contains(t, body, "puts are refused")
	require.NotContains(t, body, "NaN")
}

func TestControlFailureIsReported(t *testing.T) {
	page := startPage(t, newTestStatus(8, 3, 16), protocol.Errorf(protocol.Code_INTERNAL, "injected failure"))
	statusCode, body := fetchPage(t, page, http.MethodGet, "admin", testSecret)
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Contains(t, body, "injected failure")
}

func TestSharedFileSystemCountsOnce(t *testing.T) {
	status := newTestStatus(8, 3, 16)
	for _, disk := range status.Map.Disks {
		disk.MountPoint = "/mnt"
	}
	_, body := fetchPage(t, startPage(t, status, nil), http.MethodGet, "admin", testSecret)
	// Six active servers have 16 TiB each.
	require.Contains(t, body, "free of 96 TiB")
	require.Contains(t, body, "of 96 TiB used")
}
