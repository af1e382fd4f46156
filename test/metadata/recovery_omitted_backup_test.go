package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
)

func TestRecoveryRefusesToOmitBackupThatItsSurvivorHasMissed(t *testing.T) {
	for name, isReplaced := range map[string]bool{"lagging": false, "replaced": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configureFourMetadataServers, func(t *testing.T, f *fixture) {
				survivor := f.listReplicaNodes(0)[0]
				time.Sleep(time.Second)
				survivor.Kill()
				if isReplaced {
					f.waitForNoReplicas(survivor, 30*time.Minute)
				}
				f.putObjects()
				source := f.copyMetadata()
				f.emptyNodes(f.listOtherMetadataNodes(survivor)...)
				f.startNodes(survivor)
				f.requireRefusalWithoutBackupOption(f.newRecoveryOptions(nil))

				require.NoError(t, f.recoverGroups(source))
				f.requireContents()
			})
		})
	}
}

func TestRecoveryRefusesToEmptyShardThatHasBackup(t *testing.T) {
	runSimulation(t, configureFourMetadataServers, func(_ *testing.T, f *fixture) {
		f.copyMetadata()
		f.emptyNodes(f.listReplicaNodes(0)...)
		options := f.newRecoveryOptions(nil)
		options.AllowsEmptyShards = true
		f.requireRefusalWithoutBackupOption(options)
	})
}

// No server can know that there is none.
func TestRecoveryRequiresAChoiceAboutTheBackup(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		f.emptyNodes(f.listMetadataNodes()[1:]...)
		f.requireRefusalWithoutBackupOption(f.newRecoveryOptions(nil))
	})
}

func (f *fixture) requireRefusalWithoutBackupOption(options recovery.Options) {
	options.IgnoresBackup = false
	require.ErrorContains(f.t, recovery.RecoverGroups(f.newContext(10*time.Minute), options), "--ignore-backup")
}
