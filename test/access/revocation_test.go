package access

import (
	"context"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// revokeUserAndWait does what `key revoke` does.
func (f *fixture) revokeUserAndWait(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(f.Context(), timeout)
	defer cancel()
	router := f.cluster.NewRouter("admin")
	require.NoError(f, admin.RevokeKey(ctx, router, f.user.KeyID))
	return admin.WaitForRevocation(ctx, router, f.user.KeyID)
}

func (f *fixture) partitionFromMetadata(names ...string) {
	for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
		f.cluster.Network.Partition(names, []string{node.Config.Name})
	}
}

func TestRevocationNamesPartitionedNodes(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		f.partitionFromMetadata("gateway-1", "storage-2")
		for range 2 {
			require.ErrorContains(f, f.revokeUserAndWait(10*time.Second), "may still accept it: gateway-1, storage-2;")
		}
		f.cluster.Network.Heal()
		require.NoError(f, f.revokeUserAndWait(time.Minute))
		require.Equal(f, http.StatusForbidden, f.sendS3Request(f.user, http.MethodGet, "/runs"))
	})
}

func TestConfirmedRevocationSurvivesPowerLossBehindPartition(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		// The periodic save stores the key, and a further change starts its next interval.
		time.Sleep(30 * time.Second)
		f.createKey("other", true)
		time.Sleep(time.Second)
		require.NoError(f, f.revokeUserAndWait(3*time.Second))
		f.partitionFromMetadata("gateway-1", "storage-2")
		storage := f.cluster.GetNode("storage-2")
		for _, node := range []*simcluster.Node{storage, f.cluster.GetNode("gateway-1")} {
			node.PowerOff()
			require.NoError(f, node.Start())
		}
		time.Sleep(30 * time.Second)
		f.requireCode(protocol.Code_UNAUTHENTICATED, f.probeNode(f.newPool(f.user, f.tlsConfig), storage))
		require.Equal(f, http.StatusForbidden, f.sendS3Request(f.user, http.MethodGet, "/runs"))
		f.cluster.Network.Heal()
	})
}

func TestRevocationWaitsUntilNodeHasSavedIt(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		fileSystem := f.cluster.GetNode("gateway-1").GetFileSystem()
		fileSystem.SetFaultHook(func(_ filesystem.Operation, name string) error {
			if strings.Contains(name, "cluster-map") {
				return syscall.ENOSPC
			}
			return nil
		})
		require.ErrorContains(f, f.revokeUserAndWait(30*time.Second), "may still accept it: gateway-1;")
		fileSystem.SetFaultHook(nil)
		require.NoError(f, f.revokeUserAndWait(30*time.Second))
	})
}

func TestRevocationDoesNotWaitForDrainedNode(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		f.cluster.GetNode("gateway-1").PowerOff()
		require.ErrorContains(f, f.revokeUserAndWait(10*time.Second), "may still accept it: gateway-1;")
		require.NoError(f, admin.DrainNode(f.Context(), f.cluster.NewRouter("admin"), "gateway-1"))
		require.NoError(f, f.revokeUserAndWait(30*time.Second))
	})
}
