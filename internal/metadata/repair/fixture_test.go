package repair_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	bucket = "runs"
	// objectBytes gives 4+2 stripes.
	objectBytes = 128 << 10
	objectCount = 40
	repairDelay = time.Minute
	readLease   = 20 * time.Second
)

// fixture is a simulated cluster with objectCount objects whose bytes the test knows.
type fixture struct {
	*simcluster.Cluster
	t       *testing.T
	store   *client.Client
	router  *routing.Router
	objects map[string][]byte
}

// runWithCluster runs test in simulated time. configure may be nil.
func runWithCluster(t *testing.T, configure func(*simcluster.Options), test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, objects: map[string][]byte{}}
		f.Cluster = simcluster.Start(t, func(options *simcluster.Options) {
			options.Settings.RepairDelay.Duration, options.Settings.ReadLease.Duration = repairDelay, readLease
			if configure != nil {
				configure(options)
			}
		})
		f.store, f.router = f.NewClient("client"), f.NewRouter("operator")
		require.NoError(t, f.store.CreateBucket(t.Context(), bucket, client.BucketOptions{}))
		f.putObjects("object", objectCount)
		test(t, f)
	})
}

func (f *fixture) putObject(key string, size int) {
	f.objects[key] = testutil.GenerateBytes(size)
	_, err := f.store.Put(f.t.Context(), bucket, key, bytes.NewReader(f.objects[key]), client.PutOptions{})
	require.NoError(f.t, err)
}

func (f *fixture) putObjects(prefix string, count int) {
	for index := range count {
		f.putObject(fmt.Sprintf("%s-%d", prefix, index), objectBytes)
	}
}

// readObject fails the test if it receives wrong bytes.
func (f *fixture) readObject(key string) error {
	reader, err := f.store.Get(f.t.Context(), bucket, key, client.GetOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	require.True(
		f.t, bytes.HasPrefix(f.objects[key], content) && (err != nil || len(content) == len(f.objects[key])),
		"object %s has wrong bytes", key,
	)
	return err
}

func (f *fixture) requireReadable() {
	f.t.Helper()
	for key := range f.objects {
		require.NoError(f.t, f.readObject(key), key)
	}
}

func (f *fixture) getStorageNode(number int) *simcluster.Node {
	return f.GetNode(fmt.Sprint("storage-", number))
}

func (f *fixture) checkCluster(verifyData bool) *admin.CheckResult {
	result, err := admin.CheckCluster(f.t.Context(), f.router, admin.CheckOptions{VerifyData: verifyData})
	require.NoError(f.t, err)
	require.Zero(f.t, result.IndexMismatchCount)
	return result
}

// waitForStatus returns the first status that satisfies isExpected.
func (f *fixture) waitForStatus(timeout time.Duration, isExpected func(*admin.Status) bool) (status *admin.Status) {
	f.t.Helper()
	f.WaitUntil(timeout, func() (err error) {
		status, err = f.GetStatus()
		if err == nil && !isExpected(status) {
			err = fmt.Errorf(
				"unexpected status: %d degraded and %d unreadable stripes, repair %+v", status.DegradedStripeCount,
				status.UnreadableStripeCount, status.Repair,
			)
		}
		return err
	})
	return status
}

// waitUntilRepaired waits until both the check and the status find no degraded stripe.
func (f *fixture) waitUntilRepaired(timeout time.Duration) {
	f.t.Helper()
	f.WaitUntil(timeout, func() error {
		result := f.checkCluster(false)
		require.EqualValues(f.t, len(f.objects), result.ObjectCount)
		if result.DegradedStripeCount > 0 {
			return fmt.Errorf("%d stripes are degraded", result.DegradedStripeCount)
		}
		return nil
	})
	f.waitForStatus(30*time.Second, func(status *admin.Status) bool { return status.DegradedStripeCount == 0 })
}

// getFragmentCounts returns the number of stored fragments on each storage server that reports.
func (f *fixture) getFragmentCounts() map[string]uint64 {
	counts := map[string]uint64{}
	for _, node := range f.waitForStatus(time.Minute, func(*admin.Status) bool { return true }).Nodes {
		for _, disk := range node.Disks {
			counts[node.Name] += disk.FragmentCount
		}
	}
	return counts
}

// flipBit corrupts the stored copy of an object's first bytes.
func (f *fixture) flipBit(key string) { f.FlipFragmentBit(f.router, f.lookUpStripe(key), 0) }
