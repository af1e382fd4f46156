//go:build known

package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueRepeatedGetReturnsSmallVersionAfterLostSession(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent(awsCopyAgent)
		content := f.overwriteKey()
		reader.send("HEAD /runs/key", nil).requireOK()
		reader.requireContent("/runs/key", content)
		f.overwriteSmallKey(1)
		time.Sleep(2 * time.Second)
		f.restartMetadataServers()
		status := reader.send("GET /runs/key", nil).status
		require.Contains(f, []int{http.StatusOK, http.StatusPreconditionFailed}, status)
		testutil.RequireKnownIssue(f.T, status == http.StatusOK,
			"a repeated GET of a large object returned a small version after the loss of its read session")
	})
}
