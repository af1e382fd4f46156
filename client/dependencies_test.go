package client_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientLinksNoServerLibraries(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "cpstore/internal/rpc")
	for _, library := range []string{"prometheus", "pebble", "go.etcd.io/raft", "/gateway", "/metadata/"} {
		require.NotContains(t, string(output), library)
	}
}
