package testcluster

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExtractCommit returns a directory with the tree of a commit of the repository at repositoryDirectory.
func ExtractCommit(t *testing.T, repositoryDirectory, commit string) string {
	directory := t.TempDir()
	archivePath := filepath.Join(t.TempDir(), "source.tar")
	runProgram(t, repositoryDirectory, "the git history must contain the released commit (git fetch --unshallow)",
		"git", "archive", "--output", archivePath, commit)
	runProgram(t, directory, "extract the released source", "tar", "--extract", "--file", archivePath)
	return directory
}

// BuildProgram returns the executable's path. -trimpath lets the build cache serve every temporary directory.
func BuildProgram(t *testing.T, moduleDirectory, packagePath string) string {
	executable := filepath.Join(t.TempDir(), filepath.Base(packagePath))
	runProgram(t, moduleDirectory, "build in "+moduleDirectory,
		"go", "build", "-trimpath", "-buildvcs=false", "-o", executable, packagePath)
	return executable
}

// runProgram runs a build tool in directory. failureHint explains a failure.
func runProgram(t *testing.T, directory, failureHint string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	command.Env = append(command.Environ(), "CGO_ENABLED=0")
	output := RunCommand(t, command)
	require.Zero(t, output.ExitCode, "%s: %q: %s", failureHint, arguments, output.Stderr)
}
