package supervisor

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessInheritsTimerSlack(t *testing.T) {
	var output strings.Builder
	command := exec.Command("cat", "/proc/self/timerslack_ns")
	command.Stdout = &output
	require.NoError(t, startWithTimerSlack(command))
	require.NoError(t, command.Wait())
	require.Equal(t, "1000000\n", output.String())
}
