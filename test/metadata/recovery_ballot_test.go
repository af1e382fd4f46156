package metadata_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const (
	secondOperatorHost = "second-operator"
	// isolatedStorageName is the server that is cut off together with a run.
	isolatedStorageName = "storage-1"
)

// recoveryRun is a concurrent call of RecoverGroups.
type recoveryRun struct {
	cancel context.CancelFunc
	result chan error
}

func (f *fixture) startRecovery(host string, source *backup.Reader) recoveryRun {
	options := f.newRecoveryOptions(source)
	options.Router = f.NewNodeRouter(host)
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Minute)
	run := recoveryRun{cancel: cancel, result: make(chan error, 1)}
	go func() {
		defer options.Router.Close()
		run.result <- recovery.RecoverGroups(ctx, options)
	}()
	return run
}

func (f *fixture) listWitnessNames() []string {
	return listHostNames(slices.Concat(f.listMetadataNodes(), f.ListNodes(config.RoleStorage))...)
}

// listReachableNames returns the witnesses besides isolatedStorageName.
func (f *fixture) listReachableNames() []string {
	return slices.DeleteFunc(f.listWitnessNames(), func(name string) bool { return name == isolatedStorageName })
}

// isolateRun ends a run on secondOperatorHost, drops its requests in transit, and isolates isolatedStorageName.
func (f *fixture) isolateRun(run recoveryRun) {
	f.Network.Isolate(isolatedStorageName)
	f.Network.Crash(secondOperatorHost)
	run.cancel()
	require.Error(f.t, <-run.result)
}

// abandonRecoveryInTransit ends a run whose map has reached only isolatedStorageName.
func (f *fixture) abandonRecoveryInTransit() {
	for _, name := range f.listReachableNames() {
		f.Network.SetBandwidth(secondOperatorHost, name, 1000)
	}
	run := f.startRecovery(secondOperatorHost, nil)
	err := <-run.result
	require.ErrorContains(f.t, err, "distribute the cluster map")
	run.result <- err
	f.isolateRun(run)
}

// abandonRecoveryAfterDecision ends a run whose map is in effect only on isolatedStorageName.
func (f *fixture) abandonRecoveryAfterDecision() { f.abandonRestoreAfterDecision(nil) }

func (f *fixture) abandonRestoreAfterDecision(source *backup.Reader) {
	for _, name := range f.listReachableNames() {
		f.Network.SetDelay(secondOperatorHost, name, 100*time.Millisecond)
	}
	run := f.startRecovery(secondOperatorHost, source)
	pool := f.NewNodeRouter("observer").Pool()
	response := new(protocol.GetCachedMapResponse)
	message := &protocol.SurveyRequest{Revision: protocol.LatestRevision}
	request := rpc.Request{Method: protocol.Method_GET_CACHED_MAP, Message: message, Response: response}
	ctx := f.newContext(time.Minute)
	for (response.Map == nil) || !clustermap.New(response.Map).HasRecoveryAfter(0) {
		time.Sleep(20 * time.Millisecond)
		response.Reset()
		_, err := pool.Call(ctx, f.GetNode(isolatedStorageName).Config.Address, request)
		require.NoError(f.t, err)
	}
	f.isolateRun(run)
}

func (f *fixture) requireRunningMetadataNodes() {
	f.t.Helper()
	for _, node := range f.listMetadataNodes() {
		require.NoError(f.t, node.GetRunning().Err(), node.Config.Name)
	}
}

// requireChangesSurviveHealing changes the map and the shards, and then ends the partition.
func (f *fixture) requireChangesSurviveHealing() {
	f.t.Helper()
	require.NoError(f.t, f.store.CreateBucket(f.newContext(time.Minute), "results", client.BucketOptions{}))
	f.putObjects()
	f.Network.Heal()
	time.Sleep(5 * time.Minute)
	f.requireRunningMetadataNodes()
	require.NotNil(f.t, f.refreshView().BucketByName("results"))
	f.requireContents()
}

func configureSpareStorage(options *simcluster.Options) { options.StorageCount = 7 }

func TestAbandonedMapHasNoEffectAfterTheLostServersReturn(t *testing.T) {
	// The lost servers either restart, or were only partitioned and continue.
	for name, isRestarted := range map[string]bool{"restart": true, "partition": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configureSpareStorage, func(t *testing.T, f *fixture) {
				lostNodes := f.listMetadataNodes()[1:]
				for _, lost := range lostNodes {
					if isRestarted {
						lost.Kill()
					} else {
						f.Network.Isolate(lost.Config.Name)
					}
				}
				f.abandonRecoveryInTransit()
				f.Network.Heal()
				f.Network.Isolate(isolatedStorageName)
				f.startNodes(lostNodes...)
				time.Sleep(30 * time.Second)
				f.requireChangesSurviveHealing()
				require.False(t, f.refreshView().HasRecoveryAfter(0))
			})
		})
	}
}

// The returning servers must not serve under a map that the decided one replaces later.
func TestDecidedMapFencesTheServersThatReturn(t *testing.T) {
	runSimulation(t, configureSpareStorage, func(t *testing.T, f *fixture) {
		lostNodes := f.listMetadataNodes()[1:]
		for _, lost := range lostNodes {
			lost.Kill()
		}
		f.abandonRecoveryAfterDecision()
		f.startNodes(lostNodes...)
		time.Sleep(30 * time.Second)
		require.NoError(t, f.recoverGroups(nil))
		f.requireChangesSurviveHealing()
	})
}

func TestAbandonedMapDoesNotReplaceALaterRecovery(t *testing.T) {
	abandonFunctions := map[string]func(*fixture){
		"in transit": (*fixture).abandonRecoveryInTransit, "decided": (*fixture).abandonRecoveryAfterDecision,
	}
	for name, abandonRecovery := range abandonFunctions {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configureSpareStorage, func(t *testing.T, f *fixture) {
				f.emptyNodes(f.listMetadataNodes()[1:]...)
				// The abandoned map gets the higher epoch.
				for _, node := range f.ListNodes(config.RoleStorage) {
					node.SetClockOffset(10 * time.Minute)
				}
				abandonRecovery(f)
				for _, node := range f.ListNodes(config.RoleStorage) {
					node.SetClockOffset(0)
				}
				require.NoError(t, f.recoverGroups(nil))
				f.requireChangesSurviveHealing()
			})
		})
	}
}

// An empty server has no source of the map that recovers the control group on it, except the next run.
func TestRestoreContinuesIfItsTargetMissedTheMap(t *testing.T) {
	runSimulation(t, configureSpareStorage, func(t *testing.T, f *fixture) {
		f.putObjects()
		source := f.copyMetadata()
		f.listMetadataNodes()[2].Kill()
		f.emptyNodes(f.listMetadataNodes()[:2]...)
		f.abandonRestoreAfterDecision(source)
		f.Network.Heal()
		require.NoError(t, f.recoverGroups(source))
		f.requireContents()
	})
}

// One run waits for the lost servers' addresses, while their replacements start and another run finishes.
func TestOutdatedSurveyRecoversNothing(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		source := f.copyMetadata()
		lostNodes := f.listMetadataNodes()[1:]
		powerOffNodes(lostNodes)
		time.Sleep(10 * time.Second)
		f.separateHosts([]string{secondOperatorHost}, listHostNames(lostNodes...))
		outdated := f.startRecovery(secondOperatorHost, source)
		time.Sleep(time.Second)
		f.emptyNodes(lostNodes...)
		require.NoError(t, f.recoverGroups(source))
		f.putObjects()
		recoveryEpoch := f.refreshView().Group(protocol.ControlGroupID).Recovery.Epoch
		require.Empty(t, outdated.result, "the survey must outlast the other run")

		time.Sleep(5 * time.Second)
		f.Network.Heal()
		require.NoError(t, <-outdated.result)
		f.requireRunningMetadataNodes()
		require.Equal(t, recoveryEpoch, f.refreshView().Group(protocol.ControlGroupID).Recovery.Epoch)
		f.requireContents()
	})
}

// Each run assigns the groups to an import of its own, and then waits for the generation lease.
func TestConcurrentRestoresDoNotDisplaceEachOtherForever(t *testing.T) {
	for _, startDelay := range []time.Duration{0, 2 * time.Second, 8 * time.Second} {
		t.Run(fmt.Sprint("startDelay=", startDelay), func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.putObjects()
				source := f.copyMetadata()
				f.listMetadataNodes()[2].Kill()
				f.emptyNodes(f.listMetadataNodes()[:2]...)
				time.Sleep(time.Second)
				first := f.startRecovery(operatorHost, source)
				time.Sleep(startDelay)
				second := f.startRecovery(secondOperatorHost, source)
				timer := time.AfterFunc(2*time.Minute, func() {
					first.cancel()
					second.cancel()
				})
				defer timer.Stop()
				// One run may reassign the other's import, which then fails.
				firstErr, secondErr := <-first.result, <-second.result
				require.True(t, (firstErr == nil) || (secondErr == nil), "errors: %v; %v", firstErr, secondErr)
				f.requireContents()
			})
		})
	}
}
