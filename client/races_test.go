package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// slackBytes covers the indexes and logs of all storage servers.
const slackBytes = 2 << 20

func (f *fixture) waitForReclamation(timeout time.Duration, maxBytes int64) {
	f.t.Helper()
	f.WaitUntil(timeout, func() error {
		storedBytes := f.MeasureStorageBytes()
		if storedBytes > maxBytes {
			return fmt.Errorf("storage servers hold %d bytes, expected at most %d", storedBytes, maxBytes)
		}
		return nil
	})
}

// Commits are held for 30 seconds, until around the abort, and until long after it.
func TestLateCommitIsEitherReadableOrRefused(t *testing.T) {
	runSlowInCluster(t, func(t *testing.T, f *fixture) {
		idleBytes := f.MeasureStorageBytes()
		delays := []time.Duration{30 * time.Second, 2 * stageTimeout}
		for delay := stageTimeout - 10*time.Second; delay < stageTimeout+time.Minute; delay += 2 * time.Second {
			delays = append(delays, delay)
		}
		data := testutil.GenerateBytes(smallSize)
		results := make([]error, len(delays))
		var group sync.WaitGroup
		for index, delay := range delays {
			staged := f.stageData(strconv.Itoa(index), data)
			group.Go(func() {
				time.Sleep(delay)
				_, results[index] = staged.Commit(f.ctx, client.CommitOptions{})
			})
		}
		f.stageData("abandoned", testutil.GenerateBytes(stripeSize/2)).Abandon()
		lateUpload := f.stageData("late upload", testutil.GenerateBytes(stripeSize+1))
		require.Greater(t, f.MeasureStorageBytes(), idleBytes+2*stripeSize)
		group.Wait()

		require.NoError(t, results[0])
		require.ErrorIs(t, results[1], client.ErrAttemptExpired)
		_, err := lateUpload.Commit(f.ctx, client.CommitOptions{})
		require.ErrorIs(t, err, client.ErrAttemptExpired)
		f.requireAbsent("late upload")
		f.waitForReclamation(reclamationBound-2*stageTimeout, idleBytes+slackBytes+int64(len(delays))*2*smallSize)
		committedCount := 0
		for index, err := range results {
			if err == nil {
				committedCount++
				f.requireContent(strconv.Itoa(index), data)
			} else {
				require.ErrorIs(t, err, client.ErrAttemptExpired)
				f.requireAbsent(strconv.Itoa(index))
			}
		}
		require.Greater(t, committedCount, 1, "no commit came just before the abort")
		require.Less(t, committedCount, len(delays)-1, "no commit came just after the abort")
	})
}

// seekCounter counts the rewinds of a source.
type seekCounter struct {
	io.ReadSeeker
	rewindCount int
}

func (s *seekCounter) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekStart {
		s.rewindCount++
	}
	return s.ReadSeeker.Seek(offset, whence)
}

func TestPausedPutStagesAgainAndStalledSourceKeepsItsUpload(t *testing.T) {
	runSlowInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(stripeSize + 2<<20)
		var group sync.WaitGroup
		group.Go(func() {
			source := newInterruptedStream(data, stripeSize+1<<20, func() { time.Sleep(2 * stageTimeout) })
			_, err := f.store.Put(f.ctx, bucket, "stalled", source, client.PutOptions{})
			assert.NoError(t, err)
		})
		// Progress runs between the staging and the commit of one stripe.
		options := client.PutOptions{Identity: client.Identity{WriteID: f.store.NewWriteID()}, Progress: func(int64) {
			time.Sleep(2 * stageTimeout)
		}}
		group.Go(func() {
			_, err := f.store.Put(f.ctx, bucket, "stream", newStream(data[:smallSize]), options)
			assert.ErrorIs(t, err, client.ErrAttemptExpired)
		})
		source := &seekCounter{ReadSeeker: bytes.NewReader(data[:smallSize])}
		info, err := f.store.Put(f.ctx, bucket, "seekable", source, options)
		require.NoError(t, err)
		require.Equal(t, options.WriteID, info.WriteID)
		require.Equal(t, 1, source.rewindCount)
		group.Wait()
		f.requireContent("seekable", data[:smallSize])
		f.requireContent("stalled", data)
		f.requireAbsent("stream")
	})
}

func TestOneOf500ConditionalWritersWinsEachVersion(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const writerCount = 500
		stores := []*client.Client{f.store, f.newClient("second"), f.newClient("third")}
		condition := client.Condition{IfAbsent: true}
		for _, size := range []int{8 << 10, 1 << 10, 8 << 10} {
			infos := make([]client.ObjectInfo, writerCount)
			results := make([]error, writerCount)
			content := testutil.GenerateBytes(size + writerCount)
			var group sync.WaitGroup
			for index := range writerCount {
				group.Go(func() {
					infos[index], results[index] = stores[index%len(stores)].Put(
						f.ctx, bucket, "latest", bytes.NewReader(content[index:][:size]),
						client.PutOptions{Condition: condition},
					)
				})
			}
			group.Wait()
			current, err := f.store.Stat(f.ctx, bucket, "latest")
			require.NoError(t, err)
			winnerCount := 0
			for index, err := range results {
				failure, isFailure := errors.AsType[*client.Error](err)
				if isFailure {
					require.ErrorIs(t, err, client.ErrPreconditionFailed)
					require.Equal(t, current.Version, failure.CurrentVersion)
					continue
				}
				winnerCount++
				require.Equal(t, current, infos[index])
				f.requireContent("latest", content[index:][:size])
			}
			require.Equal(t, 1, winnerCount)
			condition = client.Condition{IfVersion: current.Version}
		}
	})
}

func TestSlowReadOutlivesOverwriteAndDelete(t *testing.T) {
	runSlowInCluster(t, func(t *testing.T, f *fixture) {
		idleBytes := f.MeasureStorageBytes()
		data := testutil.GenerateBytes(stripeSize + 1<<20)
		f.putData("latest", data)
		f.putData("unrenewed", data[:smallSize])
		reader := f.openObject("latest", client.GetOptions{})
		cutOffReader, err := f.newClient("cut-off").Get(f.ctx, bucket, "unrenewed", client.GetOptions{})
		require.NoError(t, err)
		f.Network.Isolate("cut-off")
		deleteKey := func(key string) {
			_, err := f.store.Delete(f.ctx, bucket, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
		deleteKey("unrenewed")

		const stepBytes = 1000
		steps := []func(){func() {}, func() { f.putData("latest", data[:smallSize]) }, func() { deleteKey("latest") }}
		for index, step := range steps {
			startedAt := time.Now()
			step()
			require.Less(t, time.Since(startedAt), time.Second, "the reader blocked a writer")
			actual := make([]byte, stepBytes)
			_, err := io.ReadFull(reader, actual)
			require.NoError(t, err)
			requireBytes(t, data[index*stepBytes:][:stepBytes], actual)
			time.Sleep(readLease * 9 / 10)
		}
		requireRemainder(t, reader, data[len(steps)*stepBytes:])
		require.NoError(t, reader.Close())

		f.Network.Heal()
		_, err = io.ReadAll(cutOffReader)
		require.ErrorIs(t, err, client.ErrReadLeaseExpired)
		f.waitForReclamation(reclamationBound, idleBytes+slackBytes)
	})
}

func TestEveryWriteResolvesToOneOutcomeAfterFailover(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const writeCount = 300
		f.Network.SetDefaultDelay(5 * time.Millisecond)
		leader := f.getShardLeader("0")
		data := testutil.GenerateBytes(8 << 10)
		f.putData("warm-up", data)
		writeIDs := make([]client.WriteID, writeCount)
		infos := make([]client.ObjectInfo, writeCount)
		results := make([]error, writeCount)
		var group sync.WaitGroup
		for index := range writeCount {
			writeIDs[index] = f.store.NewWriteID()
			group.Go(func() {
				// Every third write outlasts the failover, and the others give up during it.
				ctx, cancel := context.WithTimeout(
					f.ctx, []time.Duration{time.Minute, 100 * time.Millisecond, 100 * time.Millisecond}[index%3],
				)
				defer cancel()
				options := client.PutOptions{
					Identity: client.Identity{WriteID: writeIDs[index]}, Condition: client.Condition{IfAbsent: true},
				}
				infos[index], results[index] = f.store.Put(
					ctx, bucket, strconv.Itoa(index), bytes.NewReader(data), options,
				)
			})
			time.Sleep(500 * time.Microsecond)
			if index == writeCount/2 {
				leader.PowerOff()
			}
		}
		group.Wait()

		resolver := f.newClient("resolver")
		unknownCount := 0
		for index, putErr := range results {
			key := strconv.Itoa(index)
			outcome, err := resolver.Resolve(f.ctx, bucket, key, writeIDs[index])
			require.NoError(t, err)
			failure, _ := errors.AsType[*client.Error](putErr)
			switch {
			case putErr == nil || index%3 == 0:
				require.NoError(t, putErr)
				require.Equal(t, infos[index].Version, outcome.Version)
			case errors.Is(putErr, client.ErrOutcomeUnknown):
				unknownCount++
				require.Equal(t, writeIDs[index], failure.WriteID)
				require.NotErrorIs(t, putErr, client.ErrUnavailable)
			default:
				require.ErrorIs(t, putErr, client.ErrUnavailable)
				require.Equal(t, client.OutcomeAborted, outcome.Kind)
			}
			retried, err := f.store.Put(
				f.ctx, bucket, key, bytes.NewReader(data),
				client.PutOptions{
					Identity: client.Identity{WriteID: writeIDs[index]}, Condition: client.Condition{IfAbsent: true},
				},
			)
			if outcome.Kind == client.OutcomeCommitted {
				require.NoError(t, err)
				require.Equal(t, outcome.Version, retried.Version)
				f.requireContent(key, data)
			} else {
				require.ErrorIs(t, err, client.ErrWriteAborted)
				f.requireAbsent(key)
			}
		}
		require.Positive(t, unknownCount, "the failover left no write with an unknown outcome")
	})
}

func TestLostReplyIsNeverReportedAsUnavailable(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putData("key", nil)
		staged := f.stageData("key", testutil.GenerateBytes(smallSize))
		f.blockReplies()
		for range 2 {
			_, err := staged.Commit(f.ctx, client.CommitOptions{})
			require.ErrorIs(t, err, client.ErrOutcomeUnknown)
			require.NotErrorIs(t, err, client.ErrUnavailable)
			require.ErrorContains(t, err, staged.WriteID().String())
		}
		_, err := f.store.Resolve(f.ctx, bucket, "key", staged.WriteID())
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		_, err = f.store.Put(f.ctx, bucket, "unsent", strings.NewReader("data"), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrUnavailable)

		f.Network.Heal()
		outcome, err := f.store.Resolve(f.ctx, bucket, "key", staged.WriteID())
		require.NoError(t, err)
		require.Equal(t, "committed", outcome.Kind.String())
		f.requireAbsent("unsent")
	})
}

func TestReaderFollowsFragmentsThatRepairMoved(t *testing.T) {
	runSlowInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(1 << 20)
		f.putData("key", data)
		reader := f.openObject("key", client.GetOptions{})
		defer reader.Close()
		// Every server that the reader knows of is replaced, well within the first third of its lease.
		original := f.listStorageNodes()
		for range 6 {
			f.AddNode(original[0].Config.Role)
		}
		f.WaitUntilReady()
		f.drainNodes(original)
		for _, node := range original {
			node.Kill()
		}
		requireRemainder(t, reader, data)
	})
}

// drainNodes returns once the object "key" has no fragment on the nodes.
func (f *fixture) drainNodes(nodes []*simcluster.Node) {
	router := f.NewRouter("operator")
	for _, node := range nodes {
		require.NoError(f.t, admin.DrainNode(f.ctx, router, node.Config.Name))
	}
	f.WaitUntil(readLease/4, func() error {
		location, err := admin.Locate(f.ctx, router, bucket, "key")
		if err != nil {
			return err
		}
		for _, node := range nodes {
			if slices.Contains(location.Stripes[0].Nodes, node.Config.Name) {
				return fmt.Errorf("a fragment is still on %s", node.Config.Name)
			}
		}
		return nil
	})
}
