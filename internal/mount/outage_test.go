package mount

import (
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// firstThreadID exceeds the ID of every real thread.
const firstThreadID = 1 << 30

func newHeader(nodeID uint64, threadID uint32) fuse.InHeader {
	return fuse.InHeader{NodeId: nodeID, Caller: fuse.Caller{Pid: threadID}}
}

func (f *fixture) sendLookup(threadID uint32, name string) (out fuse.EntryOut, _ fuse.Status) {
	header := newHeader(fuse.FUSE_ROOT_ID, threadID)
	return out, f.Lookup(nil, &header, name, &out)
}

func (f *fixture) sendGetAttr(nodeID uint64, threadID uint32) (out fuse.AttrOut, _ fuse.Status) {
	return out, f.GetAttr(nil, &fuse.GetAttrIn{InHeader: newHeader(nodeID, threadID)}, &out)
}

func (f *fixture) startOutage() {
	time.Sleep(time.Second)
	f.cluster.Network.Isolate("reader")
}

func TestThreadsWaitConcurrentlyForOneName(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		const threadCount = 8
		f.publishRun("42")
		f.startOutage()
		startTime := time.Now()
		for threadID := range uint32(threadCount) {
			_, status := f.sendLookup(firstThreadID+threadID, "42")
			require.Equal(t, statusStale, status)
		}
		require.Equal(t, deferralDelay, time.Since(startTime))
		attributes, status := f.sendGetAttr(fuse.FUSE_ROOT_ID, 0)
		require.Equal(t, fuse.OK, status)
		require.Zero(t, attributes.Timeout(), "each deferred thread must send its own GETATTR")
		for threadID := range uint32(threadCount) {
			_, status := f.sendGetAttr(fuse.FUSE_ROOT_ID, firstThreadID+threadID)
			require.Equal(t, fuse.EIO, status)
			require.GreaterOrEqual(t, time.Since(startTime), objectio.DefaultTimeout)
		}
		require.Less(t, time.Since(startTime), objectio.DefaultTimeout+2*deferralDelay)
		require.False(t, f.deferrals.hasLookups(fuse.FUSE_ROOT_ID))
	})
}

func TestRepeatedWalkIsNotDeferredAgain(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		names := []string{"41", "42", "43", "44", "45", "46", "47", "48"}
		for _, name := range names {
			f.publishRun(name)
		}
		f.setReplyDelay(2 * deferralDelay)
		_, status := f.sendLookup(firstThreadID, names[0])
		require.Equal(t, statusStale, status)
		_, status = f.sendGetAttr(fuse.FUSE_ROOT_ID, firstThreadID)
		require.Equal(t, fuse.OK, status)
		for _, name := range names {
			_, status = f.sendLookup(firstThreadID, name)
			require.Equal(t, fuse.OK, status)
		}
		_, status = f.sendLookup(firstThreadID+1, names[0])
		require.Equal(t, fuse.OK, status, "ESTALE would remove a cached name")
	})
}

func TestFailedRevalidationKeepsTheDirectory(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42")
		run := f.requireLookup(fuse.FUSE_ROOT_ID, "42")
		f.startOutage()
		revalidated, status := f.sendLookup(firstThreadID, "42")
		require.Equal(t, fuse.OK, status)
		require.Equal(t, run.NodeId, revalidated.NodeId)
		require.Zero(t, revalidated.EntryTimeout()+revalidated.AttrTimeout())
		_, status = f.sendGetAttr(run.NodeId, firstThreadID)
		require.Equal(t, fuse.EIO, status)

		f.keepsFailedNames = true
		_, status = f.sendLookup(firstThreadID, "42")
		require.Equal(t, fuse.EIO, status)
	})
}

// openData returns the request for the first page of a new run's file.
func (f *fixture) openData() *fuse.ReadIn {
	f.publishRun("42")
	file := f.requireLookup(f.requireLookup(fuse.FUSE_ROOT_ID, "42").NodeId, "data")
	f.server = &fuse.Server{}
	var out fuse.OpenOut
	require.Equal(f, fuse.OK, f.Open(nil, &fuse.OpenIn{InHeader: newHeader(file.NodeId, 0)}, &out))
	f.Cleanup(func() { f.Release(nil, &fuse.ReleaseIn{Fh: out.Fh}) })
	return &fuse.ReadIn{InHeader: newHeader(file.NodeId, firstThreadID), Fh: out.Fh, Size: 4096}
}

func (f *fixture) measureRead(in *fuse.ReadIn, expected fuse.Status) time.Duration {
	startTime := time.Now()
	_, status := f.Read(nil, in, make([]byte, in.Size))
	require.Equal(f, expected, status)
	return time.Since(startTime)
}

func TestWaitingThreadsShareTheLastReadOfAPage(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		in := f.openData()
		f.startOutage()
		for range maxReadAttempts {
			require.Greater(t, f.measureRead(in, fuse.EIO), time.Second)
		}
		require.Zero(t, f.measureRead(in, fuse.EIO))
		f.cluster.Network.Heal()
		time.Sleep(2 * readRetryWindow)
		f.measureRead(in, fuse.OK)
	})
}
