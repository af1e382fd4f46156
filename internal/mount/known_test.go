//go:build known

package mount

import (
	"fmt"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// These tests send the requests in the kernel's order.

func TestKnownIssueLateReaderSharesTheFailureOfAPage(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		in := f.openData()
		f.startOutage()
		for range maxReadAttempts {
			f.measureRead(in, fuse.EIO)
		}
		f.cluster.Network.Heal()
		in.Pid++
		_, status := f.Read(nil, in, make([]byte, in.Size))
		testutil.RequireKnownIssue(t, status == fuse.EIO, "the first read of another thread has failed at once")
	})
}

func TestKnownIssueSlowLookupReturnsESTALEForAnAbsentName(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.setReplyDelay(2 * deferralDelay)
		// The kernel does not repeat the last lookup of mkdir.
		_, status := f.sendLookup(firstThreadID, "absent")
		testutil.RequireKnownIssue(t, status == statusStale, "mkdir gets ESTALE, expected EROFS")
	})
}

func TestKnownIssueSlowLookupUsesTheRetryOfAnOpen(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42")
		f.setReplyDelay(2 * deferralDelay)
		_, firstStatus := f.sendLookup(firstThreadID, "42")
		file := f.requireLookup(f.requireLookup(fuse.FUSE_ROOT_ID, "42").NodeId, "data")
		_, err := f.store.DeletePrefix(f.Context(), testBucket, "42", client.DeletePrefixOptions{})
		require.NoError(t, err)
		f.publishFile("42", []byte("replacement"))
		secondStatus := f.Open(nil, &fuse.OpenIn{InHeader: newHeader(file.NodeId, firstThreadID)}, &fuse.OpenOut{})
		testutil.RequireKnownIssue(t, (firstStatus == statusStale) && (secondStatus == statusStale),
			"both walks of one open have ended with ESTALE")
	})
}

func TestKnownIssueOldKernelResolvesADirectoryInAnOutage(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42")
		f.requireLookup(fuse.FUSE_ROOT_ID, "42")
		f.startOutage()
		// An open with O_PATH sends no GETATTR afterwards.
		_, status := f.sendLookup(firstThreadID, "42")
		testutil.RequireKnownIssue(t, status == fuse.OK, "a failed revalidation has succeeded")
	})
}

func TestKnownIssueThreadsOfAnotherPIDNamespaceWaitInTurn(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.startOutage()
		startTime := time.Now()
		for range 3 {
			f.sendLookup(0, "42")
		}
		duration := time.Since(startTime)
		testutil.RequireKnownIssue(t, duration > 2*objectio.DefaultTimeout,
			fmt.Sprintf("the third thread has waited for %s", duration))
	})
}

func TestKnownIssueUnchangedDirectoryGetsANewTime(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42")
		f.listNames(fuse.FUSE_ROOT_ID)
		buildTime := time.Now()
		f.walkRoot("42", 6*time.Second)
		attributes, _ := f.sendGetAttr(fuse.FUSE_ROOT_ID, firstThreadID)
		isChanged := attributes.ModTime().After(buildTime)
		testutil.RequireKnownIssue(t, isChanged, "the directory is newer than a target that was built from it")
	})
}
