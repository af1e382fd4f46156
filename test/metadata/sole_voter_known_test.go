//go:build known

package metadata_test

import (
	"errors"
	"testing"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueSoleVoterResumesAmongEmptiedWitnesses(t *testing.T) {
	runSimulation(t, configureSoleVoter, func(t *testing.T, f *fixture) {
		reconnectOriginal, original := f.commitOnCopyOfSoleVoter()
		defer original.Close()
		members := f.ListNodes(config.RoleStorage)
		powerOffNodes(members)
		f.emptyNodes(members...)
		reconnectOriginal()
		isReproduced := errors.Is(f.statLatestKey(), client.ErrNotFound)
		testutil.RequireKnownIssue(t, isReproduced, "an acknowledged key is not found")
	})
}
