package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// settleTime lets a publisher see a change twice, and stage it.
const settleTime = 5 * time.Second

// publisher is a Publish with Until to the prefix "run".
type publisher struct {
	cancel context.CancelFunc
	done   sync.WaitGroup
	run    client.RunInfo
	err    error
}

func (f *fixture) startPublisher(
	store *client.Client, bucket, directory string, options client.PublishOptions,
) *publisher {
	p := &publisher{}
	var ctx context.Context
	// A deadline would replace the timeout of each request.
	ctx, p.cancel = context.WithCancel(f.ctx)
	time.AfterFunc(time.Hour, p.cancel)
	options.Until = instrument.MarkerName
	p.done.Go(func() { p.run, p.err = store.Publish(ctx, directory, bucket, "run", options) })
	f.t.Cleanup(p.stopPublisher)
	return p
}

func (p *publisher) stopPublisher() {
	p.cancel()
	p.done.Wait()
}

// requirePublished waits for p, and requires that the run is exactly directory and that nothing stays staged.
func (f *fixture) requirePublished(p *publisher, bucket, directory string) {
	f.t.Helper()
	p.done.Wait()
	require.NoError(f.t, p.err)
	_, err := f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{Directory: directory})
	require.NoError(f.t, err)
	require.Equal(f.t, len(p.run.Manifest.Files)+1, f.countKeys(bucket))
	require.Empty(f.t, f.listRunUploads(bucket))
}

func (f *fixture) countKeys(bucket string) (keyCount int) {
	for _, err := range f.store.List(f.ctx, bucket, client.ListOptions{}) {
		require.NoError(f.t, err)
		keyCount++
	}
	return keyCount
}

func (f *fixture) listRunUploads(bucket string) []client.RunUploadInfo {
	infos, err := f.store.ListRunUploads(f.ctx, bucket, "")
	require.NoError(f.t, err)
	return infos
}

// writeAt changes a file in place, or creates it.
func writeAt(t *testing.T, path string, offset int64, size int) {
	require.NoError(t, instrument.WaitForClockTick(filepath.Dir(path)))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	require.NoError(t, err)
	_, err = file.WriteAt(testutil.GenerateBytes(size), offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

// syncFile cleans the pages of a file, which a publisher would otherwise read again whatever its state.
func syncFile(t *testing.T, path string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.Sync(), file.Close()))
}

func writeMarker(t *testing.T, directory string) {
	writeAt(t, filepath.Join(directory, instrument.MarkerName), 0, 0)
}

// generateStagedRun returns a run with one large file, and enough small ones to be staged before the marker.
func generateStagedRun() fstest.MapFS {
	run := fstest.MapFS{"reads": {Data: testutil.GenerateBytes(3 << 20)}}
	for index := range 30 {
		// With the number in the extension, the files spread over the shards.
		run[fmt.Sprint("tiles/image.t", index)] = &fstest.MapFile{Data: testutil.GenerateBytes(40_000)}
	}
	return run
}

func TestPublishUntilStoresTheFinalDirectoryOfAnInstrument(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true}))
		grant := admin.Grant{Bucket: writeOnceBucket, Prefix: "run", CanCreate: true}
		creator := f.newClientWithGrants("creator", grant)
		directory := t.TempDir()
		const cycleCount = 8
		sequencer, err := instrument.New(directory,
			instrument.Options{CycleCount: cycleCount, SizeBytes: 20 << 20, ThumbnailCount: 10})
		require.NoError(t, err)
		options := client.PublishOptions{Digests: client.DigestSelection{MD5: true}}
		p := f.startPublisher(creator, writeOnceBucket, directory, options)
		for range cycleCount {
			require.NoError(t, sequencer.WriteCycle())
			time.Sleep(time.Second)
			require.Zero(t, f.countKeys(writeOnceBucket))
		}
		require.Greater(t, f.listRunUploads(writeOnceBucket)[0].Size, int64(19<<20))

		require.NoError(t, sequencer.Finish())
		f.requirePublished(p, writeOnceBucket, directory)
		require.Len(t, p.run.Manifest.Files, p.run.TransferredCount)
		info, err := f.store.Stat(f.ctx, writeOnceBucket, "run/"+p.run.Manifest.Files[2].Path)
		require.NoError(t, err)
		require.True(t, info.IsImmutable)
		require.NotEmpty(t, info.UserMetadata)

		repeated := f.startPublisher(creator, writeOnceBucket, directory, options)
		f.requirePublished(repeated, writeOnceBucket, directory)
		require.Zero(t, repeated.run.TransferredCount)
		unfinished := f.startPublisher(creator, writeOnceBucket, t.TempDir(), options)
		unfinished.done.Wait()
		require.ErrorIs(t, unfinished.err, client.ErrPreconditionFailed)
	})
}

func TestPublishUntilUploadsOnlyTheChangedPartsOfALargeFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		path := filepath.Join(directory, "reads")
		store, counter := f.newCountedClient()
		p := f.startPublisher(store, bucket, directory, client.PublishOptions{})
		requireUploadedBytes := func(expected int) {
			t.Helper()
			time.Sleep(settleTime)
			require.InDelta(t, expected*3/2, counter.sentBytes.Swap(0), 100_000)
		}
		const appendBytes = 2 << 20
		for index := range int64(3) {
			writeAt(t, path, index*appendBytes, appendBytes)
			requireUploadedBytes(appendBytes)
		}
		writeAt(t, path, appendBytes+5, 10)
		requireUploadedBytes(appendBytes)

		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path+".tmp", content, 0o600))
		require.NoError(t, os.Rename(path+".tmp", path))
		requireUploadedBytes(0)
		require.NoError(t, os.Truncate(path, appendBytes*3/2))
		requireUploadedBytes(appendBytes / 2)

		writeMarker(t, directory)
		requireUploadedBytes(0)
		f.requirePublished(p, bucket, directory)
	})
}

func TestPublishUntilDetectsChangesThatKeepSizeAndTime(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, generateStagedRun())
		changedNames := []string{"reads", "tiles/image.t7"}
		for _, name := range changedNames {
			syncFile(t, filepath.Join(directory, name))
		}
		p := f.startPublisher(f.store, bucket, directory, client.PublishOptions{})
		time.Sleep(settleTime)
		require.EqualValues(t, 31, f.listRunUploads(bucket)[0].FileCount)
		for _, name := range changedNames {
			require.NoError(t, overwriteKeepingModificationTime(filepath.Join(directory, name)))
			syncFile(t, filepath.Join(directory, name))
		}
		require.NoError(t, os.Remove(filepath.Join(directory, "tiles/image.t8")))
		writeMarker(t, directory)
		f.requirePublished(p, bucket, directory)
	})
}

func TestPublishUntilContinuesAfterARestartAndAnOutage(t *testing.T) {
	shortenTimeout := func(options *simcluster.Options) { options.Settings.StageTimeout.Duration = 20 * time.Second }
	runInConfiguredCluster(t, shortenTimeout, func(t *testing.T, f *fixture) {
		directory := writeRun(t, generateStagedRun())
		first := f.startPublisher(f.store, bucket, directory, client.PublishOptions{})
		time.Sleep(settleTime)
		first.stopPublisher()
		require.ErrorIs(t, first.err, context.Canceled)
		require.NoError(t, overwriteKeepingModificationTime(filepath.Join(directory, "tiles/image.t7")))

		store, counter := f.newCountedClient()
		var warnings []error
		options := client.PublishOptions{OnWarning: func(err error) { warnings = append(warnings, err) }}
		second := f.startPublisher(store, bucket, directory, options)
		time.Sleep(settleTime)
		f.Network.Isolate("counted")
		writeAt(t, filepath.Join(directory, "more"), 0, 1<<20)
		writeMarker(t, directory)
		time.Sleep(2 * client.DefaultTimeout)
		f.Network.Heal()
		f.requirePublished(second, bucket, directory)
		require.Equal(t, 3, second.run.TransferredCount)
		require.Less(t, counter.sentBytes.Load(), int64(2<<20))
		require.ErrorIs(t, errors.Join(warnings...), client.ErrUnavailable)
	})
}

func TestAbortOfARunUploadReturnsItsSpaceAndSparesItsPublisher(t *testing.T) {
	shortenTimeout := func(options *simcluster.Options) { options.Settings.StageTimeout.Duration = 20 * time.Second }
	runInConfiguredCluster(t, shortenTimeout, func(t *testing.T, f *fixture) {
		grant := admin.Grant{Bucket: bucket, CanCreate: true}
		creator, other := f.newClientWithGrants("creator", grant), f.newClientWithGrants("other", grant)
		directory := writeRun(t, generateStagedRun())
		p := f.startPublisher(creator, bucket, directory, client.PublishOptions{})
		time.Sleep(settleTime)
		p.stopPublisher()
		info := f.listRunUploads(bucket)[0]
		require.Equal(t, "run/", info.Prefix)
		require.EqualValues(t, 3<<20+30*40_000, info.Size)
		require.ErrorIs(t, other.AbortRunUpload(f.ctx, info), client.ErrPermissionDenied)
		stagedBytes := f.MeasureStorageBytes()
		require.NoError(t, f.store.AbortRunUpload(f.ctx, info))
		require.Empty(t, f.listRunUploads(bucket))
		f.WaitUntil(reclamationBound, func() error {
			if f.MeasureStorageBytes() > stagedBytes-info.Size {
				return errors.New("the space has not returned")
			}
			return nil
		})

		// A renewal detects the first abort, and only the commit detects the second.
		p = f.startPublisher(creator, bucket, directory, client.PublishOptions{})
		for _, delay := range []time.Duration{settleTime, 25 * time.Second} {
			time.Sleep(delay)
			require.Equal(t, info.Size, f.listRunUploads(bucket)[0].Size)
			require.NoError(t, f.store.AbortRunUpload(f.ctx, info))
		}
		writeMarker(t, directory)
		f.requirePublished(p, bucket, directory)
	})
}

func TestPublishUntilOutlastsChangesAfterTheMarker(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, generateStagedRun())
		writeMarker(t, filepath.Join(directory, "tiles"))
		appendOnce := sync.OnceFunc(func() { writeAt(t, filepath.Join(directory, "tiles/image.t3"), 40_000, 10) })
		options := client.PublishOptions{Progress: func(progress client.Progress) {
			if progress.DoneFileCount == progress.TotalFileCount {
				appendOnce()
			}
		}}
		f.requirePublished(f.startPublisher(f.store, bucket, directory, options), bucket, directory)
	})
}

func TestPublishUntilDuringAnUpgrade(t *testing.T) {
	useLayout1 := func(options *simcluster.Options) { options.Settings.ObjectLayout = 1 }
	for name, test := range map[string]struct {
		configure   func(*simcluster.Options)
		expectedErr error
	}{"layout 1": {useLayout1, nil}, "previous revision": {simcluster.UseMinRevision, client.ErrInvalidArgument}} {
		t.Run(name, func(t *testing.T) {
			runInConfiguredCluster(t, test.configure, func(t *testing.T, f *fixture) {
				directory := writeRun(t, generateRun())
				writeMarker(t, directory)
				p := f.startPublisher(f.store, bucket, directory, client.PublishOptions{})
				p.done.Wait()
				require.ErrorIs(t, p.err, test.expectedErr)
				creator := f.newClientWithGrants("creator", admin.Grant{Bucket: bucket, CanCreate: true})
				_, err := creator.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
				require.NoError(t, err)
				_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{Directory: directory})
				require.NoError(t, err)
			})
		})
	}
}

func TestPublishUntilRefusesBadArguments(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		publishUntil := func(directory, bucket, prefix, glob string) error {
			_, err := f.store.Publish(f.ctx, directory, bucket, prefix, client.PublishOptions{Until: glob})
			return err
		}
		directory := t.TempDir()
		require.ErrorIs(t, publishUntil(directory, bucket, "run", "[a"), client.ErrInvalidArgument)
		require.ErrorIs(t, publishUntil(directory, bucket, "", "done"), client.ErrInvalidArgument)
		require.ErrorIs(t, publishUntil(directory, "absent", "run", "done"), client.ErrBucketNotFound)
		require.ErrorIs(t, publishUntil(filepath.Join(directory, "absent"), bucket, "run", "done"), os.ErrNotExist)
		reader := f.newClientWithGrants("reader", admin.Grant{Bucket: bucket, CanRead: true})
		_, err := reader.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{Until: "done"})
		require.ErrorIs(t, err, client.ErrPermissionDenied)
	})
}

func TestGrowingFileDoesNotBlockAPrefixWithoutDeletes(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true}))
		creator := f.newClientWithGrants("creator", admin.Grant{Bucket: bucket, Prefix: "run", CanCreate: true})
		for bucket, store := range map[string]*client.Client{bucket: creator, writeOnceBucket: f.store} {
			directory := writeRun(t, generateStagedRun())
			growOnce := sync.OnceFunc(func() {
				writeAt(t, filepath.Join(directory, "reads"), 3<<20, 10)
				writeAt(t, filepath.Join(directory, "tiles/image.t3"), 40_000, 10)
			})
			options := client.PublishOptions{Progress: func(progress client.Progress) {
				if progress.DoneFileCount == progress.TotalFileCount {
					growOnce()
				}
			}}
			_, err := store.Publish(f.ctx, directory, bucket, "run", options)
			require.ErrorIs(t, err, client.ErrFileChanged)

			p := &publisher{}
			p.run, p.err = store.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
			f.requirePublished(p, bucket, directory)
			require.Equal(t, 2, p.run.TransferredCount)
		}
	})
}

func TestConcurrentPublishersShareARunUpload(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		creator := f.newClientWithGrants("creator", admin.Grant{Bucket: bucket, CanCreate: true})
		run := generateStagedRun()
		for index := range 4 {
			run[fmt.Sprint("lanes/reads.l", index)] = &fstest.MapFile{Data: testutil.GenerateBytes(1 << 20)}
		}
		directory := writeRun(t, run)
		publishers := make([]publisher, 3)
		for index := range publishers {
			p := &publishers[index]
			p.done.Go(func() {
				p.run, p.err = creator.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
			})
		}
		for index := range publishers {
			publishers[index].done.Wait()
		}
		for index := range publishers {
			f.requirePublished(&publishers[index], bucket, directory)
		}
	})
}

func TestPublishUntilFailsIfItsMarkerIsRemoved(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		writeAt(t, filepath.Join(directory, "reads"), 0, 100)
		// Progress blocks the first pass, as a long upload does.
		resumed := make(chan struct{})
		options := client.PublishOptions{Progress: func(client.Progress) { <-resumed }}
		p := f.startPublisher(f.store, bucket, directory, options)
		time.Sleep(settleTime)
		writeMarker(t, directory)
		time.Sleep(settleTime)
		err := os.Remove(filepath.Join(directory, instrument.MarkerName))
		close(resumed)
		require.NoError(t, err)
		p.done.Wait()
		require.ErrorIs(t, p.err, client.ErrFileChanged)
		require.ErrorContains(t, p.err, "marker")
		require.Zero(t, f.countKeys(bucket))
	})
}

func TestPublishUntilFailsIfItsMarkerIsRemovedDuringTheLastPass(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		writeAt(t, filepath.Join(directory, "reads"), 0, 100)
		writeMarker(t, directory)
		removeMarker := func(client.Progress) { _ = os.Remove(filepath.Join(directory, instrument.MarkerName)) }
		p := f.startPublisher(f.store, bucket, directory, client.PublishOptions{Progress: removeMarker})
		p.done.Wait()
		require.ErrorIs(t, p.err, client.ErrFileChanged)
		require.ErrorContains(t, p.err, "marker")
		require.Zero(t, f.countKeys(bucket))
	})
}

// startPublisherThatLosesItsCommit returns once a try has failed, because the commit of the manifest got no reply.
// With isCommitted, the request has arrived. The publisher stays disconnected until the network is healed.
func (f *fixture) startPublisherThatLosesItsCommit(directory string, isCommitted bool) *publisher {
	p := f.startDisconnectedPublisher(directory, isCommitted)
	_, err := f.store.Stat(f.ctx, bucket, "run/manifest.json")
	require.Equal(f.t, isCommitted, err == nil)
	return p
}

// startDisconnectedPublisher is startPublisherThatLosesItsCommit, also if the cluster finishes the commit meanwhile.
func (f *fixture) startDisconnectedPublisher(directory string, isCommitted bool) *publisher {
	writeAt(f.t, filepath.Join(directory, "reads"), 0, 100)
	writeMarker(f.t, directory)
	store := f.newInterceptedClient(protocol.Method_PROPOSE, runs.ManifestContentType, func() {
		for _, node := range f.ListNodes(config.RoleMetadata) {
			f.Network.Block(node.Config.Name, "intercepted")
			if !isCommitted {
				f.Network.Block("intercepted", node.Config.Name)
			}
		}
		time.AfterFunc(time.Second, func() { f.Network.ResetConnections("intercepted") })
	})
	p := f.startPublisher(store, bucket, directory, client.PublishOptions{})
	time.Sleep(time.Minute)
	return p
}

func TestPublishUntilKeepsAnUnknownOutcomeOfItsCommit(t *testing.T) {
	// With a commit record, the outcome is unknown in any case, and has no write ID.
	useRevision4 := func(options *simcluster.Options) {
		options.ConfigureEnvironment = func(_ string, environment *node.Environment) {
			environment.Revision = protocol.Revision4
		}
	}
	// The retry would otherwise confirm the state that it has verified.
	loseVerifiedFile := func(f *fixture, directory string) {
		writeAt(f.t, filepath.Join(directory, "reads"), 0, 200)
		require.NoError(f.t, f.deleteKey("run/reads"))
	}
	for name, endPublisher := range map[string]func(f *fixture, p *publisher, directory string){
		"cancellation": func(_ *fixture, p *publisher, _ string) { p.cancel() },
		"removed marker": func(f *fixture, _ *publisher, directory string) {
			require.NoError(f.t, os.Remove(filepath.Join(directory, instrument.MarkerName)))
			loseVerifiedFile(f, directory)
			f.Network.Heal()
		},
		"changed file": func(f *fixture, _ *publisher, directory string) {
			loseVerifiedFile(f, directory)
			f.Network.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInConfiguredCluster(t, useRevision4, func(t *testing.T, f *fixture) {
				directory := t.TempDir()
				p := f.startPublisherThatLosesItsCommit(directory, true)
				endPublisher(f, p, directory)
				p.done.Wait()
				require.ErrorIs(t, p.err, client.ErrOutcomeUnknown)
				for _, refusal := range []error{
					client.ErrUnavailable, client.ErrFileChanged, client.ErrPreconditionFailed,
				} {
					require.NotErrorIs(t, p.err, refusal)
				}
				failure, _ := errors.AsType[*client.Error](p.err)
				outcome, err := f.store.Resolve(f.ctx, failure.Bucket, failure.Key, failure.WriteID)
				require.NoError(t, err)
				require.Equal(t, client.OutcomeCommitted, outcome.Kind)
			})
		})
	}
}

func TestPublishUntilConfirmsItsVerifiedStateAfterAChange(t *testing.T) {
	for name, isCommitted := range map[string]bool{"committed by the call": true, "finished by the cluster": false} {
		t.Run(name, func(t *testing.T) {
			runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
				directory := t.TempDir()
				p := f.startDisconnectedPublisher(directory, isCommitted)
				_, err := f.store.Stat(f.ctx, bucket, "run/manifest.json")
				require.NoError(t, err)
				writeAt(t, filepath.Join(directory, "reads"), 0, 200)
				f.Network.Heal()
				p.done.Wait()
				require.NoError(t, p.err)
				require.EqualValues(t, 100, p.run.TotalBytes)
			})
		})
	}
}

func TestPublishUntilSucceedsAfterAnUnansweredCommit(t *testing.T) {
	for _, isCommitted := range []bool{true, false} {
		t.Run(fmt.Sprint(isCommitted), func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				directory := t.TempDir()
				p := f.startPublisherThatLosesItsCommit(directory, isCommitted)
				f.Network.Heal()
				f.requirePublished(p, bucket, directory)
			})
		})
	}
}

func TestPublishUntilReportsARefusalAfterACommitThatNeverArrived(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		p := f.startPublisherThatLosesItsCommit(directory, false)
		f.putData("run/manifest.json", []byte("another program's file"))
		f.Network.Heal()
		p.done.Wait()
		require.ErrorIs(t, p.err, client.ErrPreconditionFailed)
		require.NotErrorIs(t, p.err, client.ErrOutcomeUnknown)
	})
}

func TestPublishUntilCommitsTheVerifiedStateAfterAnOutage(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		p := f.startPublisherThatLosesItsCommit(directory, false)
		// The files are visible, and accept no other content.
		writeAt(t, filepath.Join(directory, "reads"), 0, 200)
		f.Network.Heal()
		p.done.Wait()
		require.NoError(t, p.err)
		run, err := f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{})
		require.NoError(t, err)
		require.EqualValues(t, 100, run.Manifest.Files[1].Size)
	})
}
