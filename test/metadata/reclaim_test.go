package metadata_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const (
	deletedMetric = "cpstore_metadata_deleted_fragments_total"
	queuedMetric  = "cpstore_metadata_queued_deletes"
	readLease     = 5 * time.Minute
	// fragmentsPerRound is what one overwrite by putObjects supersedes: 32 objects, coded 1+2.
	fragmentsPerRound = 32 * 3
)

func (f *fixture) sumMetric(name string) (sum int) {
	for _, node := range f.listMetadataNodes() {
		if node.GetRunning() != nil {
			sum += int(f.readMetric(node, name))
		}
	}
	return sum
}

func TestDeadStorageServerDelaysNoOtherDelete(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		f.putObjects()
		dead := f.ListNodes(config.RoleStorage)[0]
		dead.PowerOff()
		time.Sleep(readLease)
		require.Zero(t, f.sumMetric(deletedMetric)+f.sumMetric(queuedMetric), "the read lease has not passed")

		time.Sleep(30 * time.Second)
		queuedCount := f.sumMetric(queuedMetric)
		require.Positive(t, queuedCount)
		require.LessOrEqual(t, queuedCount, fragmentsPerRound/3)
		require.Equal(t, fragmentsPerRound-queuedCount, f.sumMetric(deletedMetric))

		// The queue is replicated, so the next leader finishes it.
		f.GetLeader(0).PowerOff()
		f.startNodes(dead)
		f.WaitUntil(20*time.Second, func() error {
			queuedCount, ledCount := f.sumMetric(queuedMetric), f.sumMetric("cpstore_metadata_led_shards")
			if queuedCount > 0 || ledCount < 4 {
				return fmt.Errorf("%d deletes are queued in %d led shards", queuedCount, ledCount)
			}
			return nil
		})
		f.requireContents()
	})
}

// All voters are up, so ticks could commit. But without the generation lease, no leader renews a read.
func TestWitnessOutageExpiresNoLease(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.StorageCount = 8 }, func(t *testing.T, f *fixture) {
		retention := 2 * readLease
		require.NoError(t, f.store.CreateBucket(t.Context(), "retained", client.BucketOptions{Retention: retention}))
		_, err := f.store.Put(t.Context(), "retained", "key", strings.NewReader("content"), client.PutOptions{})
		require.NoError(t, err)
		time.Sleep(time.Minute) // The witness group grows to its size.
		extend := &protocol.ExtendRead{Version: f.putObject("key", 10).Version, Length: 10}
		expected := f.contents["key"]
		f.putObject("key", 20)
		_, err = f.store.Delete(t.Context(), "retained", "key", client.DeleteOptions{})
		require.NoError(t, err)

		stopped := f.ListNodes(config.RoleStorage)[:5]
		powerOffNodes(stopped)
		time.Sleep(2 * retention)
		f.startNodes(stopped...)
		_, err = f.store.Undelete(t.Context(), "retained", "key", client.UndeleteOptions{})
		require.NoError(t, err)
		operation := &protocol.Command_ExtendRead{ExtendRead: extend}
		command := &protocol.Command{BucketId: f.bucketID, Key: "key", Operation: operation}
		result, err := f.proposeCommand(f.NewRouter("reader"), command)
		require.NoError(t, err)
		require.Equal(t, expected, result.Lookup.InlineData)
	})
}

func TestOutageAndClockJumpsExpireNoLease(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		f.putObjects()
		// The storage servers are the majority, so the cluster's time jumps too.
		for _, node := range f.ListNodes(config.RoleStorage) {
			node.SetClockOffset(30 * time.Minute)
		}
		for index, node := range f.listMetadataNodes() {
			node.SetClockOffset(time.Duration(index-1) * 30 * time.Minute)
			f.Network.Isolate(node.Config.Name)
		}
		time.Sleep(2 * time.Minute)
		f.Network.Heal()
		time.Sleep(readLease - 5*time.Second)
		require.Zero(t, f.sumMetric(deletedMetric))
		time.Sleep(time.Minute)
		require.Equal(t, fragmentsPerRound, f.sumMetric(deletedMetric))
	})
}
