//go:build known

package client_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// Once the intent has expired, the stored state equals that of a finished upload of fewer files.
func TestKnownIssuePublishInPlaceCommitsAnAbandonedUpload(t *testing.T) {
	const stageTimeout = 20 * time.Second
	shortenTimeout := func(options *simcluster.Options) { options.Settings.StageTimeout.Duration = stageTimeout }
	runInConfiguredCluster(t, shortenTimeout, func(t *testing.T, f *fixture) {
		f.putData("run/first", nil)
		f.abandonClaim(writeRun(t, newRunFiles("first", "", "second", "ACGT", "third", "ACGT")), bucket, "run")
		require.NoError(t, f.deleteKey("run/third"))
		time.Sleep(3 * stageTimeout)
		_, err := f.publishInPlace("run")
		testutil.RequireKnownIssue(t, err == nil, "a part of the files is a run")
	})
}

// The same system calls could come from one run that replaces its files.
func TestKnownIssuePublishUntilFollowsADirectoryThatIsReusedWithoutAMarker(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, newRunFiles("RunInfo.xml", "first", "reads", "ACGT"))
		p := f.startPublisher(f.store, bucket, directory, client.PublishOptions{})
		time.Sleep(settleTime)
		require.NoError(t, errors.Join(os.Remove(directory+"/RunInfo.xml"), os.Remove(directory+"/reads")))
		writeAt(t, directory+"/RunInfo.xml", 0, 100)
		writeMarker(t, directory)
		p.done.Wait()
		testutil.RequireKnownIssue(t, p.err == nil, "the next run is published")
	})
}

// The copy stalls between two files, so it has none open.
func TestKnownIssuePublishUntilCommitsAStalledCopy(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		writeMarker(t, directory)
		writeAt(t, directory+"/first", 0, 100)
		p := f.startPublisher(f.store, bucket, directory, client.PublishOptions{})
		time.Sleep(time.Minute)
		writeAt(t, directory+"/second", 0, 100)
		p.done.Wait()
		require.NoError(t, p.err)
		testutil.RequireKnownIssue(t, len(p.run.Manifest.Files) == 2, "the run lacks the copy's last file")
	})
}

// Of the verified state, only the visible files remain.
func TestKnownIssueEarlierAbortOfAKilledCommitBlocksThePrefix(t *testing.T) {
	runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", writeOnceCreateGrant)
		p := i.killAfterFirstCommit()
		require.NoError(t, i.abortLikeRelease5(p.prefix+"/"))
		writeAt(t, p.directory+"/"+visiblePath, 0, 100)
		store, _ := i.newPublisherClient("retry")
		_, err := store.Publish(f.ctx, p.directory, i.bucket, p.prefix, client.PublishOptions{})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		testutil.RequireKnownIssue(t, !i.hasObject(p.prefix+"/manifest.json"), "the prefix can hold no run")
	})
}

// Without an object below the prefix, rm --recursive of v0.5.0 sends only this listing.
func TestKnownIssueEarlierRemovalOfAnEmptyPrefixKeepsItsCommit(t *testing.T) {
	runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", readCreateGrant)
		p := i.killBeforeCommits(generateSpreadRun(false))
		page, err := f.store.GetObjectClient().ListObserved(f.ctx, bucket, p.prefix+"/", "")
		require.NoError(t, err)
		require.Empty(t, page.Objects)
		time.Sleep(resolutionTime)
		testutil.RequireKnownIssue(t, i.hasObject(p.prefix+"/manifest.json"), "the removed run is published")
	})
}

// The record only declares the size of a manifest of a million files.
func TestKnownIssueKilledCommitOfALargeRunKeepsItsSpace(t *testing.T) {
	runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
		content := &protocol.CommitRecordContent{ManifestBytes: 200 << 20}
		require.NoError(t, storeRecord(f.ctx, f.store.GetObjectClient(), "run/", content))
		time.Sleep(resolutionTime)
		testutil.RequireKnownIssue(t, len(f.listRunUploads(bucket)) > 0, "the run upload remains")
	})
}
