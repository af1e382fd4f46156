package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// Five of 11 storage servers were lost before the put, and never drained. The object then loses only m fragments.
func TestGetSurvivesMFailuresAfterEarlierLosses(t *testing.T) {
	for _, outageDuration := range []time.Duration{0, 5 * time.Minute} {
		configure := func(options *simcluster.Options) {
			options.StorageCount = 11
			options.Settings.RepairDelay.Duration = 2 * time.Minute
		}
		t.Run(fmt.Sprint("outageDuration=", outageDuration), func(t *testing.T) {
			runSimulation(t, configure, func(_ *testing.T, f *fixture) {
				storageNodes := f.ListNodes(config.RoleStorage)
				f.powerOffNodesInTurn(storageNodes[6:])
				time.Sleep(outageDuration)
				f.putObject("key", stripedSize)
				powerOffNodes(append(storageNodes[:2:2], f.listMetadataNodes()[2]))
				time.Sleep(15 * time.Second)
				f.requireContents()
			})
		})
	}
}
