package entrypoint_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestClosedStreamsFailAndTheNullDeviceWorks(t *testing.T) {
	makefile, err := os.ReadFile("../../../Makefile")
	require.NoError(t, err)
	entryFlag := regexp.MustCompile(`-E=\S+`).Find(makefile)
	for name, build := range map[string]struct{ cgoEnabled, linkerFlags string }{
		"constructor": {cgoEnabled: "1"},
		"entry point": {cgoEnabled: "0", linkerFlags: string(entryFlag)},
	} {
		t.Run(name, func(t *testing.T) {
			executable := filepath.Join(t.TempDir(), "copy")
			command := exec.Command("go", "build", "-ldflags="+build.linkerFlags, "-o", executable, "./testdata/copy")
			command.Env = append(command.Environ(), "CGO_ENABLED="+build.cgoEnabled)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			for redirections, expectedExitCode := range map[string]int{
				">&-": 1, "<&-": 1, "<&- >&-": 1, "": 0, "2>&-": 0, "1<>/dev/null": 0, "0<>/dev/null": 0,
			} {
				script := exec.Command("sh", "-c", `echo data | "$0" `+redirections, executable)
				output, _ := script.CombinedOutput()
				assert.Equal(t, expectedExitCode, script.ProcessState.ExitCode(), "%s: %s", redirections, output)
			}
		})
	}
}
