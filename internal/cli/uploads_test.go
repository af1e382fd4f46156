package cli

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestAbandonedPublishIsListedAndAborted(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRunDirectory(t)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "reads"), make([]byte, 1<<20), 0o600))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := f.NewClient("sequencer").Publish(ctx, directory, "runs", "42", client.PublishOptions{Until: "done"})
		require.ErrorIs(t, err, context.DeadlineExceeded)

		assert.Contains(t, f.runCommand(exitSuccess, "uploads", "list").stdout, "runs/42/  1 files  1.0 MiB  owner=")
		assert.Empty(t, f.runCommand(exitSuccess, "uploads", "list", "runs/43").stdout)
		f.runCommand(exitNotFound, "uploads", "abort", "runs/4")
		assert.Contains(t, f.runCommand(exitSuccess, "uploads", "abort", "runs/42", "--json").stdout, `"size":1048576`)
		assert.Empty(t, f.runCommand(exitSuccess, "uploads", "list", "runs").stdout)

		f.runCommand(exitUsage, "publish", directory, "runs/42", "--until", "")
		output := f.runCommand(exitSuccess, "publish", directory, "runs/42", "--until", "*.csv", "--exclude", "*.csv")
		assert.Contains(t, output.stdout, "3 files (3 transferred)")
	})
}
