package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestShardsAreRestoredFromABackupWithADamagedControlGroup(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		backupDisk := filesystem.NewMemory()
		source := f.updateBackup(backupDisk)
		snapshotPath := "/backup/" + source.Groups[protocol.ControlGroupID].Snapshot.Name
		require.NoError(t, filesystem.ReplaceFile(backupDisk, snapshotPath, []byte("damaged contents")))
		f.emptyNodes(f.listMetadataNodes()...)
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, f.recoverGroups(source), "pass --node")

		options := f.newRecoveryOptions(source)
		options.Addresses = append(options.Addresses, f.ListNodes(config.RoleStorage)[0].Config.Address)
		var controlPlan recovery.GroupPlan
		options.OnGroupRecovered = func(group recovery.GroupPlan) {
			if group.GroupID == protocol.ControlGroupID {
				controlPlan = group
			}
		}
		require.NoError(t, recovery.RecoverGroups(t.Context(), options))

		require.Equal(t, recovery.SourceCachedMap, controlPlan.Source)
		require.True(t, controlPlan.IsBackupDamaged)
		f.requireContents()
	})
}
