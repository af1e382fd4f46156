package metadata_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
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

const abortedKey = "key"

// putWithoutQuorum returns the ID of a put of abortedKey that only the running leader logs.
func (f *fixture) putWithoutQuorum() client.WriteID {
	options := client.PutOptions{Identity: client.Identity{WriteID: f.store.NewWriteID()}}
	_, err := f.store.Put(f.newContext(3*time.Second), bucketName, abortedKey, strings.NewReader("aborted"), options)
	assert.ErrorIs(f.t, err, client.ErrOutcomeUnknown)
	return options.WriteID
}

// stopFollowers stores some objects, and then leaves only the leader of abortedKey running.
func (f *fixture) stopFollowers() (leader *simcluster.Node, followers []*simcluster.Node) {
	time.Sleep(10 * time.Second)
	f.putFullStripes("key-", 20)
	leader = f.GetLeader(f.computeShardID(abortedKey))
	followers = f.listOtherMetadataNodes(leader)
	time.Sleep(time.Second)
	powerOffNodes(followers)
	return leader, followers
}

// runElections restarts nodes electionCount times, and each time waits for a leader of abortedKey.
func (f *fixture) runElections(nodes []*simcluster.Node, electionCount int) {
	for range electionCount {
		powerOffNodes(nodes)
		f.startNodes(nodes...)
		_, err := f.store.Stat(f.t.Context(), bucketName, abortedKey)
		require.ErrorIs(f.t, err, client.ErrNotFound)
	}
}

// truncateLogs reclaims nothing, so no leader saves a term start.
func (f *fixture) truncateLogs() {
	// These fill several log segments.
	for index := range 200 {
		_, err := f.putContent(fmt.Sprint("inline-", index), testutil.GenerateBytes(1000), client.PutOptions{})
		require.NoError(f.t, err)
	}
	// A full segment is kept for an absent replica for 10 minutes.
	time.Sleep(11 * time.Minute)
}

// abortWriteAndLoseMajority has the other metadata servers abort writeID, empties them, and starts survivor.
func (f *fixture) abortWriteAndLoseMajority(survivor *simcluster.Node, writeID client.WriteID) {
	outcome, err := f.store.Resolve(f.t.Context(), bucketName, abortedKey, writeID)
	require.NoError(f.t, err)
	require.Equal(f.t, client.OutcomeAborted, outcome.Kind)
	f.emptyNodes(f.listOtherMetadataNodes(survivor)...)
	f.startNodes(survivor)
	time.Sleep(5 * time.Second)
}

func (f *fixture) requireRecoveryWithoutAbortedKey() {
	require.NoError(f.t, f.recoverGroups(nil))
	f.requireContents()
	_, err := f.store.Stat(f.t.Context(), bucketName, abortedKey)
	require.ErrorIs(f.t, err, client.ErrNotFound)
}

// electLeaderWithoutCommit starts two stopped servers. It returns the one that is elected for abortedKey, and stops the
// other before that receives an entry of the new term.
func (f *fixture) electLeaderWithoutCommit(pair ...*simcluster.Node) *simcluster.Node {
	for index, node := range pair {
		f.Network.SetDelay(node.Config.Name, pair[1-index].Config.Name, 20*time.Millisecond)
	}
	pool := f.NewNodeRouter(operatorHost).Pool()
	var starts errgroup.Group
	for _, node := range pair {
		starts.Go(node.Start)
	}
	hasLeader := func(report *protocol.ReplicaReport) bool {
		return (report.GroupId == f.computeShardID(abortedKey)) && report.HasLeader
	}
	for ctx := f.newContext(time.Minute); ; time.Sleep(time.Millisecond) {
		require.NoError(f.t, ctx.Err())
		for index, node := range pair {
			response := new(protocol.GetReplicasResponse)
			payload, err := pool.Call(ctx, node.Config.Address, rpc.Request{
				Method:  protocol.Method_GET_REPLICAS,
				Message: &protocol.SurveyRequest{Revision: protocol.LatestRevision}, Response: response,
			})
			payload.Release()
			if (err == nil) && slices.ContainsFunc(response.Replicas, hasLeader) {
				require.NoError(f.t, starts.Wait())
				pair[1-index].PowerOff()
				return node
			}
		}
	}
}

func TestRecoveryCommitsNoAbortedWriteAfterLogTruncation(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		survivor, others := f.stopFollowers()
		writeID := f.putWithoutQuorum()
		survivor.PowerOff()
		f.runElections(others, 1)
		f.truncateLogs()
		f.runElections(others, 1)
		f.abortWriteAndLoseMajority(survivor, writeID)
		f.requireRecoveryWithoutAbortedKey()
	})
}

func TestRecoveryCommitsNoAbortedWriteAfterManyElections(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		survivor, others := f.stopFollowers()
		writeID := f.putWithoutQuorum()
		survivor.PowerOff()
		f.runElections(others, 33)
		f.abortWriteAndLoseMajority(survivor, writeID)
		f.requireRecoveryWithoutAbortedKey()
	})
}

// The survivor completes the quorum of a delete, and stops before it learns of the commit.
func TestRecoveryKeepsAcknowledgedWriteAfterManyElections(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		_, followers := f.stopFollowers()
		survivor := followers[0]
		f.putWithoutQuorum()
		// The previous leader has the longer log, so it is elected again and commits the put.
		f.startNodes(survivor)
		f.putObject("acknowledged", 200_000)
		_, err := f.store.Delete(f.t.Context(), bucketName, abortedKey, client.DeleteOptions{})
		require.NoError(f.t, err)
		survivor.PowerOff()
		f.runElections(f.listOtherMetadataNodes(survivor), 33)
		f.truncateLogs()
		f.abortWriteAndLoseMajority(survivor, f.store.NewWriteID())
		f.requireRecoveryWithoutAbortedKey()
	})
}

// The committed log has entries of an earlier term at the index of the put, and its next term begins after that index.
func TestRecoveryCommitsNoAbortedWriteOfTermWithoutCommits(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		firstLeader, followers := f.stopFollowers()
		var deletes sync.WaitGroup
		ctx := f.newContext(3 * time.Second)
		for range 10 {
			deletes.Go(func() {
				_, err := f.store.Delete(ctx, bucketName, abortedKey, client.DeleteOptions{})
				assert.ErrorIs(t, err, client.ErrOutcomeUnknown)
			})
		}
		deletes.Wait()
		firstLeader.PowerOff()
		survivor := f.electLeaderWithoutCommit(followers...)
		writeID := f.putWithoutQuorum()
		survivor.PowerOff()
		others := f.listOtherMetadataNodes(survivor)
		f.runElections(others, 1)
		f.truncateLogs()
		f.runElections(others, 1)
		f.abortWriteAndLoseMajority(survivor, writeID)
		f.requireRecoveryWithoutAbortedKey()
	})
}

// The term that overwrites the put precedes the survivor's last term.
func TestRecoveryCommitsNoAbortedWriteBeforeTermWithoutCommits(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		survivor, others := f.stopFollowers()
		writeID := f.putWithoutQuorum()
		survivor.PowerOff()
		secondLeader := f.electLeaderWithoutCommit(others...)
		secondLeader.PowerOff()
		voter := others[1-slices.Index(others, secondLeader)]
		require.Same(t, survivor, f.electLeaderWithoutCommit(survivor, voter))
		time.Sleep(time.Second)
		survivor.PowerOff()
		f.runElections(others, 1)
		f.abortWriteAndLoseMajority(survivor, writeID)
		f.requireRecoveryWithoutAbortedKey()
	})
}

// loseMajorityWithEvictedTermStart leaves a survivor with an aborted put. It saves the term starts that MaxTermStarts
// later elections would, which evicts that of the term that has overwritten the put.
func (f *fixture) loseMajorityWithEvictedTermStart() {
	survivor, others := f.stopFollowers()
	message := &protocol.TermStarts{GenesisId: f.router.View().GenesisID(), GroupId: f.computeShardID(abortedKey)}
	writeID := f.putWithoutQuorum()
	survivor.PowerOff()
	f.runElections(others, 1)
	f.abortWriteAndLoseMajority(survivor, writeID)
	for offset := range uint64(protocol.MaxTermStarts) {
		message.Starts = append(message.Starts, &protocol.TermStart{
			GroupId: message.GroupId, Term: 100 + offset, Index: 1000 + offset, PreviousTerm: 99 + offset,
		})
	}
	pool := f.NewNodeRouter(operatorHost).Pool()
	for _, node := range f.ListNodes(config.RoleStorage) {
		request := rpc.Request{Method: protocol.Method_MERGE_TERM_STARTS, Message: message}
		payload, err := pool.Call(f.t.Context(), node.Config.Address, request)
		require.NoError(f.t, err)
		payload.Release()
	}
}

func TestRecoveryRefusesUnverifiedWrites(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.loseMajorityWithEvictedTermStart()
		for range 2 {
			err := f.recoverGroups(nil)
			require.ErrorContains(t, err, fmt.Sprintf("the last writes of shard %d", f.computeShardID(abortedKey)))
			require.ErrorContains(t, err, "--accept-unverified-writes")
		}
		options := f.newRecoveryOptions(nil)
		options.AcceptsUnverifiedWrites = true
		require.NoError(t, recovery.RecoverGroups(f.newContext(10*time.Minute), options))
		f.contents[abortedKey] = []byte("aborted")
		f.requireContents()
	})
}

// A mirror relies on this to keep the only copy of a lost version.
func TestRecoveryRecordsVersionsAtOverwrittenIndexesAsLost(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		savedVersion := f.putObject("saved", 1).Version
		leader := f.GetLeader(0)
		others := f.listOtherMetadataNodes(leader)
		time.Sleep(time.Second)
		powerOffNodes(others)
		var puts sync.WaitGroup
		for index := range 50 {
			puts.Go(func() {
				_, err := f.store.Put(f.newContext(time.Second), bucketName, fmt.Sprint("unknown-", index),
					strings.NewReader("1"), client.PutOptions{})
				assert.Error(t, err)
			})
		}
		puts.Wait()
		leader.PowerOff()
		f.startNodes(others...)
		time.Sleep(10 * time.Second)
		lostVersion := f.putObject("lost", 1).Version

		f.emptyNodes(others...)
		f.startNodes(leader)
		time.Sleep(5 * time.Second)
		require.NoError(t, f.recoverGroups(nil))
		recovery := f.refreshView().Group(0).Recovery
		require.LessOrEqual(t, lostVersion, recovery.SourceIndex)
		require.True(t, recovery.MayHaveLostEntry(lostVersion))
		require.False(t, recovery.MayHaveLostEntry(savedVersion))
		require.False(t, recovery.MayHaveLostEntry(f.putObject("later", 1).Version))
	})
}
