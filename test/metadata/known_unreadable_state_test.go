//go:build known

package metadata_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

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

func TestKnownIssueUnreadableBallotStopsNode(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		node := f.listWitnessNodes()[0]
		f.prepareBallot(node)
		require.NoError(t, node.Shutdown())
		err := startWithReadErrors(node, "/agent/ballot")
		testutil.RequireKnownIssue(t, errors.Is(err, syscall.EIO), "a read error of the ballot file stops the node")
	})
}
