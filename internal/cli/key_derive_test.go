package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestKeyDerive(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		path := filepath.Join(t.TempDir(), "job.toml")
		var result derivedKeyResult
		f.decodeResult(&result, "key", "derive", "job", "--expires=1d", "--read=runs/a", "--output", path)
		parent := f.NewClientConfig("client")
		require.Equal(t, parent.AccessKey, result.ParentAccessKey)
		require.Empty(t, result.SecretKey)
		require.WithinDuration(t, time.Now().Add(24*time.Hour), result.ExpiresAt, time.Second)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode())
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, string(text), parent.SecretKey)

		clientConfig, err := client.LoadConfig(path)
		require.NoError(t, err)
		clientConfig.Dial = parent.Dial
		store, err := client.New(clientConfig)
		require.NoError(t, err)
		defer store.Close()
		_, err = store.Stat(t.Context(), "runs", "a/x")
		require.ErrorIs(t, err, client.ErrNotFound)
		_, err = store.Stat(t.Context(), "runs", "b/x")
		require.ErrorIs(t, err, client.ErrPermissionDenied)

		for _, arguments := range [][]string{
			{"job"}, {"job", "--expires=0"}, {"a/b", "--expires=1h"}, {"job", "--expires=1h", "--read=runs/a*b"},
			{"job", "--expires=1h", "--admin"}, {"job", "--expires=1h", "--config", path, "--output", path},
		} {
			f.runCommand(exitUsage, append([]string{"key", "derive"}, arguments...)...)
		}
	})
}
