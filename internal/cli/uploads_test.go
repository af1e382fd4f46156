package cli

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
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

func TestUploadsCommandsSkipWhatTheKeyMayNotUse(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.runCommand(exitSuccess, "bucket", "create", "genomes")
		grants := []admin.Grant{{Bucket: "genomes", CanRead: true}, {Bucket: "runs", CanCreate: true}}
		var sequencers []*fixture
		for _, name := range []string{"first", "second"} {
			key, err := admin.CreateKey(t.Context(), f.NewRouter("admin"), name, false, grants)
			require.NoError(t, err)
			sequencer := &fixture{Cluster: f.Cluster, t: t, accessKey: key.ID, secretKey: key.Secret}
			sequencers = append(sequencers, sequencer)
			store, err := client.New(sequencer.newClientConfig())
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			_, err = store.Publish(ctx, t.TempDir(), "runs", "42", client.PublishOptions{Until: "done"})
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.NoError(t, store.Close())
		}
		slices.SortFunc(sequencers, func(a, b *fixture) int { return cmp.Compare(a.accessKey, b.accessKey) })
		earlier, later := sequencers[0], sequencers[1]
		assert.Contains(t, later.runCommand(exitSuccess, "uploads", "list").stdout, later.accessKey)
		later.runCommand(exitFailure, "uploads", "list", "genomes")

		assert.Contains(t, later.runCommand(exitFailure, "uploads", "abort", "runs/42").stderr, earlier.accessKey)
		assert.NotContains(t, f.runCommand(exitSuccess, "uploads", "list").stdout, later.accessKey)
	})
}
