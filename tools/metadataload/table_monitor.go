package main

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/config"
)

const (
	monitorInterval = 100 * time.Millisecond
	// storeDirectoryName is relative to the data directory of a metadata server.
	storeDirectoryName = "store/raft"
)

// tableMonitor adds up the sizes of the tables that metadata servers create. It misses a table that is deleted within
// monitorInterval. It can also evict them from the page cache at that interval, as a lack of memory would.
type tableMonitor struct {
	directories  []string
	isEvicting   atomic.Bool
	createdBytes atomic.Int64
}

// listTables returns the size of each table in a subdirectory of the node's store, by path.
func listTables(node *devcluster.Node, subdirectory string) map[string]int64 {
	return listTablesIn(filepath.Join(node.DataDirectory, storeDirectoryName, subdirectory))
}

func listTablesIn(directory string) map[string]int64 {
	sizes := map[string]int64{}
	// The server creates and deletes files meanwhile, so errors are expected.
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		info, err := entry.Info()
		if (err == nil) && (filepath.Ext(entry.Name()) == ".sst") {
			sizes[filepath.Join(directory, entry.Name())] = info.Size()
		}
	}
	return sizes
}

func sumSizes(sizes map[string]int64) (totalBytes int64) {
	for _, size := range sizes {
		totalBytes += size
	}
	return totalBytes
}

func startTableMonitor(b *testing.B, nodes []*devcluster.Node) *tableMonitor {
	m := new(tableMonitor)
	for _, node := range nodes {
		m.directories = append(m.directories, filepath.Join(node.DataDirectory, storeDirectoryName, "state"))
	}
	var worker sync.WaitGroup
	b.Cleanup(worker.Wait)
	ctx := b.Context()
	worker.Go(func() {
		knownSizes := map[string]int64{}
		for async.Sleep(ctx, monitorInterval) == nil {
			for _, directory := range m.directories {
				for path, size := range listTablesIn(directory) {
					m.createdBytes.Add(size - knownSizes[path])
					knownSizes[path] = size
				}
			}
			if m.isEvicting.Load() {
				m.evictTables()
			}
		}
	})
	return m
}

func (m *tableMonitor) evictTables() {
	for _, directory := range m.directories {
		for path := range listTablesIn(directory) {
			file, err := os.Open(path)
			if err == nil {
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
				_ = file.Close()
			}
		}
	}
}

// usage is a sum over the metadata servers.
type usage struct {
	cpuTime time.Duration
	// readBytes are read from the device. writtenBytes counts each folio of the page cache that becomes dirty.
	readBytes, writtenBytes uint64
	tableBytes              int64
	// deviceBytes is what all processes have written to the device of the data, or 0 if it is no block device.
	deviceBytes uint64
}

func (s *largeStore) measureUsage(b *testing.B) usage {
	total := usage{cpuTime: s.measureServerCPU(b), tableBytes: s.monitor.createdBytes.Load()}
	total.deviceBytes = readDeviceWrittenBytes(b, s.cluster.Directory)
	for _, node := range s.cluster.ListNodes(config.RoleMetadata) {
		process, err := procfs.NewProc(node.PID)
		require.NoError(b, err)
		counters, err := process.IO()
		require.NoError(b, err)
		total.readBytes += counters.ReadBytes
		total.writtenBytes += counters.WriteBytes
	}
	return total
}

func readDeviceWrittenBytes(b *testing.B, path string) uint64 {
	const sectorBytes = 512
	var status unix.Stat_t
	require.NoError(b, unix.Stat(path, &status))
	fileSystem, err := blockdevice.NewDefaultFS()
	require.NoError(b, err)
	devices, err := fileSystem.ProcDiskstats()
	require.NoError(b, err)
	for _, device := range devices {
		if unix.Mkdev(device.MajorNumber, device.MinorNumber) == status.Dev {
			return device.WriteSectors * sectorBytes
		}
	}
	return 0
}
