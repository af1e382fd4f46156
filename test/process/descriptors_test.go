package process

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

// newShellCommand returns a shell that runs script with the path of cpstore as $0.
func newShellCommand(cluster *testcluster.Cluster, script string, arguments ...string) *exec.Cmd {
	shell := exec.Command("sh", append([]string{"-c", script, testcluster.Executable}, arguments...)...)
	shell.Env = cluster.NewCommand().Env
	return shell
}

func createPipe(t *testing.T) (readEnd, writeEnd *os.File) {
	readEnd, writeEnd, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = readEnd.Close()
		_ = writeEnd.Close()
	})
	return readEnd, writeEnd
}

func TestDescriptorThatWasNotPassedIsRefused(t *testing.T) {
	cluster := startCluster(t, nil)
	path := filepath.Join(t.TempDir(), "source")
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	checkCommand := func(arguments string, expectedExitCode int, expectedMessage string) {
		output := testcluster.RunCommand(t, newShellCommand(cluster, `exec "$0" `+arguments, path))
		assert.Equal(t, expectedExitCode, output.ExitCode, arguments)
		assert.Contains(t, output.Stderr, expectedMessage, arguments)
	}
	for descriptor := 3; descriptor <= 9; descriptor++ {
		checkCommand(fmt.Sprintf(`put /dev/fd/%d runs/key %[1]d<"$1"`, descriptor), 0, "")
		checkCommand(fmt.Sprintf("put /dev/fd/%d runs/key %[1]d<&-", descriptor), 1, "was not passed")
		checkCommand(fmt.Sprintf("get runs/key /dev/fd/%d %[1]d>&-", descriptor), 1, "was not passed")
	}
	for _, source := range []string{"-", "/dev/stdin"} {
		checkCommand("put "+source+" runs/key <&-", 2, "--size 0")
		checkCommand("put "+source+" runs/key --trust-eof <&-", 2, "--size 0")
		checkCommand("put "+source+" runs/empty --size 0 <>/dev/null", 0, "")
		checkCommand("put "+source+" runs/empty </dev/null", 0, "")
	}
	checkCommand("put /dev/null runs/empty <&-", 0, "")
	assert.Equal(t, "content", cluster.RunSuccessfully("get", "runs/key", "-"))
}

func TestClosedOutputLosesNoCursorPositionAndNoSecret(t *testing.T) {
	cluster := startCluster(t, nil)
	path := filepath.Join(t.TempDir(), "file")
	runScript := func(script string) testcluster.Output {
		return testcluster.RunCommand(t, newShellCommand(cluster, script, path))
	}
	require.Zero(t, runScript(`"$0" put - runs/key </dev/null`).ExitCode)
	for _, arguments := range []string{`watch runs --cursor-file "$1"`, "key create unsaved --admin"} {
		output := runScript(`timeout 30 "$0" ` + arguments + " >&-")
		assert.Equal(t, 2, output.ExitCode, arguments)
		assert.Contains(t, output.Stderr, "the standard output is closed", arguments)
	}
	require.NoFileExists(t, path)
	require.NotContains(t, cluster.RunSuccessfully("key", "list"), "unsaved")

	// 1<>/dev/null is what Python's DEVNULL passes.
	for _, script := range []string{
		`"$0" watch runs --cursor-file "$1.cursor" >/dev/null & ` +
			`while kill -0 $! && [ ! -s "$1.cursor" ]; do sleep 0.1; done; kill $!`,
		`"$0" key create discarded --admin >/dev/null`,
		`"$0" key create saved --admin --output "$1" 1<>/dev/null`,
		`"$0" get runs/key - 1<>/dev/null`,
	} {
		output := runScript(script)
		assert.Zero(t, output.ExitCode, "%s: %s", script, output.Stderr)
	}
}
