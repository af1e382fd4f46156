//go:build known

package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/rangeguard"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// requireMissedOverwrite sends a GET that continues a read of an earlier version.
func (f *fixture) requireMissedOverwrite(description string, headers ...string) {
	status := f.send("GET /runs/key", nil, headers...).status
	require.Contains(f, []int{http.StatusOK, http.StatusPartialContent, http.StatusPreconditionFailed}, status)
	testutil.RequireKnownIssue(f.T, status != http.StatusPreconditionFailed, description)
}

func TestKnownIssueRepeatedGetOfSmallObjectReturnsOtherVersion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent(awsCopyAgent)
		f.overwriteSmallKey(1)
		reader.send("HEAD /runs/key", nil).requireOK()
		reader.send("GET /runs/key", nil).requireOK()
		f.overwriteSmallKey(2)
		reader.requireMissedOverwrite("a repeated GET of a small object returned another version")
	})
}

func TestKnownIssueLostSessionLetsLastRangeOfPyarrowContinueInOtherVersion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent(cppSDKAgent)
		f.overwriteKey()
		reader.send("HEAD /runs/key", nil).requireOK()
		reader.send("GET /runs/key", nil, "Range: bytes=0-241663").requireStatus(http.StatusPartialContent)
		f.restartMetadataServers()
		f.overwriteKey()
		reader.sendListing()
		reader.requireMissedOverwrite("after a lost session and a listing, the last range had another version",
			"Range: bytes=241664-307199")
	})
}

func TestKnownIssueReaderContinuesInOtherVersionAfterIdleTimeout(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.requireContent("/runs/key", f.overwriteKey())
		f.overwriteKey()
		time.Sleep(rangeguard.IdleTimeout + 2*time.Minute)
		f.requireMissedOverwrite("after a pause of an hour, a range had another version", laterRange)
	})
}
