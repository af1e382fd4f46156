//go:build linux

package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestBackupIsPrivateVerifiableAndShownByStatus(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		require.NoError(t, os.Chmod(directory, 0o755))
		require.Contains(t, f.runCommand(exitSuccess, "status").stdout, "backup:       none\n")
		require.Contains(t, f.runCommand(exitFailure, "backup", directory, "--verify").stderr, "backup.json")

		var result struct {
			ShardCount int       `json:"shard_count"`
			Time       time.Time `json:"time"`
		}
		f.decodeResult(&result, "backup", directory)

		require.Equal(t, 3, result.ShardCount)
		require.WithinDuration(t, time.Now(), result.Time, time.Second)
		require.Contains(t, f.runCommand(exitSuccess, "status").stdout, "backup:       0s old\n")
		require.Contains(t, f.runCommand(exitSuccess, "backup", directory, "--verify").stdout, "verified 3 shards")
		paths, err := filepath.Glob(filepath.Join(directory, "*"))
		require.NoError(t, err)
		for _, path := range append(paths, directory) {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.Equal(t, fs.FileMode(0), info.Mode()&0o077, path)
		}

		snapshotPath := paths[len(paths)-1]
		require.NoError(t, os.Remove(snapshotPath))
		require.Contains(t, f.runCommand(exitFailure, "backup", directory, "--verify").stderr, snapshotPath)
	})
}

func TestBackupWithSavedCommitsIsShownWithoutATime(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		f.runCommand(exitSuccess, "backup", directory)
		reader, err := backup.Open(filesystem.NewOS(), directory)
		require.NoError(t, err)
		report := &protocol.ReplicaReport{LastTerm: reader.Groups[0].Term, LastIndex: reader.Groups[0].Index + 1}
		savedPath := filepath.Join(directory, backup.OmittedCommitsPrefix+"7-metadata-1")
		readNoRows := func() ([]byte, error) { return nil, nil }
		require.NoError(t, backup.SaveReplica(filesystem.NewOS(), savedPath, reader.Manifest, report, readNoRows))

		text := f.runCommand(exitSuccess, "backup", directory, "--verify").stdout
		require.Contains(t, text, "with saved commits")
		require.NotContains(t, text, "0001")
		require.Contains(t, f.runCommand(exitSuccess, "backup", directory, "--verify", "--json").stdout, `"time":null`)
	})
}

func TestBackupRefusesAPathThatServesAnotherPurpose(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		filePath := filepath.Join(directory, "notes.txt")
		require.NoError(t, os.WriteFile(filePath, nil, 0o644))
		require.NoError(t, os.Chmod(directory, 0o755))

		require.Contains(t, f.runCommand(exitFailure, "backup", directory).stderr, `holds "notes.txt"`)
		require.Contains(t, f.runCommand(exitFailure, "backup", filePath).stderr, "not a directory")
		f.runCommand(exitUsage, "backup", "")
		f.runCommand(exitUsage, "backup", directory, "--follow", "--verify")

		info, err := os.Stat(directory)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o755), info.Mode().Perm())
	})
}
