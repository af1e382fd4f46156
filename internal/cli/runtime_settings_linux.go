package cli

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
)

// minProcessorCount is the least GOMAXPROCS of a server with disks. A goroutine that waits for a sync keeps its
// processor for a while, which on two cores would leave one for all requests.
const minProcessorCount = 4

// configureProcessorCount applies minProcessorCount, unless the environment sets GOMAXPROCS. It exempts a gateway,
// whose scheduler would not see saturation with more processors than cores.
func configureProcessorCount(nodeConfig config.Node) {
	isExempt := (nodeConfig.Role == config.RoleGateway) || (os.Getenv("GOMAXPROCS") != "")
	if !isExempt && (runtime.GOMAXPROCS(0) < minProcessorCount) {
		runtime.GOMAXPROCS(minProcessorCount)
	}
}

// storageArenaLimits holds the fragments that a storage server queues during a burst. It excludes the frequent buffers
// of socket reads and of single blocks. See journal/download-cost.md.
var storageArenaLimits = buffer.ArenaLimits{MinBufferBytes: 68 << 10, TotalBytes: 32 << 20}

func configureBuffers(nodeConfig config.Node) {
	if nodeConfig.Role == config.RoleStorage {
		buffer.EnableArena(storageArenaLimits)
	}
}

// gatewayHeapReserveBytes is the additional garbage that a gateway accumulates before a collection. Its live heap is
// small, so under load it would otherwise collect several times a second. See journal/cpu-per-operation.md.
const gatewayHeapReserveBytes = 256 << 20

// configureGarbageCollector applies the settings of a server's role, unless GOGC or GOMEMLIMIT overrides them.
// The caller keeps heapReserve, which may be nil, alive. Nothing touches its pages, so they do not become resident.
func configureGarbageCollector(nodeConfig config.Node) (heapReserve []byte) {
	switch {
	case os.Getenv("GOMEMLIMIT") != "":
	case nodeConfig.Role == config.RoleMetadata:
		cacheBytes := cmp.Or(int64(nodeConfig.CacheSize), multiraft.DefaultBlockCacheBytes)
		debug.SetMemoryLimit(metadata.ComputeMemoryLimit(cacheBytes))
	case (nodeConfig.Role == config.RoleGateway) && (os.Getenv("GOGC") == ""):
		// A higher GOGC would also multiply the gigabytes that stalled transfers may hold.
		return make([]byte, gatewayHeapReserveBytes)
	}
	return nil
}
