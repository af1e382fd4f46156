//go:build known

package client_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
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
func TestKnownIssueAbortOfAnInterruptedCommitBlocksThePrefix(t *testing.T) {
	runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", admin.Grant{Bucket: writeOnceBucket, CanCreate: true})
		killed := i.killAtEachRequest()
		p := killed[slices.IndexFunc(killed, func(p *interruptedPublish) bool {
			_, err := f.store.Stat(f.ctx, i.bucket, p.prefix+"/reads")
			return err == nil
		})]
		info := client.RunUploadInfo{Bucket: i.bucket, Prefix: p.prefix + "/", Owner: i.accessKey}
		require.NoError(t, f.store.AbortRunUpload(f.ctx, info))
		rewriteFiles(t, p.directory, generateSpreadRun(true))
		store, _ := i.newPublisherClient("retry")
		_, err := store.Publish(f.ctx, p.directory, i.bucket, p.prefix, client.PublishOptions{})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		_, err = f.store.Stat(f.ctx, i.bucket, p.prefix+"/manifest.json")
		testutil.RequireKnownIssue(t, errors.Is(err, client.ErrNotFound), "the prefix can hold no run")
	})
}

// The members must outlast stage_timeout, since only they can complete the visible files.
func TestKnownIssueKilledCommitKeepsItsSpace(t *testing.T) {
	runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
		f.newInterruptionTest("sequencer", readCreateGrant).listRecordedPublishes()
		hasFiles := func(info client.RunUploadInfo) bool { return info.Size > 0 }
		isKept := slices.ContainsFunc(f.listRunUploads(bucket), hasFiles)
		testutil.RequireKnownIssue(t, isKept, "invisible files remain after three times stage_timeout")
	})
}
