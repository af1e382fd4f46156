package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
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

// Two metadata servers reach the client throughout, and regain the witnesses after the last survey of the recovery.
func TestRecoveryKeepsWritesOfAMajorityThatRegainsTheWitnesses(t *testing.T) {
	// With this delay, a heal between 54 s and 58 s after the start is after that survey and before the fence.
	const operatorLinkDelay, healDelay = 300 * time.Millisecond, 56 * time.Second
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		nodes := f.listMetadataNodes()
		majorityHosts := listHostNames(nodes[:2]...)
		separateMajority := func() {
			f.separateHosts(majorityHosts, []string{nodes[2].Config.Name, operatorHost})
			f.separateHosts([]string{"client"}, listHostNames(nodes[2]))
		}
		separateMajority()
		f.separateHosts(majorityHosts, listHostNames(f.ListNodes(config.RoleStorage)...))
		time.Sleep(20 * time.Second)
		for _, name := range listHostNames(f.ListNodes("")...) {
			f.Network.SetDelay(operatorHost, name, operatorLinkDelay)
		}
		recoveryErrors := make(chan error, 1)
		go func() { recoveryErrors <- f.recoverGroups(nil) }()
		time.Sleep(healDelay)
		f.Network.Heal()
		separateMajority()
		f.putObject("key", 100)
		// The witnesses must remember the majority after it has lost them again.
		f.separateHosts(majorityHosts, listHostNames(f.ListNodes(config.RoleStorage)...))
		require.ErrorContains(t, <-recoveryErrors, "have reached the witnesses during this run")

		f.Network.Heal()
		require.NoError(t, f.recoverGroups(nil))
		f.requireContents()
	})
}

// With all voters, a group decides without the witnesses, so only its leader needs them.
func TestRecoveryRefusesWhileOneOfAllSilentVotersHasTheLease(t *testing.T) {
	// Through tunnels, every voter would renew its lease.
	configure := func(options *simcluster.Options) {
		simcluster.RefuseTunnels(options)
		configureOneShard(options)
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		options := f.newRecoveryOptions(f.copyMetadata())
		nodes := f.listMetadataNodes()
		replacement := f.AddStoppedNode(config.RoleMetadata)
		options.Addresses = append(options.Addresses, replacement.Config.Address)
		f.separateHosts(listHostNames(nodes...), []string{replacement.Config.Name, operatorHost})
		f.separateHosts(listHostNames(nodes[1:]...), listHostNames(f.ListNodes(config.RoleStorage)...))
		f.startNodes(replacement)
		time.Sleep(20 * time.Second)
		require.ErrorContains(t, recovery.RecoverGroups(t.Context(), options), "still reach the witnesses")
	})
}
