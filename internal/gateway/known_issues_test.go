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

func TestKnownIssueSecondMcProcessLetsSelfCopyRestoreOldVersion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		mc := f.withUserAgent(mcAgent)
		f.setVersioning("Enabled").requireOK()
		f.overwriteSmallKey(1)
		versionID := mc.send("HEAD /runs/key", nil).requireOK().getVersionID()
		f.overwriteSmallKey(2)
		mc.send("GET /runs?versions", nil).requireOK()
		status := mc.copyOwnVersion(versionID).status
		require.Contains(f, []int{http.StatusOK, http.StatusPreconditionFailed}, status)
		testutil.RequireKnownIssue(f.T, status == http.StatusOK, "after another mc's listing, a copy undid a put")
	})
}

func TestKnownIssueUnrecognizedMcDeletesTruncatedSource(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		mc := f.withUserAgent("storage-tool/1.0")
		f.overwriteSmallKey(1)
		mc.send("HEAD /runs/key", nil).requireOK()
		mc.requireContent("/runs/key", f.overwriteKey())
		testutil.RequireKnownIssue(f.T, len(mc.deleteInBatch("key")) == 0, "mc mv deleted a source that had grown")
	})
}

func TestKnownIssueCompletionWithoutInvocationIDGetsEarlierRefusal(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		part := []byte("part")
		f.put("/runs/key", nil)
		upload := f.stageUpload("/runs/key", [][]byte{part})
		f.send("POST "+upload, formatCompletion(part), "If-None-Match: *").requireStatus(http.StatusPreconditionFailed)
		f.deletePath("/runs/key")
		status := f.send("POST "+upload, formatCompletion(part), "If-None-Match: *").status
		require.Contains(f, []int{http.StatusOK, http.StatusPreconditionFailed}, status)
		testutil.RequireKnownIssue(f.T, status != http.StatusOK, "a completion got 412 for an absent key")
	})
}

func TestKnownIssueRetryAfterRetentionCommitsAgain(t *testing.T) {
	runWithRetention(t, shortRetention, func(f *fixture) {
		f.put("/runs/key", []byte("first"), invocationHeader, firstTryHeader)
		later := f.put("/runs/key", []byte("later"))
		time.Sleep(4 * shortRetention)
		f.send("PUT /runs/key", []byte("first"), invocationHeader, retryHeader)
		isReplaced := f.send("HEAD /runs/key", nil).requireOK().getVersion() != later.getVersion()
		testutil.RequireKnownIssue(f.T, isReplaced, "a retry after write_id_retention replaced a later put")
	})
}

// The try without an invocation ID substitutes for one through a gateway of v0.5.0, which ignores that ID here.
func TestKnownIssueCompletionThroughTwoReleasesIsRefusedAndCommits(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		part := []byte("part")
		f.put("/runs/key", nil)
		upload := f.stageUpload("/runs/key", [][]byte{part})
		completeUpload := func(headers ...string) reply {
			return f.send("POST "+upload, formatCompletion(part), append(headers, "If-None-Match: *")...)
		}
		completeUpload(invocationHeader + "first").requireStatus(http.StatusPreconditionFailed)
		f.deletePath("/runs/key")
		isRefused := completeUpload().status == http.StatusPreconditionFailed
		f.requireAbsent("/runs/key")
		completeUpload(invocationHeader + "second").requireOK()
		f.requireContent("/runs/key", part)
		testutil.RequireKnownIssue(f.T, isRefused, "one try of a completion got 412, and its delayed try committed")
	})
}
