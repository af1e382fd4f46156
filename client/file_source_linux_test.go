package client_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
)

const rewrittenFileBytes = 3 << 20

// coarseFile is a FUSE file, filled with the number of its generation, whose timestamps are whole seconds.
type coarseFile struct {
	fusefs.Inode
	generation, unixSeconds atomic.Int64
}

func (c *coarseFile) Open(context.Context, uint32) (fusefs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (c *coarseFile) Getattr(_ context.Context, _ fusefs.FileHandle, attributes *fuse.AttrOut) syscall.Errno {
	attributes.Size = rewrittenFileBytes
	attributes.Mtime = uint64(c.unixSeconds.Load())
	attributes.Ctime = attributes.Mtime
	return 0
}

func (c *coarseFile) Read(
	_ context.Context, _ fusefs.FileHandle, destination []byte, offset int64,
) (fuse.ReadResult, syscall.Errno) {
	data := destination[:min(len(destination), max(rewrittenFileBytes-int(offset), 0))]
	generation := byte(c.generation.Load())
	for index := range data {
		data[index] = generation
	}
	return fuse.ReadResultData(data), 0
}

// mountCoarseFile returns a directory that holds file under the name "file".
func mountCoarseFile(t *testing.T, file *coarseFile) string {
	directory := t.TempDir()
	root := &fusefs.Inode{}
	server, err := fusefs.Mount(directory, root, &fusefs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("file", root.NewPersistentInode(ctx, file, fusefs.StableAttr{}), false)
		},
	})
	if err != nil {
		t.Skipf("mount a FUSE file system: %v", err)
	}
	t.Cleanup(func() { assert.NoError(t, server.Unmount()) })
	return directory
}

// requireRewritesAreDetected calls rewrite, which changes directory/file, during a put and during a publish.
func (f *fixture) requireRewritesAreDetected(directory string, rewrite func()) {
	// Without a budget there is no pipelining, so the first Progress call precedes the rest of the read.
	store := f.newClient("unpipelined", client.WithMemoryLimit(0))
	path := filepath.Join(directory, "file")
	rewrite()
	rewriteOnce := sync.OnceFunc(rewrite)
	_, err := store.PutFile(f.ctx, bucket, "key", path, client.PutOptions{Progress: func(int64) { rewriteOnce() }})
	assert.ErrorIs(f.t, err, client.ErrFileChanged)

	rewrite()
	err = f.publishWithChange(directory, "run", func() error {
		rewrite()
		return nil
	})
	assert.ErrorIs(f.t, err, client.ErrFileChanged)

	startTime := time.Now()
	_, err = store.PutFile(f.ctx, bucket, "key", path, client.PutOptions{})
	require.NoError(f.t, err)
	require.Less(f.t, time.Since(startTime), 500*time.Millisecond, "simulated duration of the put")
}

func TestRewriteWithinOneTimestampIsDetected(t *testing.T) {
	for name, test := range map[string]struct{ resolution, clockSkew time.Duration }{
		"1 s":               {resolution: time.Second},
		"2 s":               {resolution: 2 * time.Second},
		"server clock slow": {resolution: time.Second, clockSkew: -time.Hour},
		"server clock fast": {resolution: time.Second, clockSkew: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			file := &coarseFile{}
			directory := mountCoarseFile(t, file)
			runInCluster(t, func(_ *testing.T, f *fixture) {
				f.requireRewritesAreDetected(directory, func() {
					file.generation.Add(1)
					file.unixSeconds.Store(time.Now().Add(test.clockSkew).Truncate(test.resolution).Unix())
				})
			})
		})
	}
}

func TestRewriteThroughAMappingIsDetected(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, fstest.MapFS{"file": {Data: make([]byte, rewrittenFileBytes)}})
		file, err := os.OpenFile(filepath.Join(directory, "file"), os.O_RDWR, 0)
		require.NoError(t, err)
		mapping, err := unix.Mmap(int(file.Fd()), 0, rewrittenFileBytes, unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		f.requireRewritesAreDetected(directory, func() {
			assert.NoError(t, instrument.WaitForClockTick(directory))
			mapping[0]++
			mapping[rewrittenFileBytes-1]++
		})
		require.NoError(t, unix.Munmap(mapping))
	})
}
