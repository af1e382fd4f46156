package metadata_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	recoverySeedCount     = 6
	lossesPerRecoverySeed = 3
	runsPerLoss           = 3
	loadWriterCount       = 3
	loadInterval          = time.Second
	loadRequestTimeout    = 10 * time.Second
)

// recoveryLoad writes each key and creates each bucket once, and records those that were acknowledged.
type recoveryLoad struct {
	cancel  context.CancelFunc
	writers sync.WaitGroup

	mutex       sync.Mutex
	contents    map[string][]byte
	bucketNames []string
}

func (f *fixture) startRecoveryLoad(prefix string) *recoveryLoad {
	ctx, cancel := context.WithCancel(f.t.Context())
	load := &recoveryLoad{cancel: cancel, contents: map[string][]byte{}}
	for writerIndex := range loadWriterCount {
		load.writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				load.writeName(f, fmt.Sprint(prefix, "-", writerIndex, "-", index), writerIndex == 0)
				time.Sleep(loadInterval)
			}
		})
	}
	f.t.Cleanup(load.stopWriters)
	return load
}

func (l *recoveryLoad) writeName(f *fixture, name string, isBucket bool) {
	ctx, cancel := context.WithTimeout(f.t.Context(), loadRequestTimeout)
	defer cancel()
	content := testutil.GenerateBytes(stripedSize)
	var err error
	if isBucket {
		err = f.store.CreateBucket(ctx, name, client.BucketOptions{})
	} else {
		_, err = f.store.Put(ctx, bucketName, name, bytes.NewReader(content), client.PutOptions{})
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if (err == nil) && isBucket {
		l.bucketNames = append(l.bucketNames, name)
	} else if err == nil {
		l.contents[name] = content
	}
}

func (l *recoveryLoad) stopWriters() {
	l.cancel()
	l.writers.Wait()
}

// openUpload stages one part, and returns a function that completes the upload.
func (f *fixture) openUpload(key string) (completeUpload func()) {
	ctx := f.t.Context()
	content := testutil.GenerateBytes(stripedSize)
	upload, err := f.store.CreateUpload(ctx, bucketName, key, client.UploadOptions{})
	require.NoError(f.t, err)
	sendPart := func() client.PartInfo {
		source := bytes.NewReader(content)
		staged, err := f.store.StagePart(ctx, bucketName, key, upload.UploadID, 1, source, client.PartOptions{})
		require.NoError(f.t, err)
		part, err := staged.Finish(ctx, client.CommitOptions{})
		require.NoError(f.t, err)
		return part
	}
	parts := []client.PartInfo{sendPart()}
	return func() {
		_, err := f.store.CompleteUpload(ctx, bucketName, key, upload.UploadID, parts, client.CompleteOptions{})
		// A recovered shard discards the parts of its open uploads.
		if errors.Is(err, client.ErrInvalidPart) {
			parts[0] = sendPart()
			_, err = f.store.CompleteUpload(ctx, bucketName, key, upload.UploadID, parts, client.CompleteOptions{})
		}
		require.NoError(f.t, err)
		f.contents[key] = content
	}
}

// runInterruptedRecoveries starts concurrent runs on links with random delays, and kills each at a random time.
// It calls midway once, at another random time.
func (f *fixture) runInterruptedRecoveries(random *rand.Rand, source *backup.Reader, midway func()) {
	const maxDuration = 8 * time.Second
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	var runs sync.WaitGroup
	for runIndex := range 3 {
		host := fmt.Sprint("operator-", runIndex)
		maxDelay := time.Millisecond << random.IntN(9)
		for _, name := range f.listWitnessNames() {
			f.Network.SetDelay(host, name, drawDuration(maxDelay))
		}
		startDelay := drawDuration(maxDuration / 2)
		duration := drawDuration(min(100*maxDelay, maxDuration))
		runs.Go(func() {
			time.Sleep(startDelay)
			run := f.startRecovery(host, source)
			time.Sleep(duration)
			f.Network.Crash(host)
			run.cancel()
			f.t.Logf("the run on %s returned %v", host, <-run.result)
		})
	}
	time.Sleep(drawDuration(maxDuration))
	midway()
	runs.Wait()
}

// loseAndRecoverMajority loses two or all metadata servers under load. Their disks may return in the middle of the
// recovery, and a storage server may miss its end.
func (f *fixture) loseAndRecoverMajority(random *rand.Rand, prefix string) {
	completeUpload := f.openUpload(prefix + "-upload")
	history := f.startPutHistory(random, prefix+"-history")
	time.Sleep(time.Second)
	copyTime := time.Now()
	directory := f.createRunDirectory()
	publishRuns := func() {
		for index := range runsPerLoss {
			f.requirePublish(directory, bucketName, fmt.Sprint(prefix, "-run-", index))
		}
	}
	source := f.copySkewedMetadata(publishRuns, func(shardID protocol.ShardID) bool { return shardID%2 == 0 })
	lostNodes := f.listMetadataNodes()
	random.Shuffle(len(lostNodes), func(i, j int) { lostNodes[i], lostNodes[j] = lostNodes[j], lostNodes[i] })
	lostNodes = lostNodes[random.IntN(2):]
	keepsDisks := random.IntN(3) == 0
	isolatedName := fmt.Sprint("storage-", 1+random.IntN(7))
	f.t.Logf("%s: losing %v, keepsDisks=%t, isolating %s",
		prefix, listHostNames(lostNodes...), keepsDisks, isolatedName)
	f.Network.SetDefaultDelay(historyLinkDelay)
	time.Sleep(time.Second)
	lossTime := time.Now()
	for _, lost := range lostNodes {
		lost.Kill()
	}
	history.stopWriters()
	f.Network.SetDefaultDelay(0)
	if len(lostNodes) < len(f.listMetadataNodes()) {
		copyTime = lossTime.Add(-maxReplicationDelay)
	}
	if !keepsDisks {
		f.emptyNodes(lostNodes...)
	}

	load := f.startRecoveryLoad(prefix)
	time.Sleep(3 * time.Second)
	f.runInterruptedRecoveries(random, source, func() {
		f.Network.Isolate(isolatedName)
		f.startNodes(lostNodes...)
	})
	runs := []recoveryRun{f.startRecovery(operatorHost, source), f.startRecovery(secondOperatorHost, source)}
	for _, run := range runs {
		// One run may reassign the other's import, which then fails.
		f.t.Logf("%s: a concurrent run returned %v", prefix, <-run.result)
	}
	require.NoError(f.t, f.recoverGroups(source))
	time.Sleep(15 * time.Second)
	f.Network.Heal()
	time.Sleep(45 * time.Second)
	load.stopWriters()

	f.requireRunningMetadataNodes()
	f.waitForHealthyStatus()
	completeUpload()
	require.NotEmpty(f.t, load.bucketNames)
	require.NotEmpty(f.t, load.contents)
	view := f.refreshView()
	for _, name := range load.bucketNames {
		require.NotNil(f.t, view.BucketByName(name), name)
	}
	f.checkPutHistory(history, copyTime, lossTime)
	maps.Copy(f.contents, load.contents)
	f.requireContents()
	f.requireOnlyCompleteRuns()
	_, err := admin.ConfirmRecovery(f.newContext(time.Minute), f.router, false)
	require.NoError(f.t, err)
}

func TestConcurrentAndInterruptedRecoveriesUnderLoad(t *testing.T) {
	seedCount := uint64(recoverySeedCount)
	if testing.Short() {
		seedCount = 2
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runSimulation(t, configureSpareStorage, func(_ *testing.T, f *fixture) {
				random := rand.New(rand.NewPCG(seed, 0))
				for lossIndex := range lossesPerRecoverySeed {
					f.loseAndRecoverMajority(random, fmt.Sprint("loss-", lossIndex))
				}
			})
		})
	}
}
