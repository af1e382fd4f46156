package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Two metadata servers reach neither the third nor the operator, but the witnesses and the client.
func TestRecoveryRefusesWhileTheSilentMajorityReachesTheWitnesses(t *testing.T) {
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		nodes := f.listMetadataNodes()
		f.separateHosts(listHostNames(nodes[:2]...), []string{nodes[2].Config.Name, operatorHost})
		time.Sleep(20 * time.Second)
		f.putObject("during", 100)
		require.ErrorContains(t, f.recoverGroups(nil), "still reach the witnesses")
		f.putObject("after", 100)
		f.requireContents()

		powerOffNodes(nodes[:2])
		require.NoError(t, f.recoverGroups(nil))
	})
}
