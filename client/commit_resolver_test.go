package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

var writeOnceCreateGrant = admin.Grant{Bucket: writeOnceBucket, CanCreate: true}

// resolutionTime is to interruptionStageTimeout as 15 minutes are to the default.
const resolutionTime = 3 * interruptionStageTimeout

// requireNoOrphans requires that each fragment belongs to an object.
func (f *fixture) requireNoOrphans() {
	result, err := admin.CheckCluster(f.ctx, f.NewRouter("admin"), admin.CheckOptions{})
	require.NoError(f.t, err)
	require.Zero(f.t, result.OrphanFragmentCount)
}

func (i *interruptionTest) countFiles(prefix string) (fileCount int) {
	for _, err := range i.store.List(i.ctx, i.bucket, client.ListOptions{Prefix: prefix + "/"}) {
		require.NoError(i.t, err)
		fileCount++
	}
	return fileCount
}

// killBeforeCommits leaves a commit record, and no visible file.
func (i *interruptionTest) killBeforeCommits(files fstest.MapFS) *interruptedPublish {
	p := i.interruptPublish(files, interruptionPoint{firstName: "CommitMembers"}, i.Network.Crash)
	p.stopPublisher()
	return p
}

// visiblePath is that of an empty file.
const visiblePath = "empty"

// killAfterFirstCommit leaves a commit record, of whose files only that of visiblePath is committed.
func (i *interruptionTest) killAfterFirstCommit() *interruptedPublish {
	return i.killAfterFirstCommitOf(generateSpreadRun(true))
}

// generateStripedRun returns a run of so many stripes that one has fragments on any three storage servers.
func generateStripedRun() fstest.MapFS {
	run := fstest.MapFS{}
	for index := range 32 {
		run[fmt.Sprint("reads.t", index)] = &fstest.MapFile{Data: testutil.GenerateBytes(1 << 20)}
	}
	return run
}

// killAfterFirstCommitOf is killAfterFirstCommit for files, to which it adds that of visiblePath.
func (i *interruptionTest) killAfterFirstCommitOf(files fstest.MapFS) *interruptedPublish {
	files[visiblePath] = &fstest.MapFile{}
	p := i.killBeforeCommits(files)
	store, _ := i.newPublisherClient("committer")
	upload, err := store.GetObjectClient().OpenRunUpload(i.ctx, i.bucket, p.prefix+"/")
	require.NoError(i.t, err)
	commit := objectio.MemberCommit{Key: p.prefix + "/" + visiblePath}
	require.NoError(i.t, upload.LoadMembers(i.ctx, []string{commit.Key}))
	commit.Content, _ = upload.GetContent(commit.Key)
	commit.Options.IfAbsent, commit.Options.IsImmutable = true, true
	_, err = upload.CommitMembers(i.ctx, []objectio.MemberCommit{commit})
	require.NoError(i.t, err)
	require.Equal(i.t, 1, i.countFiles(p.prefix))
	return p
}

func TestKilledPublishIsPublishedOrAbortedWithoutARetry(t *testing.T) {
	for name, grant := range map[string]admin.Grant{"create": readCreateGrant, "write-once": writeOnceCreateGrant} {
		t.Run(name, func(t *testing.T) {
			runAtEachRequest(t, func(t *testing.T, f *fixture) {
				i := f.newInterruptionTest("sequencer", grant)
				killed := i.killAtEachRequest()
				time.Sleep(resolutionTime)
				require.Empty(t, f.listRunUploads(i.bucket))
				f.requireNoOrphans()
				finishedCount := 0
				for _, p := range killed {
					if i.countFiles(p.prefix) == 0 {
						continue
					}
					i.requireStoredRun(p.prefix, p.files)
					if !p.hasCommitted {
						finishedCount++
						require.ErrorIs(t, p.err, client.ErrOutcomeUnknown)
					}
				}
				require.Greater(t, finishedCount, 3)
			})
		})
	}
}

func TestAbortKeepsTheBegunCommitOfAWriteOnceBucket(t *testing.T) {
	runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", writeOnceCreateGrant)
		i.options.Until = instrument.MarkerName
		p := i.killAfterFirstCommit()
		require.ErrorIs(t, f.store.AbortRunUpload(f.ctx, f.listRunUploads(i.bucket)[0]), client.ErrPreconditionFailed)
		time.Sleep(resolutionTime)
		i.requireStoredRun(p.prefix, p.files)
		require.Empty(t, f.listRunUploads(i.bucket))
	})
}

// proposeToKey sends command as it is.
func (i *interruptionTest) proposeToKey(store *client.Client, key string, command *protocol.Command) {
	objects := store.GetObjectClient()
	require.NoError(i.t, objects.RunWithKey(i.ctx, "propose", i.bucket, key, func(target objectio.Target) error {
		_, err := objects.ProposeCommand(i.ctx, target, command, objectio.ErrUnavailable)
		return err
	}))
}

// stageLikeRelease5 stages an empty file as a publisher of v0.5.0, which knows no commit record.
func (i *interruptionTest) stageLikeRelease5(prefix, path string) {
	store, _ := i.newPublisherClient("earlier-publisher")
	checksum := xxh3.Hash128(nil).Bytes()
	member := &protocol.PackMember{Key: prefix + "/" + path, Object: &protocol.Object{Checksum: checksum[:]}}
	writeID := client.NewWriteID()
	pack := &protocol.CommitPack{Write: &protocol.Write{Id: writeID[:]}, Members: []*protocol.PackMember{member}}
	i.proposeToKey(store, member.Key, &protocol.Command{
		RunUpload: &protocol.RunUploadName{Prefix: prefix + "/"},
		Operation: &protocol.Command_StagePack{StagePack: &protocol.StagePack{Pack: pack}},
	})
}

// rm --recursive of v0.5.0 deletes the visible file, and its publish --until then stages that again.
func TestEarlierReleaseDoesNotCompleteTheRecordOfARemovedRun(t *testing.T) {
	for name, isRetried := range map[string]bool{"for the cluster": false, "for a publisher": true} {
		t.Run(name, func(t *testing.T) {
			runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
				i := f.newInterruptionTest("sequencer", readCreateGrant)
				p := i.killAfterFirstCommit()
				require.NoError(t, f.deleteKey(p.prefix+"/"+visiblePath))
				i.stageLikeRelease5(p.prefix, visiblePath)
				if !isRetried {
					time.Sleep(resolutionTime)
					require.Zero(t, i.countFiles(p.prefix))
					return
				}
				store, _ := i.newPublisherClient("successor")
				files := generateSpreadRun(false)
				_, err := store.Publish(f.ctx, writeRun(t, files), bucket, p.prefix, i.options)
				require.NoError(t, err)
				i.requireStoredRun(p.prefix, files)
			})
		})
	}
}

func TestRecordCoversTheMembersThatAnEarlierReleaseHasStagedBeforeIt(t *testing.T) {
	runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", readCreateGrant)
		i.options.Until = instrument.MarkerName
		files := fstest.MapFS{}
		for index := range 8 {
			files[fmt.Sprint("empty.t", index)] = &fstest.MapFile{}
			i.stageLikeRelease5("run-CommitMembers0", fmt.Sprint("empty.t", index))
		}
		p := i.killBeforeCommits(files)
		require.Equal(t, 1, countRequests(p.sentRequests, "StagePack"), "only the marker")
		time.Sleep(resolutionTime)
		i.requireStoredRun(p.prefix, p.files)
	})
}

func TestEndedCommitIsNotFinishedAndReturnsItsSpace(t *testing.T) {
	for name, endCommit := range map[string]func(i *interruptionTest, prefix string) error{
		"removal": func(i *interruptionTest, prefix string) error {
			_, err := i.store.DeletePrefix(i.ctx, i.bucket, prefix, client.DeletePrefixOptions{})
			return err
		},
		"abort": func(i *interruptionTest, _ string) error {
			return i.store.AbortRunUpload(i.ctx, i.listRunUploads(i.bucket)[0])
		},
		"deleted file": func(i *interruptionTest, prefix string) error {
			return i.deleteKey(prefix + "/" + visiblePath)
		},
		"other content": func(i *interruptionTest, prefix string) error {
			i.putData(prefix+"/image.t1", []byte("ACGT"))
			return nil
		},
		"revoked key": func(i *interruptionTest, _ string) error {
			return admin.RevokeKey(i.ctx, i.NewRouter("admin"), i.accessKey)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
				i := f.newInterruptionTest("sequencer", readCreateGrant)
				p := i.killAfterFirstCommit()
				require.NoError(t, endCommit(i, p.prefix))
				fileCount := i.countFiles(p.prefix)
				time.Sleep(resolutionTime)
				require.Equal(t, fileCount, i.countFiles(p.prefix))
				require.Empty(t, f.listRunUploads(i.bucket))
			})
		})
	}
}

func TestIdleCommitOutlastsAnOutage(t *testing.T) {
	for _, role := range []string{config.RoleMetadata, config.RoleStorage} {
		t.Run(role, func(t *testing.T) {
			runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
				i := f.newInterruptionTest("sequencer", writeOnceCreateGrant)
				p := i.killAfterFirstCommitOf(generateStripedRun())
				// That is more than the parity fragments, and a majority of the metadata servers.
				stopped := f.ListNodes(role)[:3]
				for _, node := range stopped {
					node.Kill()
				}
				time.Sleep(2 * resolutionTime)
				for _, node := range stopped {
					require.NoError(t, node.Start())
				}
				time.Sleep(2 * resolutionTime)
				i.requireStoredRun(p.prefix, p.files)
				require.Empty(t, f.listRunUploads(i.bucket))
			})
		})
	}
}

// newResolver returns a resolver of the commit record of prefix, whose publisher's intent it aborts.
func (i *interruptionTest) newResolver(store *client.Client, prefix string) runs.CommitResolver {
	objects := store.GetObjectClient()
	commit := protocol.IdleCommit{Prefix: prefix, OwnerKeyID: i.accessKey}
	readRecord := func(target objectio.Target) error {
		commit.BucketID = objects.GetRouter().View().BucketByName(i.bucket).Id
		request := &protocol.ListMembersRequest{
			ShardId: objects.GetShardID(target), BucketId: commit.BucketID, Prefix: prefix,
			RecordChunkIndex: new(uint32(0)),
		}
		response := &protocol.ListMembersResponse{}
		call := rpc.Request{Method: protocol.Method_LIST_MEMBERS, Message: request, Response: response}
		err := objects.GetRouter().CallGroup(i.ctx, request.ShardId, call)
		commit.Record = response.CommitRecord
		return err
	}
	require.NoError(i.t, objects.RunWithKey(i.ctx, "read", i.bucket, prefix+"manifest.json", readRecord))
	require.NotNil(i.t, commit.Record)
	fence := &protocol.Command_FenceManifest{FenceManifest: &protocol.FenceManifest{}}
	i.proposeToKey(store, prefix+"manifest.json", &protocol.Command{Operation: fence})
	return runs.CommitResolver{
		Client: runs.New(objects), Logger: objects.GetLogger(),
		ListIdleCommits: func() []protocol.IdleCommit { return []protocol.IdleCommit{commit} },
	}
}

// The test's own resolver has the publisher's access key, and stalls before each of its requests in turn.
func TestResolverCommitsNoManifestAfterARemoval(t *testing.T) {
	runConfiguredAtEachRequest(t, useLongStageTimeout, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", readCreateGrant)
		for requestIndex, isStalled := 0, true; isStalled; requestIndex++ {
			i.prefixStart = fmt.Sprint(requestIndex, "-")
			prefix := i.killBeforeCommits(generateSpreadRun(false)).prefix
			host := "resolver-" + prefix
			store, recorder := i.newPublisherClient(host)
			resolver := i.newResolver(store, prefix+"/")
			recorder.takeRequests()
			stalled := make(chan bool, 2)
			recorder.beforeRequest = func(requestCount int) {
				if requestCount == requestIndex {
					f.Network.Stall(host)
					stalled <- true
				}
			}
			var pass sync.WaitGroup
			pass.Go(func() {
				resolver.RunPass(f.ctx)
				stalled <- false
			})
			isStalled = <-stalled
			require.True(t, isStalled || i.hasObject(prefix+"/manifest.json"))
			time.Sleep(10 * time.Millisecond) // Its last requests may be in flight.
			_, err := f.store.DeletePrefix(f.ctx, bucket, prefix, client.DeletePrefixOptions{})
			require.NoError(t, err)
			f.Network.Resume(host)
			pass.Wait()
			require.False(t, i.hasObject(prefix+"/manifest.json"), "request %d", requestIndex)
			require.NoError(t, store.Close())
		}
	})
}

func TestMalformedCommitRecordIsDiscarded(t *testing.T) {
	runInConfiguredCluster(t, useInterruptionStageTimeout, func(t *testing.T, f *fixture) {
		manyFields := &protocol.CommitRecordContent{}
		manyFields.ProtoReflect().SetUnknown(bytes.Repeat([]byte{0x1a, 0}, 1000))
		objects := f.store.GetObjectClient()
		for prefix, content := range map[string]*protocol.CommitRecordContent{
			"runs/empty/":   {MarkerId: 1},
			"runs/fields/":  manyFields,
			"runs/deflate/": {Manifest: []byte{0xff}, ManifestBytes: 100},
		} {
			require.NoError(t, storeRecord(f.ctx, objects, prefix, content))
		}
		time.Sleep(resolutionTime)
		ids, err := objects.ListCommitRecords(f.ctx, bucket, "runs/")
		require.NoError(t, err)
		require.Empty(t, ids)
	})
}

func TestRetryWaitsForTheDisksOfARecordedCommit(t *testing.T) {
	for name, changesInOutage := range map[string]bool{"changed before": false, "changed in the outage": true} {
		t.Run(name, func(t *testing.T) {
			runInConfiguredCluster(t, useLongStageTimeout, func(t *testing.T, f *fixture) {
				i := f.newInterruptionTest("sequencer", writeOnceCreateGrant)
				i.options.Until = instrument.MarkerName
				p := i.killAfterFirstCommitOf(generateStripedRun())
				stopped := f.ListNodes(config.RoleStorage)[:3]
				for _, node := range stopped {
					node.Kill()
				}
				time.Sleep(15 * time.Second)
				if !changesInOutage {
					writeAt(t, p.directory+"/"+visiblePath, 0, 100)
				}
				store, _ := i.newPublisherClient("retry")
				p.done.Go(func() { _, p.err = store.Publish(f.ctx, p.directory, i.bucket, p.prefix, i.options) })
				time.Sleep(30 * time.Second)
				record, err := f.store.GetObjectClient().FindCommitRecord(f.ctx, i.bucket, p.prefix+"/", i.accessKey)
				assert.NoError(t, err)
				assert.NotNil(t, record)
				writeAt(t, p.directory+"/"+visiblePath, 0, 100)
				for _, node := range stopped {
					require.NoError(t, node.Start())
				}
				p.done.Wait()
				require.NoError(t, p.err)
				i.requireStoredRun(p.prefix, p.files)
			})
		})
	}
}

func TestRetryUploadsTheRecordedFilesOfReplacedDisks(t *testing.T) {
	runInConfiguredCluster(t, useLongStageTimeout, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", readCreateGrant)
		p := i.killAfterFirstCommitOf(generateStripedRun())
		f.replaceStorageDisks()
		store, _ := i.newPublisherClient("retry")
		_, err := store.Publish(f.ctx, p.directory, i.bucket, p.prefix, i.options)
		require.NoError(t, err)
		i.requireStoredRun(p.prefix, p.files)
	})
}

// The retry is interrupted before each of its requests in turn.
func TestRetryThatHasFinishedARecordDoesNotDenyThat(t *testing.T) {
	runConfiguredAtEachRequest(t, useLongStageTimeout, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", readCreateGrant)
		failureCount := 0
		for requestIndex, hasFailed := 0, true; hasFailed; requestIndex++ {
			i.prefixStart = fmt.Sprint(requestIndex, "-")
			p := i.killBeforeCommits(generateSpreadRun(false))
			host := "retry-" + p.prefix
			store, recorder := i.newPublisherClient(host)
			ctx, cancel := context.WithCancel(f.ctx)
			recorder.beforeRequest = func(requestCount int) {
				if requestCount == requestIndex {
					f.Network.Crash(host)
					cancel()
				}
			}
			_, err := store.Publish(ctx, p.directory, i.bucket, p.prefix, i.options)
			cancel()
			require.NoError(t, store.Close())
			hasFailed = err != nil
			if hasFailed && i.hasObject(p.prefix+"/manifest.json") {
				failureCount++
				require.ErrorIs(t, err, client.ErrOutcomeUnknown)
			}
		}
		require.Positive(t, failureCount)
	})
}

func TestRunUploadCachesOnlySelectedMembers(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", readCreateGrant)
		for _, path := range []string{"a", "selected", "z"} {
			i.stageLikeRelease5("run", path)
		}
		store, _ := i.newPublisherClient("reader")
		upload, err := store.GetObjectClient().OpenRunUpload(f.ctx, bucket, "run/")
		require.NoError(t, err)
		upload.SelectMembers(func(key string) bool { return key == "run/selected" })
		require.NoError(t, upload.LoadAllMembers(f.ctx))
		for key, expected := range map[string]bool{"run/a": false, "run/selected": true, "run/z": false} {
			_, isStaged := upload.GetContent(key)
			require.Equal(t, expected, isStaged, key)
		}
	})
}

// An operator gives up a destroyed disk by draining it, after which it no longer counts as replaced.
func TestRetryUploadsTheRecordedFilesOfDrainedDisks(t *testing.T) {
	runInConfiguredCluster(t, useLongStageTimeout, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", readCreateGrant)
		p := i.killAfterFirstCommitOf(generateStripedRun())
		f.replaceStorageDisks()
		view, err := f.store.GetObjectClient().RefreshView(f.ctx)
		require.NoError(t, err)
		for diskID := range view.FindUnreadableDisks() {
			require.NoError(t, admin.DrainDisk(f.ctx, f.NewRouter("admin"), diskID))
		}
		time.Sleep(interruptionStageTimeout)
		store, _ := i.newPublisherClient("retry")
		_, err = store.Publish(f.ctx, p.directory, i.bucket, p.prefix, i.options)
		require.NoError(t, err)
		i.requireStoredRun(p.prefix, p.files)
	})
}

func TestRetryWaitsForNoDisksWhileNoRecordedFileIsVisible(t *testing.T) {
	configure := func(options *simcluster.Options) {
		useLongStageTimeout(options)
		options.StorageCount = 12
	}
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		i := f.newInterruptionTest("sequencer", readCreateGrant)
		p := i.killBeforeCommits(generateStripedRun())
		for _, node := range f.ListNodes(config.RoleStorage)[:3] {
			node.Kill()
			time.Sleep(time.Minute) // The witnesses move to other servers.
		}
		store, _ := i.newPublisherClient("retry")
		_, err := store.Publish(f.ctx, p.directory, i.bucket, p.prefix, i.options)
		require.NoError(t, err)
		i.requireStoredRun(p.prefix, p.files)
	})
}

// Resolve would report such a write as aborted, although the cluster then publishes the run.
func TestPublishThatTheClusterMayFinishReportsNoWriteID(t *testing.T) {
	runInConfiguredCluster(t, useLongStageTimeout, func(t *testing.T, f *fixture) {
		p := f.startPublisherThatLosesItsCommit(t.TempDir(), false)
		p.cancel()
		p.done.Wait()
		require.ErrorIs(t, p.err, client.ErrOutcomeUnknown)
		failure, _ := errors.AsType[*client.Error](p.err)
		require.Zero(t, failure.WriteID)
		time.Sleep(10 * time.Minute)
		_, err := f.store.Stat(f.ctx, bucket, "run/manifest.json")
		require.NoError(t, err)
	})
}
