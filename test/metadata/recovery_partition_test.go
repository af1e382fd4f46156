package metadata_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// More than m storage servers are isolated with the replaced majority, and so never get the recovered map.
func TestIsolatedGenerationDeletesNothingOnItsOwnStorageServers(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.StorageCount = 8
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 30)
		time.Sleep(time.Second)
		metadataNames := listHostNames(f.listMetadataNodes()...)
		storageNames := listHostNames(f.ListNodes(config.RoleStorage)...)
		staleStore := f.NewClient("stale")
		f.separateHosts(slices.Concat(metadataNames[:2], []string{"stale"}), metadataNames[2:])
		f.deleteContentsConcurrently(staleStore)
		f.separateHosts(
			slices.Concat(metadataNames[:2], storageNames[:3], []string{"stale"}),
			slices.Concat(metadataNames[2:], storageNames[3:], []string{operatorHost, "client"}),
		)
		require.NoError(t, f.recoverGroups(nil))
		time.Sleep(time.Minute)
		// The audit of a restarted storage server asks for verdicts.
		for _, name := range storageNames[:3] {
			f.GetNode(name).Kill()
			f.startNodes(f.GetNode(name))
		}
		time.Sleep(3 * time.Minute)

		f.Network.Heal()
		f.waitForHealthyStatus()
		f.requireContents()
	})
}

// All voters are isolated together, so their ticks commit without the witnesses, and only the guard holds the deletes.
func TestGenerationWithAllVotersDeletesNothingWithoutTheWitnesses(t *testing.T) {
	// Shard time stops with the generation lease. After the longer delay, the garbage expires before that.
	for _, delay := range []time.Duration{0, 4 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) { requireNoDeleteWithoutTheWitnesses(t, delay) })
	}
}

// requireNoDeleteWithoutTheWitnesses starts its partition partitionDelay after the objects' deletes.
func requireNoDeleteWithoutTheWitnesses(t *testing.T, partitionDelay time.Duration) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.StorageCount = 8
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		f.putFullStripes("key-", 30)
		source := f.copyMetadata()
		f.deleteContentsConcurrently(f.NewClient("stale"))
		time.Sleep(partitionDelay)
		storageNames := listHostNames(f.ListNodes(config.RoleStorage)...)
		f.separateHosts(slices.Concat(listHostNames(f.listMetadataNodes()...), storageNames[:3]), storageNames[3:])
		time.Sleep(time.Minute)
		// The audit of a restarted storage server asks for verdicts.
		for _, name := range storageNames[:3] {
			f.GetNode(name).Kill()
			f.startNodes(f.GetNode(name))
		}
		time.Sleep(3 * time.Minute)
		powerOffNodes(f.listMetadataNodes())
		f.Network.Heal()
		f.restoreMetadata(source)
		f.requireContents()
	})
}

func TestStorageServerRefusesDeletesOfReplacedGeneration(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		staleView := f.refreshView()
		f.emptyNodes(f.listMetadataNodes()[1:]...)
		require.NoError(t, f.recoverGroups(nil))
		disk := staleView.Disks()[0]
		sendDeletes := func(mapEpoch uint64) error {
			message := &protocol.DeleteFragmentsRequest{DiskId: disk.Id, MapEpoch: mapEpoch}
			request := rpc.Request{Method: protocol.Method_DELETE_FRAGMENTS, Message: message}
			_, err := f.NewNodeRouter("stale").Pool().Call(t.Context(), staleView.Node(disk.NodeId).Address, request)
			return err
		}
		require.ErrorContains(t, sendDeletes(staleView.Epoch()), "predates a recovery")
		require.NoError(t, sendDeletes(f.refreshView().Epoch()))
	})
}

// A client that reaches only the replaced majority has the same answers as one that finds it first after the partition.
func TestReplacedGenerationAnswersNoClient(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 1)
		metadataNames := listHostNames(f.listMetadataNodes()...)
		storageNames := listHostNames(f.ListNodes(config.RoleStorage)...)
		time.Sleep(time.Second)
		f.separateHosts(
			slices.Concat(metadataNames[:2], []string{"stale"}),
			slices.Concat(metadataNames[2:], storageNames, []string{operatorHost, "client"}),
		)
		require.NoError(t, f.recoverGroups(nil))
		_, err := f.store.Put(t.Context(), bucketName, "new", strings.NewReader("new"), client.PutOptions{})
		require.NoError(t, err)
		require.NoError(t, f.store.CreateBucket(t.Context(), "later", client.BucketOptions{}))

		staleStore := f.NewClient("stale")
		_, err = staleStore.Stat(f.newContext(5*time.Second), "later", "key")
		require.ErrorIs(t, err, client.ErrUnavailable)
		options := backup.Options{Router: f.NewRouter("stale"), FS: filesystem.NewMemory(), Directory: "/backup"}
		require.Error(t, backup.Run(f.newContext(time.Minute), options))
		_, err = staleStore.Stat(f.newContext(5*time.Second), bucketName, "new")
		require.ErrorIs(t, err, client.ErrUnavailable)
		_, err = staleStore.ListPage(f.newContext(5*time.Second), bucketName, client.ListOptions{})
		require.ErrorIs(t, err, client.ErrUnavailable)
		source := strings.NewReader("lost")
		_, err = staleStore.Put(f.newContext(5*time.Second), bucketName, "lost", source, client.PutOptions{})
		require.ErrorIs(t, err, client.ErrUnavailable)
		err = staleStore.CreateBucket(f.newContext(5*time.Second), "lost", client.BucketOptions{})
		require.ErrorIs(t, err, client.ErrUnavailable)

		f.Network.Heal()
		_, err = staleStore.Stat(f.newContext(time.Minute), bucketName, "new")
		require.NoError(t, err)
	})
}

// After a suspension, a machine's wall clock has advanced and its monotonic clock has not.
func TestGenerationLeaseEndsDuringSuspension(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		staleStore := f.NewClient("stale")
		putKey := func() error {
			source := strings.NewReader("data")
			_, err := staleStore.Put(f.newContext(2*time.Second), bucketName, "key", source, client.PutOptions{})
			return err
		}
		require.NoError(t, putKey())
		// With all voters, a commit needs no witness, so only the lease can refuse it.
		f.separateHosts(listHostNames(f.listMetadataNodes()...), listHostNames(f.ListNodes(config.RoleStorage)...))
		_, err := staleStore.Stat(f.newContext(time.Second), bucketName, "key")
		require.NoError(t, err)
		for _, node := range f.listMetadataNodes() {
			node.SetClockOffset(time.Minute)
		}
		require.Error(t, putKey())
		_, err = staleStore.Stat(f.newContext(time.Second), bucketName, "key")
		require.ErrorIs(t, err, client.ErrUnavailable)

		f.Network.Heal()
		_, err = staleStore.Stat(f.newContext(time.Minute), bucketName, "key")
		require.NoError(t, err)
	})
}

func TestRecoveryOutlastsLeaseOfMetadataServersThatAreCutOffTogether(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObject("key", 100)
		source := f.copyMetadata()
		oldNodes := f.listMetadataNodes()
		options := f.newRecoveryOptions(source)
		replacement := f.AddStoppedNode(config.RoleMetadata)
		options.Addresses = append(options.Addresses, replacement.Config.Address)
		otherHosts := append(listHostNames(f.ListNodes(config.RoleStorage)...), replacement.Config.Name, operatorHost)
		f.separateHosts(append(listHostNames(oldNodes...), "client"), otherHosts)
		f.startNodes(replacement)
		require.NoError(t, recovery.RecoverGroups(t.Context(), options))
		_, err := f.store.Stat(t.Context(), bucketName, "key")
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

// deleteContentsConcurrently deletes every key before the read lease of the first one ends.
func (f *fixture) deleteContentsConcurrently(store *client.Client) {
	var deletes errgroup.Group
	for key := range f.contents {
		deletes.Go(func() error {
			_, err := store.Delete(f.t.Context(), bucketName, key, client.DeleteOptions{})
			return err
		})
	}
	require.NoError(f.t, deletes.Wait())
}

// Metadata servers of v0.4.0 renew each other's leases, so no wait makes the recovery safe.
func TestRecoveryBeforeRevision4RefusesWhileAllMetadataServersMayRun(t *testing.T) {
	runSimulation(t, simcluster.UseMinRevision, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 1)
		source := f.copyMetadata()
		oldNodes := f.listMetadataNodes()
		for _, node := range oldNodes {
			f.Network.Isolate(node.Config.Name)
		}
		options := f.newRecoveryOptions(source)
		options.Addresses = append(options.Addresses, f.AddNode(config.RoleMetadata).Config.Address)
		require.ErrorContains(t, recovery.RecoverGroups(t.Context(), options), "--lost-servers-are-stopped")

		powerOffNodes(oldNodes)
		options.Router = f.NewNodeRouter(operatorHost)
		options.AreLostServersStopped = true
		require.NoError(t, recovery.RecoverGroups(t.Context(), options))
	})
}
