package cli

import (
	"math"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestGatewayGetsNoProcessorForDiskWriters(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var nodeConfig config.Node
	nodeConfig.Role = config.RoleGateway
	configureProcessorCount(nodeConfig)
	assert.Equal(t, 2, runtime.GOMAXPROCS(0))
	nodeConfig.Role = config.RoleStorage
	configureProcessorCount(nodeConfig)
	assert.Equal(t, minProcessorCount, runtime.GOMAXPROCS(0))
}

func TestEnvironmentDisablesGatewayHeapReserve(t *testing.T) {
	var nodeConfig config.Node
	nodeConfig.Role = config.RoleGateway
	getHeapReserveBytes := func(percent, memoryLimit string) int {
		t.Setenv("GOGC", percent)
		t.Setenv("GOMEMLIMIT", memoryLimit)
		return len(configureGarbageCollector(nodeConfig))
	}
	assert.Equal(t, gatewayHeapReserveBytes, getHeapReserveBytes("", ""))
	assert.Zero(t, getHeapReserveBytes("200", ""))
	assert.Zero(t, getHeapReserveBytes("", "200MiB"))
}

func TestStorageServerTakesBuffersFromTheArena(t *testing.T) {
	var nodeConfig config.Node
	nodeConfig.Role = config.RoleStorage
	configureBuffers(nodeConfig)
	t.Cleanup(func() { buffer.EnableArena(buffer.ArenaLimits{MinBufferBytes: math.MaxInt}) })
	// No size class has this capacity.
	const capacity = 1<<20 + 16<<10
	reused := buffer.Get(capacity)
	defer reused.Release()
	assert.Equal(t, capacity, cap(reused.Bytes))
}
