package cli

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
)

// runWatch runs a watch of runs/a/ with a cursor file, and interrupts it after a minute.
func (f *fixture) runWatch(stdout io.Writer, cursorPath string) (exitCode int) {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer time.AfterFunc(time.Minute, cancel).Stop()
	app := &application{
		stdout: stdout, stderr: f.t.Output(), signals: absentSignals{},
		loadConfig: func(string) (client.Config, error) { return f.NewClientConfig("client"), nil },
	}
	return app.runCommandLine(ctx, []string{
		"--config", "simulated.toml", "watch", "runs/a/", "--suffix", ".json", "--cursor-file", cursorPath, "--json",
	})
}

func TestWatchPrintsEachCommitOnceAcrossRestarts(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		cursorPath := filepath.Join(t.TempDir(), "cursor")
		f.runCommand(exitSuccess, "put", "-", "runs/a/reads.bam")
		for _, key := range []string{"a/1.json", "a/2.json", "a/1.json"} {
			var committed, printed objectResult
			f.decodeResult(&committed, "put", "-", "runs/"+key)

			reader, closedPipe := io.Pipe()
			require.NoError(t, reader.Close())
			require.Equal(t, exitFailure, f.runWatch(closedPipe, cursorPath))

			var stdout strings.Builder
			require.Equal(t, exitInterrupted, f.runWatch(&stdout, cursorPath))
			require.NoError(t, json.Unmarshal([]byte(stdout.String()), &printed), "expected exactly one line")
			require.Equal(t, committed, printed)
		}
	})
}

func TestPrintingWatchExcludesOtherWatchesFromItsCursor(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		cursorPath := filepath.Join(t.TempDir(), "cursor")
		exitCode := make(chan int)
		go func() { exitCode <- f.runWatch(io.Discard, cursorPath) }()
		time.Sleep(time.Second)
		assert.Equal(t, exitFailure, f.runWatch(io.Discard, cursorPath))
		require.Equal(t, exitInterrupted, <-exitCode)
	})
}

func TestWatchKeepsFileThatIsNoCursor(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		path := filepath.Join(t.TempDir(), "samples.csv")
		require.NoError(t, os.WriteFile(path, []byte("sample,lane\n"), 0o600))
		output := f.runCommand(exitFailure, "watch", "runs", "--cursor-file", path)
		require.Contains(t, output.stderr, "invalid watch cursor")
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "sample,lane\n", string(content))

		output = f.runCommand(exitFailure, "watch", "runs", "--cursor-file", filepath.Join(t.TempDir(), "absent", "c"))
		require.Contains(t, output.stderr, "save the cursor")
		f.runCommand(exitNotFound, "watch", "absent/prefix")
	})
}

// failingSyncFile is a regular file whose content never becomes durable.
type failingSyncFile struct{ *os.File }

func (failingSyncFile) Sync() error { return syscall.EIO }

func TestWatchCursorCoversOnlyDurableLines(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		f.runCommand(exitSuccess, "put", "-", "runs/a/1.json")
		output, err := os.Create(directory + "/queue")
		require.NoError(t, err)
		defer output.Close()
		require.Equal(t, exitFailure, f.runWatch(failingSyncFile{output}, directory+"/cursor"))

		var stdout strings.Builder
		require.Equal(t, exitInterrupted, f.runWatch(&stdout, directory+"/cursor"))
		require.Contains(t, stdout.String(), "a/1.json")
	})
}

func TestWatchAndWaitStartDuringAnOutage(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.runCommand(exitSuccess, "put", "-", "runs/a/1.json")
		for _, node := range f.ListNodes(config.RoleMetadata) {
			f.Network.Block("client", node.Config.Name)
		}
		f.runCommand(exitUnavailable, "wait", "runs/a/1.json")
		f.runCommand(exitFailure, "wait", "runs/a/1.json", "--timeout", "1s")
		f.runCommand(exitUnavailable, "watch", "runs", "--skip-existing")

		time.AfterFunc(client.DefaultTimeout+10*time.Second, f.Network.Heal)
		var stdout strings.Builder
		require.Equal(t, exitInterrupted, f.runWatch(&stdout, t.TempDir()+"/cursor"))
		require.Contains(t, stdout.String(), "a/1.json")
	})
}

func TestWatchAppendsAfterAPartialLineOnANewLine(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.runCommand(exitSuccess, "put", "-", "runs/a/1.json")
		for _, earlier := range []string{`{"bucket":"ru`, "{}\n"} {
			directory := t.TempDir()
			require.NoError(t, os.WriteFile(directory+"/queue", []byte(earlier), 0o600))
			output, err := os.OpenFile(directory+"/queue", os.O_WRONLY|os.O_APPEND, 0)
			require.NoError(t, err)
			require.Equal(t, exitInterrupted, f.runWatch(output, directory+"/cursor"))
			require.NoError(t, output.Close())
			content, err := os.ReadFile(directory + "/queue")
			require.NoError(t, err)
			require.Regexp(t, `^[^\n]+\n\{"bucket":"runs","key":"a/1.json"[^\n]+\n$`, string(content))
		}
	})
}
