package client_test

import (
	"errors"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func newTwoFileRun() fstest.MapFS {
	return fstest.MapFS{"Analysis/report": {Data: []byte("report")}, "reads": {Data: []byte("reads")}}
}

// publishWithPause calls pause once every file has been stored or compared.
func (f *fixture) publishWithPause(directory, prefix string, pause func()) (client.RunInfo, error) {
	pause = sync.OnceFunc(pause)
	options := client.PublishOptions{Progress: func(progress client.Progress) {
		if progress.DoneFileCount == progress.TotalFileCount {
			pause()
		}
	}}
	return f.store.Publish(f.ctx, directory, bucket, prefix, options)
}

func TestRepeatedPublishCommitsARemovedManifestAgain(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, newTwoFileRun())
		f.publishFiles(bucket, "run", newTwoFileRun())
		run, err := f.publishWithPause(directory, "run", func() { f.deletePrefix(bucket, "run") })
		require.NoError(t, err)
		require.Equal(t, 2, run.TransferredCount)
		require.NoError(t, f.verifyStoredRun(bucket, "run"))
	})
}

func TestUnfinishedPublishKeepsItsFilesFromExpiry(t *testing.T) {
	runSlowInCluster(t, func(t *testing.T, f *fixture) {
		rules := []client.LifecycleRule{{ObjectAge: 2 * time.Minute}}
		require.NoError(t, f.store.UpdateBucket(f.ctx, bucket, client.BucketUpdate{LifecycleRules: &rules}))
		pause := func() { time.Sleep(stageTimeout + time.Minute) }
		run, err := f.publishWithPause(writeRun(t, newTwoFileRun()), "run", pause)
		require.NoError(t, err)
		require.Equal(t, 2, run.TransferredCount)
		require.NoError(t, f.verifyStoredRun(bucket, "run"))
	})
}

func TestDeletePrefixRefusesFilesOfAnEnclosingRun(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.publishFiles(bucket, "run", newTwoFileRun())
		f.putData("manifest.json", []byte("another program's file"))
		f.putData("run/Analysis2/unlisted", nil)
		deleted, err := f.store.DeletePrefix(f.ctx, bucket, "run/Analysis", client.DeletePrefixOptions{})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.ErrorContains(t, err, `"run/manifest.json"`)
		require.Zero(t, deleted)

		f.deletePrefix(bucket, "run/Analysis2")
		f.requireAbsent("run/Analysis2/unlisted")
		require.NoError(t, f.verifyStoredRun(bucket, "run"))
	})
}

func TestDeletePrefixKeepsRunsThatArePublishedMeanwhile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for _, test := range []struct {
			prefix      string
			expectedErr error
		}{{"project/new", nil}, {"project/old", client.ErrPreconditionFailed}} {
			f.publishFiles(bucket, "project/old", newTwoFileRun())
			// The first report follows the first listing.
			publish := sync.OnceFunc(func() { f.publishFiles(bucket, test.prefix, newTwoFileRun()) })
			options := client.DeletePrefixOptions{Progress: func(client.Progress) { publish() }}
			_, err := f.store.DeletePrefix(f.ctx, bucket, "project", options)
			require.ErrorIs(t, err, test.expectedErr)
			require.NoError(t, f.verifyStoredRun(bucket, test.prefix))
		}
	})
}

func TestPublishAdvisesNoDeleteOfAnotherRunsFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.publishFiles(bucket, "project/run", newTwoFileRun())
		for prefix, path := range map[string]string{"project/run/Analysis": "report", "project": "run/reads"} {
			_, err := f.publishRun(writeRun(t, fstest.MapFS{path: {Data: []byte("other")}}), prefix)
			require.ErrorIs(t, err, client.ErrPreconditionFailed)
			require.ErrorContains(t, err, `belongs to the published run of "project/run/manifest.json"`)
			_, advisesDelete := errors.AsType[*client.PublishConflictError](err)
			require.False(t, advisesDelete)
		}
	})
}

func TestRepeatedPublishAdvisesNoDeleteOfAnotherRunsFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, newRunFiles("lane/reads", "earlier"))
		_, err := f.publishRun(directory, "run")
		require.NoError(t, err)
		require.NoError(t, f.deleteKey("run/lane/reads"))
		f.publishFiles(bucket, "run/lane", newRunFiles("reads", "later"))
		_, err = f.publishRun(directory, "run")
		require.ErrorContains(t, err, `belongs to the published run of "run/lane/manifest.json"`)

		require.NoError(t, f.deleteKey("run/lane/manifest.json"))
		openIntent := func() uint64 {
			operation := &protocol.Command_OpenIntent{OpenIntent: &protocol.OpenIntent{}}
			return f.proposeCommand("run/lane/manifest.json", &protocol.Command{Operation: operation}).IntentIndex
		}
		intentIndex := openIntent()
		_, err = f.publishRun(directory, "run")
		require.ErrorContains(t, err, "delete the object")
		require.NotEqual(t, intentIndex, openIntent(), "the intent still admits a delayed commit")
	})
}
