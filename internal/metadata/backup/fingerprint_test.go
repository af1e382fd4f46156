package backup_test

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/statefile"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
)

func TestCopyWithoutMatchingFingerprintIsReplaced(t *testing.T) {
	for name, testCase := range map[string]struct {
		changeFingerprint func(*backup.Fingerprint)
		isArchived        bool
	}{
		"v0.3.0":      {func(entry *backup.Fingerprint) { *entry = backup.Fingerprint{} }, false},
		"other term":  {func(entry *backup.Fingerprint) { entry.Term++ }, true},
		"reused term": {func(entry *backup.Fingerprint) { entry.Checksum += 2 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.putObjects(8, stripedSize)
				require.NoError(t, f.runBackup())
				manifest := f.openBackup().Manifest
				group := manifest.Groups[0]
				testCase.changeFingerprint(&group.LastEntry)
				manifest.Groups[0] = group
				require.NoError(t, statefile.Write(f.fileSystem, path.Join(directory, "backup.json"), 1, manifest))

				require.NoError(t, f.runBackup())

				f.requireCurrentBackup()
				require.NotEqual(t, group.Snapshot, f.listShardSnapshots()[0])
				require.Equal(t, manifest.Groups[1].Snapshot, f.listShardSnapshots()[1])
				_, err := backup.Open(f.fileSystem, path.Join(directory, "lost-commits-1"))
				require.Equal(t, testCase.isArchived, err == nil)
			})
		})
	}
}
