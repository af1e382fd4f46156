package metadata_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// Only the former leader has logged the put, and it alone survives.
func TestRecoveryCommitsNoWriteThatWasReportedAsNotCommitted(t *testing.T) {
	const key = "key"
	putContent := func(f *fixture, writeID client.WriteID, content string) error {
		options := client.PutOptions{
			Identity: client.Identity{WriteID: writeID}, Condition: client.Condition{IfAbsent: true},
		}
		_, err := f.store.Put(f.newContext(3*time.Second), bucketName, key, strings.NewReader(content), options)
		return err
	}
	abortWrite := func(f *fixture, writeID client.WriteID) {
		outcome, err := f.store.Resolve(f.t.Context(), bucketName, key, writeID)
		require.NoError(f.t, err)
		require.Equal(f.t, client.OutcomeAborted, outcome.Kind)
	}
	for name, decideWrite := range map[string]func(*fixture, client.WriteID){
		"abort": abortWrite,
		"abort by a later leader": func(f *fixture, writeID client.WriteID) {
			leader := f.GetLeader(f.computeShardID(key))
			leader.PowerOff()
			f.startNodes(leader)
			time.Sleep(10 * time.Second)
			abortWrite(f, writeID)
		},
		"failed condition": func(f *fixture, writeID client.WriteID) {
			require.NoError(f.t, putContent(f, f.store.NewWriteID(), "other"))
			require.ErrorIs(f.t, putContent(f, writeID, "first"), client.ErrPreconditionFailed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				time.Sleep(10 * time.Second)
				f.putFullStripes("key-", 20)
				shardID := f.computeShardID(key)
				leader := f.GetLeader(shardID)
				others := slices.DeleteFunc(f.listMetadataNodes(), func(node *simcluster.Node) bool {
					return node == leader
				})
				time.Sleep(time.Second)
				powerOffNodes(others)
				writeID := f.store.NewWriteID()
				require.ErrorIs(t, putContent(f, writeID, "first"), client.ErrOutcomeUnknown)
				leader.PowerOff()
				f.startNodes(others...)
				time.Sleep(10 * time.Second)
				decideWrite(f, writeID)

				f.emptyNodes(others...)
				f.startNodes(leader)
				time.Sleep(5 * time.Second)
				require.NoError(t, f.recoverGroups(nil))
				_, err := f.store.Stat(t.Context(), bucketName, key)
				require.ErrorIs(t, err, client.ErrNotFound)
				f.requireContents()
			})
		})
	}
}

// A single stripe is reclaimed through verdicts, and those of an upload through the delete queues.
func TestRecoveryCommitsNoWriteWhoseFragmentsWereReclaimed(t *testing.T) {
	const key = "key"
	for name, size := range map[string]int{"stripe": 200_000, "upload": 40 << 20} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
				time.Sleep(10 * time.Second)
				f.putObject(key, 200_000)
				time.Sleep(time.Second)
				savedCount := f.countFragments()
				leader := f.GetLeader(f.computeShardID(key))
				others := f.listOtherMetadataNodes(leader)
				options := client.PutOptions{BeforeCommit: func(*client.StagedObject) error {
					// Meanwhile the storage servers confirm the attached stripes.
					time.Sleep(6 * time.Second)
					powerOffNodes(others)
					return nil
				}}
				source := bytes.NewReader(testutil.GenerateBytes(size))
				_, err := f.store.Put(f.newContext(12*time.Second), bucketName, key, source, options)
				require.ErrorIs(t, err, client.ErrOutcomeUnknown)
				require.Greater(t, f.countFragments(), savedCount)
				leader.PowerOff()
				f.startNodes(others...)
				f.WaitUntil(2*time.Minute, func() error {
					count := f.countFragments()
					if count != savedCount {
						return fmt.Errorf("%d fragments are stored, expected %d", count, savedCount)
					}
					return nil
				})

				f.emptyNodes(others...)
				f.startNodes(leader)
				time.Sleep(5 * time.Second)
				require.NoError(t, f.recoverGroups(nil))
				f.requireContents()
			})
		})
	}
}

// recoverAfterAbortedPut lets only a leader log a put, and stops it. The other servers elect a leader, run advanceLog,
// abort the put and are lost. It returns the error of a Stat of the key after the recovery.
func (f *fixture) recoverAfterAbortedPut(advanceLog func(electLeader func())) error {
	const key = "key"
	time.Sleep(10 * time.Second)
	f.putFullStripes("key-", 20)
	survivor := f.GetLeader(f.computeShardID(key))
	others := f.listOtherMetadataNodes(survivor)
	time.Sleep(time.Second)
	powerOffNodes(others)
	options := client.PutOptions{Identity: client.Identity{WriteID: f.store.NewWriteID()}}
	_, err := f.store.Put(f.newContext(3*time.Second), bucketName, key, strings.NewReader("aborted"), options)
	require.ErrorIs(f.t, err, client.ErrOutcomeUnknown)
	survivor.PowerOff()
	electLeader := func() {
		powerOffNodes(others)
		f.startNodes(others...)
		_, err := f.store.Stat(f.t.Context(), bucketName, key)
		require.ErrorIs(f.t, err, client.ErrNotFound)
	}
	electLeader()
	advanceLog(electLeader)
	outcome, err := f.store.Resolve(f.t.Context(), bucketName, key, options.WriteID)
	require.NoError(f.t, err)
	require.Equal(f.t, client.OutcomeAborted, outcome.Kind)

	f.emptyNodes(others...)
	f.startNodes(survivor)
	time.Sleep(5 * time.Second)
	require.NoError(f.t, f.recoverGroups(nil))
	f.requireContents()
	_, err = f.store.Stat(f.t.Context(), bucketName, key)
	return err
}

func TestRecoveryCommitsNoAbortedWriteAfterLogTruncation(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		err := f.recoverAfterAbortedPut(func(electLeader func()) {
			// These fill several log segments. They reclaim nothing, so this leader saves no term start.
			for index := range 200 {
				_, err := f.putContent(fmt.Sprint("inline-", index), testutil.GenerateBytes(1000), client.PutOptions{})
				require.NoError(t, err)
			}
			// A full segment is kept for an absent replica for 10 minutes.
			time.Sleep(11 * time.Minute)
			electLeader()
		})
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}
