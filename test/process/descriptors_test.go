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
