//go:build release

// Package release tests what users install, outside the checkout. `make test-release` builds the archives and runs it.
package release

import (
	"bufio"
	"debug/elf"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

const (
	modulePath = "github.com/curlew-genomics/cpstore"
	releaseTag = "v0.1.0"
)

// workspace runs commands in a temporary directory.
type workspace struct {
	t                   *testing.T
	directory, checkout string
	environment         []string
}

func newWorkspace(t *testing.T) *workspace {
	checkout, err := filepath.Abs("../..")
	require.NoError(t, err)
	return &workspace{t: t, directory: t.TempDir(), checkout: checkout, environment: os.Environ()}
}

func (w *workspace) newCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(name, arguments...)
	command.Dir = w.directory
	command.Env = w.environment
	return command
}

func (w *workspace) run(name string, arguments ...string) string {
	w.t.Helper()
	output := testcluster.RunCommand(w.t, w.newCommand(name, arguments...))
	require.Zero(w.t, output.ExitCode, "%s %q: %s%s", name, arguments, output.Stdout, output.Stderr)
	return output.Stdout
}

// unpackArchive returns the archive's directory.
func (w *workspace) unpackArchive(architecture string) string {
	name := "cpstore-linux-" + architecture
	w.run("tar", "-xzf", filepath.Join(w.checkout, "dist", name+".tar.gz"))
	return filepath.Join(w.directory, name)
}

// runMainJob starts a cluster, which runs until the test ends, and publishes and downloads a run.
func (w *workspace) runMainJob(executable string) {
	t := w.t
	cluster := w.newCommand(
		executable, "dev", "--dir", "cluster", "--base-port", fmt.Sprint(testcluster.ReservePorts(t)),
	)
	cluster.Stderr = t.Output()
	cluster.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	stdout, err := cluster.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cluster.Start())
	t.Cleanup(func() {
		require.NoError(t, cluster.Process.Signal(syscall.SIGTERM))
		require.NoError(t, cluster.Wait())
	})
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	require.Regexp(t, "^ready", line)
	w.environment = append(w.environment, "CPSTORE_CONFIG="+filepath.Join(w.directory, "cluster", "client.toml"))

	w.run("mkdir", "-p", "run/reads")
	for name, size := range map[string]int64{"summary.txt": 100, "reads/a.bam": 200 << 10, "reads/b.bam": 20 << 20} {
		content, err := io.ReadAll(io.LimitReader(rand.NewChaCha8([32]byte{byte(len(name))}), size))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(w.directory, "run", name), content, 0o644))
	}
	w.run(executable, "bucket", "create", "runs")
	w.run(executable, "publish", "run", "runs/run-1")
	w.run(executable, "download", "runs/run-1", "copy", "--wait")
	w.run("diff", "--recursive", "run", "copy")
	require.Contains(t, w.run(executable, "fsck", "--verify-data"), "4 objects, 0 degraded")
}

func TestArchivesAreStatic(t *testing.T) {
	w := newWorkspace(t)
	for architecture, expectedMachine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		directory := w.unpackArchive(architecture)
		binary, err := elf.Open(filepath.Join(directory, "cpstore"))
		require.NoError(t, err)
		require.Equal(t, expectedMachine, binary.Machine)
		for _, program := range binary.Progs {
			require.NotContains(t, []elf.ProgType{elf.PT_INTERP, elf.PT_DYNAMIC}, program.Type)
		}
		require.NoError(t, binary.Close())
		for _, name := range []string{"LICENSE", "CHANGELOG.md", "docs/README.md", "deploy/cpstore@.service"} {
			require.FileExists(t, filepath.Join(directory, name))
		}
	}
}

func TestMainJobRunsFromArchive(t *testing.T) {
	w := newWorkspace(t)
	executable := filepath.Join(w.unpackArchive(runtime.GOARCH), "cpstore")
	require.Regexp(t, `^cpstore v\d+\.\d+\.\d+\S* go1\.\S+ linux/`, w.run(executable, "version"))
	w.runMainJob(executable)
}

func TestDeploymentFilesAreValid(t *testing.T) {
	w := newWorkspace(t)
	directory := w.unpackArchive(runtime.GOARCH)
	executable := filepath.Join(directory, "cpstore")
	require.Contains(
		t, w.run(executable, "init", filepath.Join(directory, "deploy", "inventory.toml"), "example"), "tls=true",
	)

	// systemd-analyze requires that the command exists, and exits with 0 after warnings.
	for _, name := range []string{"cpstore@.service", "cpstore-backup.service"} {
		unit, err := os.ReadFile(filepath.Join(directory, "deploy", name))
		require.NoError(t, err)
		unitPath := filepath.Join(w.directory, strings.Replace(name, "@", "@storage-1", 1))
		localUnit := strings.ReplaceAll(string(unit), "/usr/local/bin/cpstore", executable)
		require.NoError(t, os.WriteFile(unitPath, []byte(localUnit), 0o644))
		output := testcluster.RunCommand(t, w.newCommand("systemd-analyze", "verify", unitPath))
		require.Zero(t, output.ExitCode, output.Stderr)
		require.NotContains(t, output.Stderr, strings.TrimSuffix(name, ".service"))
	}

	completions := w.run("bash", "-c",
		`source /usr/share/bash-completion/bash_completion; PATH=$0:$PATH; source <(cpstore completion bash)
		COMP_LINE='cpstore drain n' COMP_WORDS=(cpstore drain n) COMP_CWORD=2 COMP_POINT=15
		__start_cpstore; echo "${COMPREPLY[@]}"`, directory)
	require.Equal(t, "node\n", completions)
}

// publishModule makes the go command fetch this module from a local git repository that holds the
// checkout's files, into a new module cache. Other modules come from the user's cache if they are there.
func (w *workspace) publishModule() {
	repository := filepath.Join(w.directory, "cpstore.git")
	goVariables := strings.Split(w.run("go", "env", "GOMODCACHE", "GOPROXY"), "\n")
	w.environment = append(w.environment,
		"GIT_CONFIG_GLOBAL=/dev/null", "GIT_ALLOW_PROTOCOL=file", "GIT_CONFIG_COUNT=1",
		"GIT_CONFIG_KEY_0=url.file://"+repository+".insteadOf", "GIT_CONFIG_VALUE_0=https://"+modulePath,
		"GOPRIVATE="+modulePath, "GOSUMDB=off", "GOWORK=off", "GOFLAGS=-modcacherw -trimpath", "CGO_ENABLED=0",
		"GOPROXY=file://"+goVariables[0]+"/cache/download,"+goVariables[1],
		"GOMODCACHE="+filepath.Join(w.directory, "modules"), "GOBIN="+filepath.Join(w.directory, "bin"))
	w.run("git", "init", "--bare", "--initial-branch", "main", repository)
	for _, arguments := range [][]string{{"add", "--all"}, {"commit", "--message", "Release"}, {"tag", releaseTag}} {
		options := []string{
			"--git-dir", repository, "--work-tree", w.checkout, "-c", "user.name=test", "-c",
			"user.email=test@example.com",
		}
		w.run("git", append(options, arguments...)...)
	}
}

func TestGoInstallAndImportFromAnotherModule(t *testing.T) {
	w := newWorkspace(t)
	w.publishModule()
	w.run("go", "install", modulePath+"/cmd/cpstore@latest")
	executable := filepath.Join(w.directory, "bin", "cpstore")
	require.Contains(t, w.run(executable, "version"), "cpstore "+releaseTag+" ")
	w.runMainJob(executable)

	w.directory = filepath.Join(w.directory, "consumer")
	require.NoError(t, os.CopyFS(w.directory, os.DirFS("testdata/consumer")))
	w.run("go", "mod", "init", "example.com/consumer")
	w.run("go", "get", modulePath+"/client@"+releaseTag)
	content := strings.Repeat("ACGT", 10_000)
	require.Equal(t, content, w.run("go", "run", ".", content))
}
