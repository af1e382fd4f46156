package client_test

import (
	"crypto/fips140"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

// The mode is fixed at the start of a process, so the test runs itself in a child process.
func TestNewRefusesFIPSOnlyMode(t *testing.T) {
	if fips140.Enforced() {
		_, err := client.New(client.Config{})
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, "GODEBUG=fips140=only")
		return
	}
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), executable, "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), "GODEBUG=fips140=only")
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
}
