//go:build known

package metadata_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// Two metadata servers reach the client throughout, and regain the witnesses after the last survey of the recovery.
func TestKnownIssueMajorityRegainsWitnessesDuringRecovery(t *testing.T) {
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
		source := strings.NewReader("content")
		_, putErr := f.store.Put(f.newContext(10*time.Second), bucketName, "key", source, client.PutOptions{})
		require.NoError(t, <-recoveryErrors)

		_, err := f.NewClient(operatorHost).Stat(t.Context(), bucketName, "key")
		isLost := (putErr == nil) && errors.Is(err, client.ErrNotFound)
		testutil.RequireKnownIssue(t, isLost, "a put that was acknowledged during the recovery is lost")
	})
}
