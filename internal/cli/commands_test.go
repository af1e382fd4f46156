package cli

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFlagValuesAreLiteral(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		expected := map[string]string{
			"q": `"x"`, "list": "a=1,b=2", "json": `{"a":"=","b":2}`, "empty": "", "space": " x ",
		}
		arguments := []string{"put", "-", "runs/key"}
		for name, value := range expected {
			arguments = append(arguments, "--metadata", name+"="+value)
		}
		f.runCommand(exitSuccess, arguments...)
		var result objectResult
		f.decodeResult(&result, "stat", "runs/key")
		assert.Equal(t, expected, result.UserMetadata)

		assert.Contains(t, f.runCommand(exitFailure, "key", "create", "reader", "--read", "").stderr, "bucket name")
		f.runCommand(exitFailure, "key", "create", "writer", "--write", "runs,*")
		f.runCommand(exitFailure, "wait", "runs/key", "--after-version", "0999999", "--timeout", "1s")
	})
}

func TestPutChecksTheSize(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(directory+"/file", []byte(standardInput), 0o600))
		require.NoError(t, os.WriteFile(directory+"/empty", nil, 0o600))
		for _, path := range []string{"-", directory + "/file"} {
			for _, size := range []int{0, len(standardInput) - 1, len(standardInput) + 1} {
				output := f.runCommand(exitFailure, "put", path, "runs/refused", "--size", strconv.Itoa(size))
				assert.Contains(t, output.stderr, "differs from the declared size")
			}
			f.runCommand(exitSuccess, "put", path, "runs/key", "--size", strconv.Itoa(len(standardInput)))
		}
		f.runCommand(exitFailure, "put", directory+"/empty", "runs/refused", "--size", "1")
		f.runCommand(exitSuccess, "put", directory+"/empty", "runs/empty", "--size", "0")
		f.runCommand(exitNotFound, "stat", "runs/refused")
	})
}

func TestRemoveOfPrefixReportsItsDeleteMarker(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.runCommand(exitSuccess, "put", "-", "runs/42/reads")
		assert.NotContains(t, f.runCommand(exitFailure, "rm", "runs/42").stderr, "marker")
		f.runCommand(exitSuccess, "bucket", "update", "runs", "--retain", "30d")
		output := f.runCommand(exitFailure, "rm", "runs/42")
		marker := strings.Fields(f.runCommand(exitSuccess, "ls", "runs/42", "--versions").stdout)
		assert.Contains(t, output.stderr, "delete marker with version ID "+marker[1]+" ")
	})
}

func TestRemoveRefusesAPrefix(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.runCommand(exitSuccess, "put", "-", "runs/42/reads.bam.bai")
		for _, path := range []string{"runs/42/", "runs/42"} {
			output := f.runCommand(exitFailure, "rm", path)
			assert.Empty(t, output.stdout)
			assert.Contains(t, output.stderr, "42/reads.bam.bai")
		}
		for _, path := range []string{"runs/42/reads.bam", "runs/4", "runs/43/"} {
			f.runCommand(exitSuccess, "rm", path)
		}

		// A directory marker is an object, and the retry of its delete has the same outcome.
		f.runCommand(exitSuccess, "put", "-", "runs/42/")
		var generated outcomeResult
		f.decodeResult(&generated, "write-id")
		for range 2 {
			f.runCommand(exitSuccess, "rm", "runs/42/", "--write-id", generated.WriteID.String())
		}
		f.runCommand(exitSuccess, "stat", "runs/42/reads.bam.bai")
	})
}

func TestConcurrentSettingsCommandsKeepEveryChange(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.Network.SetDefaultDelay(100 * time.Microsecond)
		names := []string{"stage_timeout", "repair_delay", "multipart_timeout"}
		for roundIndex := range 50 {
			expected := time.Duration(20+roundIndex) * time.Minute
			var group sync.WaitGroup
			for index, name := range names {
				group.Go(func() {
					// Over the rounds, one command commits between each two requests of another.
					time.Sleep(time.Duration(index*roundIndex) * 50 * time.Microsecond)
					f.runCommand(exitSuccess, "settings", "--"+strings.ReplaceAll(name, "_", "-"), expected.String())
				})
			}
			group.Wait()
			var settings map[string]any
			f.decodeResult(&settings, "settings")
			for _, name := range names {
				assert.Equal(t, expected.String(), settings[name], name)
			}
		}
	})
}

func TestKeyOutputReplacesOnlyARegularFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		path := filepath.Join(t.TempDir(), "link")
		require.NoError(t, os.Symlink("target", path))
		f.runCommand(exitUsage, "key", "create", "pipeline", "--read", "runs", "--output", path)
		assert.NotContains(t, f.runCommand(exitSuccess, "key", "list").stdout, "pipeline")
	})
}
