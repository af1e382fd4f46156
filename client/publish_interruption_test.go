package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const interruptionStageTimeout = 10 * time.Second

func useInterruptionStageTimeout(options *simcluster.Options) {
	options.Settings.StageTimeout.Duration = interruptionStageTimeout
}

// useLongStageTimeout keeps the cluster from finishing a commit record before the test's next call meets it.
// The claims of its publishers, except in a write-once bucket, still end within 3 * interruptionStageTimeout.
func useLongStageTimeout(options *simcluster.Options) {
	options.Settings.StageTimeout.Duration = 5 * time.Minute
}

// runAtEachRequest is for tests that publish once for each request of a publish.
func runAtEachRequest(t *testing.T, test func(t *testing.T, f *fixture)) {
	runConfiguredAtEachRequest(t, useInterruptionStageTimeout, test)
}

func runConfiguredAtEachRequest(t *testing.T, configure func(*simcluster.Options), test func(*testing.T, *fixture)) {
	if testing.Short() {
		t.Skip("publishes dozens of runs")
	}
	runInConfiguredCluster(t, configure, test)
}

// generateSpreadRun returns a run with new content, and files in every shard. With hasLargeFile, one is an upload.
func generateSpreadRun(hasLargeFile bool) fstest.MapFS {
	run := fstest.MapFS{}
	for index := range 8 {
		run[fmt.Sprint("image.t", index)] = &fstest.MapFile{Data: testutil.GenerateBytes(1000 + index)}
	}
	if hasLargeFile {
		run["reads"] = &fstest.MapFile{Data: testutil.GenerateBytes(1 << 20)}
	}
	return run
}

// interruptedPublish is a Publish that interrupt has stopped before one of its requests.
type interruptedPublish struct {
	publisher
	host, prefix, directory string
	files                   fstest.MapFS
	// sentRequests are those before the interruption. isInterrupted is false if the call has ended first.
	sentRequests  []sentRequest
	isInterrupted bool
	// hasCommitted is set by killAtEachRequest if the killed call itself has committed the manifest.
	hasCommitted bool
}

// interruptionTest publishes with one access key. Each call has its own host and prefix.
type interruptionTest struct {
	*fixture
	bucket               string
	accessKey, secretKey string
	options              client.PublishOptions
	// prefixStart distinguishes the prefixes of calls with one interruptionPoint.
	prefixStart string
}

func (f *fixture) newInterruptionTest(name string, grant admin.Grant) *interruptionTest {
	if grant.Bucket == writeOnceBucket {
		err := f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true})
		require.True(f.t, (err == nil) || errors.Is(err, client.ErrBucketExists), err)
	}
	key, err := admin.CreateKey(f.ctx, f.NewRouter("admin"), name, false, []admin.Grant{grant})
	require.NoError(f.t, err)
	return &interruptionTest{fixture: f, bucket: grant.Bucket, accessKey: key.ID, secretKey: key.Secret}
}

func (i *interruptionTest) newPublisherClient(host string) (*client.Client, *requestRecorder) {
	config := i.NewClientConfig(host)
	config.AccessKey, config.SecretKey, config.Timeout = i.accessKey, i.secretKey, time.Hour
	return i.recordRequests(config)
}

// interruptionPoint selects the request with index. If firstName is set, the first request of that name has index 0.
type interruptionPoint struct {
	firstName string
	index     int
}

// isNextRequest requires the mutex of recorder.
func (p interruptionPoint) isNextRequest(recorder *requestRecorder) bool {
	requests := append(slices.Clip(recorder.requests), sentRequest{name: recorder.nextName})
	firstIndex := slices.IndexFunc(requests, func(request sentRequest) bool {
		return (p.firstName == "") || (request.name == p.firstName)
	})
	return (firstIndex >= 0) && (len(recorder.requests) == firstIndex+p.index)
}

// interruptPublish returns once it has called interrupt with the host, before the request of point.
func (i *interruptionTest) interruptPublish(
	files fstest.MapFS, point interruptionPoint, interrupt func(host string),
) *interruptedPublish {
	p := &interruptedPublish{files: files, directory: writeRun(i.t, files)}
	p.prefix = fmt.Sprint(i.prefixStart, "run-", point.firstName, point.index)
	p.host = "publisher-" + p.prefix
	if i.options.Until != "" {
		writeMarker(i.t, p.directory)
		files[instrument.MarkerName] = &fstest.MapFile{}
	}
	store, recorder := i.newPublisherClient(p.host)
	stopped := make(chan bool, 2)
	recorder.beforeRequest = func(int) {
		if point.isNextRequest(recorder) {
			p.sentRequests = recorder.requests
			interrupt(p.host)
			stopped <- true
		}
	}
	var ctx context.Context
	ctx, p.cancel = context.WithCancel(i.ctx)
	p.done.Go(func() {
		p.run, p.err = store.Publish(ctx, p.directory, i.bucket, p.prefix, i.options)
		_ = store.Close()
		stopped <- false
	})
	p.isInterrupted = <-stopped
	return p
}

// killAtEachRequest returns at least one killed publish for each request that a whole one sends. The number of
// requests before the commit varies between publishes, so the second series counts from the commit's first one.
func (i *interruptionTest) killAtEachRequest() []*interruptedPublish {
	return append(i.killFromRequest(""), i.killFromRequest("CommitMembers")...)
}

// killFromRequest kills a publish at each interruptionPoint with firstName.
func (i *interruptionTest) killFromRequest(firstName string) (killed []*interruptedPublish) {
	for point := (interruptionPoint{firstName: firstName}); ; point.index++ {
		p := i.interruptPublish(generateSpreadRun(true), point, i.Network.Crash)
		p.stopPublisher()
		if !p.isInterrupted {
			require.NoError(i.t, p.err)
			return killed
		}
		time.Sleep(10 * time.Millisecond) // Its last requests may be in flight.
		p.hasCommitted = i.hasObject(p.prefix + "/manifest.json")
		killed = append(killed, p)
	}
}

func (i *interruptionTest) hasObject(key string) bool {
	_, err := i.store.Stat(i.ctx, i.bucket, key)
	if err != nil {
		require.ErrorIs(i.t, err, client.ErrNotFound)
	}
	return err == nil
}

// requireStoredRun requires that the run of prefix holds expected.
func (i *interruptionTest) requireStoredRun(prefix string, expected fstest.MapFS) {
	directory := i.t.TempDir()
	_, err := i.store.Download(i.ctx, i.bucket, prefix, directory, client.DownloadOptions{})
	require.NoError(i.t, err, prefix)
	requireRun(i.t, expected, directory)
}

func rewriteFiles(t *testing.T, directory string, files fstest.MapFS) {
	require.NoError(t, instrument.WaitForClockTick(directory))
	for name, file := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), file.Data, 0o600))
	}
}

func TestKilledPublishIsFinishedAfterEveryFileHasChanged(t *testing.T) {
	t.Run("by the retry", func(t *testing.T) { testRetriesOfChangedDirectories(t, useLongStageTimeout) })
	t.Run("by the cluster", func(t *testing.T) { testRetriesOfChangedDirectories(t, useInterruptionStageTimeout) })
}

func testRetriesOfChangedDirectories(t *testing.T, configure func(*simcluster.Options)) {
	t.Parallel()
	for name, test := range map[string]struct {
		grant admin.Grant
		until string
		// hasNewMarker lets the directory hold the next run.
		hasNewMarker bool
	}{
		"create grant": {grant: readCreateGrant},
		"write-once":   {grant: admin.Grant{Bucket: writeOnceBucket, CanRead: true, CanWrite: true}},
		"until":        {grant: admin.Grant{Bucket: writeOnceBucket, CanCreate: true}, until: instrument.MarkerName},
		"next run":     {grant: readCreateGrant, until: instrument.MarkerName, hasNewMarker: true},
	} {
		t.Run(name, func(t *testing.T) {
			runConfiguredAtEachRequest(t, configure, func(t *testing.T, f *fixture) {
				i := f.newInterruptionTest("sequencer", test.grant)
				i.options.Until = test.until
				killed := i.killAtEachRequest()
				time.Sleep(3 * interruptionStageTimeout)
				store, _ := i.newPublisherClient("retry")
				finishedCount := 0
				for _, p := range killed {
					if p.hasCommitted {
						i.requireStoredRun(p.prefix, p.files)
						continue
					}
					changed := generateSpreadRun(true)
					if test.hasNewMarker {
						require.NoError(t, os.Remove(filepath.Join(p.directory, instrument.MarkerName)))
					}
					rewriteFiles(t, p.directory, changed)
					if test.until != "" {
						writeMarker(t, p.directory)
						changed[instrument.MarkerName] = &fstest.MapFile{}
					}
					var warnings error
					options := i.options
					options.OnWarning = func(err error) { warnings = errors.Join(warnings, err) }
					_, err := store.Publish(f.ctx, p.directory, i.bucket, p.prefix, options)
					switch {
					case errors.Is(warnings, client.ErrFileChanged):
						require.NoError(t, err)
						require.False(t, test.hasNewMarker)
						require.ErrorContains(t, warnings, "reads")
					case err == nil:
						i.requireStoredRun(p.prefix, changed)
						continue
					default:
						require.ErrorIs(t, err, client.ErrPreconditionFailed)
						require.True(t, (test.until == "") || test.hasNewMarker, err)
					}
					i.requireStoredRun(p.prefix, p.files)
					finishedCount++
				}
				require.Greater(t, finishedCount, 3)
				require.Empty(t, f.listRunUploads(i.bucket))
			})
		})
	}
}

func TestPublishThatIsKilledBeforeItsCommitReturnsItsSpace(t *testing.T) {
	runAtEachRequest(t, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", readCreateGrant)
		killed := i.killAtEachRequest()
		time.Sleep(3 * interruptionStageTimeout)
		store, _ := i.newPublisherClient("retry")
		stagedCount := 0
		for _, p := range killed {
			if countRequests(p.sentRequests, "RenewRunUpload") == 0 {
				infos, err := f.store.ListRunUploads(f.ctx, bucket, p.prefix+"/")
				require.NoError(t, err)
				require.Empty(t, infos)
				stagedCount += min(1, countRequests(p.sentRequests, "StagePack", "FinishPart"))
			}
			_, err := store.Publish(f.ctx, p.directory, bucket, p.prefix, client.PublishOptions{})
			require.NoError(t, err)
			i.requireStoredRun(p.prefix, p.files)
		}
		require.Positive(t, stagedCount)
		require.Empty(t, f.listRunUploads(bucket))
	})
}

func TestSlowPublishKeepsItsMembers(t *testing.T) {
	runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
		store, recorder := f.newRecordedClient("publisher", readCreateGrant)
		pauseOnce := sync.OnceFunc(func() { time.Sleep(4 * interruptionStageTimeout) })
		options := client.PublishOptions{Progress: func(progress client.Progress) {
			if progress.DoneFileCount == progress.TotalFileCount {
				pauseOnce()
			}
		}}
		_, err := store.Publish(f.ctx, writeRun(t, newRunFiles("reads", "ACGT")), bucket, "run", options)
		require.NoError(t, err)
		require.Equal(t, 1, countRequests(recorder.takeRequests(), "StagePack"))
	})
}

// The first publisher stalls before each request in turn. It continues at another point of the second one each time.
func TestStalledPublisherAndItsSuccessorDoNotBothFail(t *testing.T) {
	writeOnceGrant := admin.Grant{Bucket: writeOnceBucket, CanCreate: true}
	for name, test := range map[string]struct {
		grant admin.Grant
		// secondGrant, if set, is that of another access key.
		secondGrant *admin.Grant
	}{
		"write grant":       {grant: readWriteGrant},
		"create grant":      {grant: readCreateGrant},
		"other key":         {grant: writeOnceGrant, secondGrant: &writeOnceGrant},
		"first may delete":  {grant: readWriteGrant, secondGrant: &readCreateGrant},
		"second may delete": {grant: readCreateGrant, secondGrant: &readWriteGrant},
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachRequest(t, func(t *testing.T, f *fixture) {
				first := f.newInterruptionTest("first", test.grant)
				second := first
				if test.secondGrant != nil {
					second = f.newInterruptionTest("second", *test.secondGrant)
				}
				for requestIndex, isInterrupted := 0, true; isInterrupted; requestIndex++ {
					isInterrupted = first.racePublishers(second, requestIndex)
				}
				time.Sleep(3 * interruptionStageTimeout)
				require.Empty(t, f.listRunUploads(first.bucket))
			})
		})
	}
}

// racePublishers stalls a publish at requestIndex, until one of second has stored some files or has ended.
func (i *interruptionTest) racePublishers(second *interruptionTest, requestIndex int) (isInterrupted bool) {
	stalled := i.interruptPublish(generateSpreadRun(false), interruptionPoint{index: requestIndex}, i.Network.Stall)
	if !stalled.isInterrupted {
		require.NoError(i.t, stalled.err)
		return false
	}
	resume := sync.OnceFunc(func() {
		i.Network.Resume(stalled.host)
		time.Sleep(time.Second)
	})
	options := client.PublishOptions{Concurrency: 1, Progress: func(progress client.Progress) {
		if progress.DoneFileCount > requestIndex%4 {
			resume()
		}
	}}
	files := generateSpreadRun(false)
	store, _ := second.newPublisherClient("successor-" + stalled.prefix)
	_, err := store.Publish(i.ctx, writeRun(i.t, files), i.bucket, stalled.prefix, options)
	require.NoError(i.t, store.Close())
	resume()
	stalled.done.Wait()
	refusal := stalled.err
	if err != nil {
		require.NoError(i.t, stalled.err, "request %d; the successor has failed with %v", requestIndex, err)
		files, refusal = stalled.files, err
	}
	require.ErrorIs(i.t, refusal, client.ErrPreconditionFailed)
	i.requireStoredRun(stalled.prefix, files)
	return true
}

// abortLikeRelease5 is AbortRunUpload of v0.5.0, which knows no commit record.
func (i *interruptionTest) abortLikeRelease5(prefix string) error {
	store, _ := i.newPublisherClient("operator")
	upload, err := store.GetObjectClient().OpenRunUpload(i.ctx, i.bucket, prefix)
	require.NoError(i.t, err)
	return errors.Join(upload.AbortInAllShards(i.ctx), store.Close())
}

func TestAbortAtAnyRequestDoesNotBlockAWriteOncePrefix(t *testing.T) {
	runAtEachRequest(t, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", admin.Grant{Bucket: writeOnceBucket, CanCreate: true})
		i.options.Until = instrument.MarkerName
		for requestIndex, isInterrupted := 0, true; isInterrupted; requestIndex++ {
			p := i.interruptPublish(generateSpreadRun(true), interruptionPoint{index: requestIndex}, f.Network.Stall)
			isInterrupted = p.isInterrupted
			info := client.RunUploadInfo{Bucket: i.bucket, Prefix: p.prefix + "/", Owner: i.accessKey}
			time.Sleep(10 * time.Millisecond) // Its last requests may be in flight.
			record, err := f.store.GetObjectClient().FindCommitRecord(f.ctx, i.bucket, info.Prefix, info.Owner)
			require.NoError(t, err)
			err = f.store.AbortRunUpload(f.ctx, info)
			if record != nil {
				require.ErrorIs(t, err, client.ErrPreconditionFailed)
				err = i.abortLikeRelease5(info.Prefix)
			}
			require.NoError(t, err)
			f.Network.Resume(p.host)
			p.done.Wait()
			require.NoError(t, p.err)
			i.requireStoredRun(p.prefix, p.files)
		}
	})
}

func TestCommitRecordOfSeveralChunksIsFinished(t *testing.T) {
	runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", readCreateGrant)
		directory := t.TempDir()
		for range 600 {
			name := fmt.Sprintf("%x", testutil.GenerateBytes(120))
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
		}
		store, recorder := i.newPublisherClient("publisher")
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		recorder.beforeRequest = func(int) {
			if countRequests(recorder.requests, "CommitMembers") > 0 {
				f.Network.Crash("publisher")
				cancel()
			}
		}
		options := client.PublishOptions{Digests: client.DigestSelection{MD5: true}}
		_, err := store.Publish(ctx, directory, bucket, "run", options)
		require.ErrorIs(t, err, context.Canceled)
		require.Greater(t, countRequests(recorder.takeRequests(), "RenewRunUpload"), 3, "one for each shard")

		store, _ = i.newPublisherClient("retry")
		_, err = store.Publish(f.ctx, writeRun(t, newRunFiles("other", "ACGT")), bucket, "run", client.PublishOptions{})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		run, err := f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{Directory: directory})
		require.NoError(t, err)
		require.NotEmpty(t, run.Manifest.Files[0].MD5)
	})
}

// listRecordedPublishes returns those of killAtEachRequest that have a commit record and no manifest.
// It requires useLongStageTimeout.
func (i *interruptionTest) listRecordedPublishes() []*interruptedPublish {
	killed := i.killAtEachRequest()
	time.Sleep(3 * interruptionStageTimeout)
	killed = slices.DeleteFunc(killed, func(p *interruptedPublish) bool {
		_, err := i.store.Stat(i.ctx, i.bucket, p.prefix+"/manifest.json")
		return (err == nil) || (countRequests(p.sentRequests, "RenewRunUpload") == 0)
	})
	require.Greater(i.t, len(killed), 3)
	return killed
}

func TestRemovalOfAPrefixDiscardsItsInterruptedCommit(t *testing.T) {
	for name, hasOtherKey := range map[string]bool{"same key": false, "other key": true} {
		t.Run(name, func(t *testing.T) {
			runConfiguredAtEachRequest(t, useLongStageTimeout, func(t *testing.T, f *fixture) {
				i := f.newInterruptionTest("sequencer", readCreateGrant)
				killed := i.listRecordedPublishes()
				if hasOtherKey {
					i = f.newInterruptionTest("other", readCreateGrant)
				}
				store, _ := i.newPublisherClient("successor")
				for _, p := range killed {
					_, err := f.store.DeletePrefix(f.ctx, bucket, p.prefix, client.DeletePrefixOptions{})
					require.NoError(t, err)
					files := generateSpreadRun(false)
					_, err = store.Publish(f.ctx, writeRun(t, files), bucket, p.prefix, client.PublishOptions{})
					require.NoError(t, err)
					i.requireStoredRun(p.prefix, files)
				}
			})
		})
	}
}

// The next publisher stages every recorded file again, before its directory is complete.
func TestUploadsDoNotCompleteTheRecordOfDeletedFiles(t *testing.T) {
	runConfiguredAtEachRequest(t, useLongStageTimeout, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", readCreateGrant)
		store, _ := i.newPublisherClient("successor")
		deletedCount := 0
		for _, p := range i.listRecordedPublishes() {
			_, err := f.store.Stat(f.ctx, bucket, p.prefix+"/reads")
			if err != nil {
				continue
			}
			deletedCount++
			require.NoError(t, f.deleteKey(p.prefix+"/reads"))
			p.done.Go(func() {
				options := client.PublishOptions{Until: instrument.MarkerName}
				_, p.err = store.Publish(f.ctx, p.directory, bucket, p.prefix, options)
			})
			time.Sleep(settleTime)
			writeMarker(t, p.directory)
			p.files[instrument.MarkerName] = &fstest.MapFile{}
			p.done.Wait()
			require.NoError(t, p.err)
			i.requireStoredRun(p.prefix, p.files)
		}
		require.Positive(t, deletedCount)
	})
}

// A failure other than ErrOutcomeUnknown means that no later call publishes that directory.
func TestFailedPublishThatALaterOneFinishesHasAnUnknownOutcome(t *testing.T) {
	runAtEachRequest(t, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", readCreateGrant)
		killed := i.killAtEachRequest()
		time.Sleep(3 * interruptionStageTimeout)
		store, _ := i.newPublisherClient("successor")
		finishedCount := 0
		for _, p := range killed {
			_, err := store.Publish(f.ctx, writeRun(t, generateSpreadRun(false)), bucket, p.prefix, i.options)
			if err == nil {
				continue
			}
			finishedCount++
			require.ErrorIs(t, err, client.ErrPreconditionFailed)
			if p.err != nil {
				require.ErrorIs(t, p.err, client.ErrOutcomeUnknown)
				require.NotErrorIs(t, p.err, client.ErrUnavailable)
			}
		}
		require.Greater(t, finishedCount, 3)
	})
}

// killDuringCommit leaves a commit record of prefix, and no manifest.
func (i *interruptionTest) killDuringCommit(host, prefix string) {
	store, recorder := i.newPublisherClient(host)
	ctx, cancel := context.WithCancel(i.ctx)
	defer cancel()
	recorder.beforeRequest = func(int) {
		if countRequests(recorder.requests, "CommitMembers") > 0 {
			i.Network.Crash(host)
			cancel()
		}
	}
	_, err := store.Publish(ctx, writeRun(i.t, generateSpreadRun(false)), i.bucket, prefix, i.options)
	require.ErrorIs(i.t, err, context.Canceled)
}

func TestRemovalOfAnEnclosingPrefixDiscardsInterruptedCommits(t *testing.T) {
	runInConfiguredCluster(t, useLongStageTimeout, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", readCreateGrant)
		_, err := f.store.Publish(f.ctx, writeRun(t, generateSpreadRun(false)), bucket, "run", i.options)
		require.NoError(t, err)
		removedPrefixes := []string{"year/a", "year/b", "year/month/c", "year/month/d", "run/analysis", "run/report"}
		for index, prefix := range append(removedPrefixes, "years/kept") {
			i.killDuringCommit(fmt.Sprint("publisher-", index), prefix)
		}
		time.Sleep(3 * interruptionStageTimeout)
		for _, prefix := range []string{"year", "run"} {
			_, err = f.store.DeletePrefix(f.ctx, bucket, prefix, client.DeletePrefixOptions{})
			require.NoError(t, err)
		}
		sameKeyStore, _ := i.newPublisherClient("successor")
		otherKeyStore, _ := f.newInterruptionTest("other", readCreateGrant).newPublisherClient("other")
		stores := []*client.Client{sameKeyStore, otherKeyStore}
		for index, prefix := range removedPrefixes {
			files := generateSpreadRun(false)
			_, err = stores[index%2].Publish(f.ctx, writeRun(t, files), bucket, prefix, i.options)
			require.NoError(t, err, prefix)
			i.requireStoredRun(prefix, files)
		}
		_, err = sameKeyStore.Publish(f.ctx, writeRun(t, generateSpreadRun(false)), bucket, "years/kept", i.options)
		require.ErrorContains(t, err, "the run is now published in the state that an interrupted publish had verified")
	})
}
