//go:build known

package metadata_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueUnreadableStateStopsOnlyMetadataServer(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 1
		options.Settings.ReplicaCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		node := f.listMetadataNodes()[0]
		require.NoError(t, node.Shutdown())
		for _, pathPart := range []string{"/agent/cluster-map", "/raft/log/", "/MANIFEST-"} {
			err := startWithReadErrors(node, pathPart)
			testutil.RequireKnownIssue(t, errors.Is(err, syscall.EIO), "a read error of "+pathPart+" stops the node")
		}
	})
}
