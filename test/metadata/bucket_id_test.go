package metadata_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func configureRepeatedBucketID(options *simcluster.Options) {
	options.MetadataCount = 6
	options.Settings.ShardCount = 12
}

// advanceMapEpoch adds more epochs than the restarts of createBucketWithLostID do.
func (f *fixture) advanceMapEpoch() {
	router := f.NewRouter("administrator")
	defer router.Close()
	for range 50 {
		_, err := admin.UpdateSettings(f.newContext(time.Minute), router, func(settings *protocol.Settings) {
			settings.RepairBytesPerSecond++
		})
		require.NoError(f.t, err)
	}
}

const lostBucketObjectCount = 24

// createBucketWithLostID fills the bucket "private", rolls back the control group's servers and the storage servers,
// and creates the bucket newName with the returned client. The other metadata servers stay intact.
// isSecondMapLater selects the history with the higher epochs, and so the name in the maps of the intact servers.
func (f *fixture) createBucketWithLostID(newName string, isSecondMapLater bool) *client.Client {
	time.Sleep(30 * time.Second)
	view := f.refreshView()
	copiedNodes := f.ListNodes(config.RoleStorage)
	for _, replica := range view.Group(protocol.ControlGroupID).Replicas {
		copiedNodes = append(copiedNodes, f.GetNode(view.Node(replica.NodeID()).Name))
	}
	intactNodes := slices.DeleteFunc(f.listMetadataNodes(), func(node *simcluster.Node) bool {
		return slices.Contains(copiedNodes, node)
	})
	rollBack := f.prepareRollback(copiedNodes...)
	require.NoError(f.t, f.store.CreateBucket(f.t.Context(), "private", client.BucketOptions{}))
	for index := range lostBucketObjectCount {
		source := strings.NewReader("private content")
		_, err := f.store.Put(f.t.Context(), "private", fmt.Sprint("key-", index), source, client.PutOptions{})
		require.NoError(f.t, err)
	}
	if !isSecondMapLater {
		f.advanceMapEpoch()
	}
	time.Sleep(time.Minute) // The servers save their maps.
	powerOffNodes(slices.Concat(copiedNodes, intactNodes))
	rollBack()
	if isSecondMapLater {
		f.advanceMapEpoch()
	}
	store := f.NewClient("later")
	require.NoError(f.t, store.CreateBucket(f.newContext(time.Minute), newName, client.BucketOptions{}))
	f.startNodes(intactNodes...)
	time.Sleep(30 * time.Second)
	return store
}

// repeatBucketID gives the lost bucket's ID to "public", and returns the result of a stat of each lost key there.
func (f *fixture) repeatBucketID(isSecondMapLater bool) (errs []error) {
	store := f.createBucketWithLostID("public", isSecondMapLater)
	for index := range lostBucketObjectCount {
		_, err := store.Stat(f.newContext(2*time.Second), "public", fmt.Sprint("key-", index))
		errs = append(errs, err)
	}
	page, err := store.ListPage(f.newContext(2*time.Second), "public", client.ListOptions{})
	require.Empty(f.t, page.Entries)
	require.ErrorIs(f.t, err, client.ErrUnavailable)
	return errs
}

func TestBucketWithARepeatedIDShowsNoObjectOfTheFirst(t *testing.T) {
	runSimulation(t, configureRepeatedBucketID, func(t *testing.T, f *fixture) {
		errs := f.repeatBucketID(true)
		require.NotContains(t, errs, nil)
		require.ErrorContains(t, errors.Join(errs...), "under which a shard has another bucket")
	})
}

// The intact servers keep the lost bucket's record, since the new one has an epoch that they have already seen.
func TestServerWithTheLostNameRefusesRequestsForTheNewBucket(t *testing.T) {
	runSimulation(t, configureRepeatedBucketID, func(t *testing.T, f *fixture) {
		errs := f.repeatBucketID(false)
		require.NotContains(t, errs, nil)
		require.ErrorContains(t, errors.Join(errs...), "has another name in this server's map")
	})
}
