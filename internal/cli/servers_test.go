//go:build linux

package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestGatewayGetsNoProcessorForDiskWriters(t *testing.T) {
	var nodeConfig config.Node
	nodeConfig.Role = config.RoleGateway
	assert.Zero(t, countDiskWriters(nodeConfig))
	nodeConfig.Role = config.RoleStorage
	assert.Equal(t, 1, countDiskWriters(nodeConfig))
}
