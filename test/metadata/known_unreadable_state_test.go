//go:build known

package metadata_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueUnreadableStateStopsNode(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		node := f.listMetadataNodes()[0]
		require.NoError(t, node.Shutdown())
		for _, pathPart := range []string{"/agent/witness", "/agent/cluster-map", "/raft/log/", "/MANIFEST-"} {
			err := startWithReadErrors(node, pathPart)
			testutil.RequireKnownIssue(t, errors.Is(err, syscall.EIO), "a read error of "+pathPart+" stops the node")
		}
	})
}
