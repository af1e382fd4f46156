package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWatchRefusesAnInvalidTriggerBeforeItSavesACursor(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		complete := "--runs --cursor-file " + filepath.Join(directory, "cursor")
		for flags, expected := range map[string]string{
			complete + " --exec":                                   "-- COMMAND",
			complete + " --exec true":                              "-- COMMAND",
			complete + " -- true":                                  "without --exec",
			complete + " --exec -- " + directory + "/absent":       "cannot be started",
			complete + " --exec -- " + directory:                   "cannot be started",
			complete + " --webhook=":                               "URL is invalid",
			complete + " --webhook http://127.0.0.1 --exec -- env": "none of the others",
			complete + " --webhook-header-file headers":            "needs --webhook",
			complete + " --max-tries 3":                            "need --exec or --webhook",
			complete + " --try-timeout -1s --exec -- true":         "not negative",
			"--runs --exec -- true":                                "need --runs and --cursor-file",
			"--cursor-file " + directory + "/c --exec -- true":     "need --runs and --cursor-file",
			"--runs --cursor-file " + directory + " --exec -- env": "not a regular file",
		} {
			output := f.runCommand(exitUsage, strings.Fields("watch runs "+flags)...)
			require.Contains(t, output.stderr, expected, flags)
		}
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)
		require.Contains(t, f.runCommand(exitSuccess, "__complete", "watch", "runs", "--web").stdout, "--webhook\t")
	})
}
