package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
)

// metadata-1 is the coordinator of the genesis.
func TestUnformedClusterNamesTheMissingMetadataServer(t *testing.T) {
	for _, name := range []string{"metadata-1", "metadata-3"} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				missing := f.GetNode(name)
				for _, node := range f.ListNodes("") {
					node.ReplaceDisk(filesystem.NewMemory())
				}
				for _, node := range f.ListNodes("") {
					if node != missing {
						f.startNodes(node)
					}
				}
				time.Sleep(5 * time.Second)
				router := f.NewRouter("operator")
				store := f.NewClient("pipeline")
				_, statusError := admin.GetStatus(f.newContext(5*time.Second), router)
				_, keysError := admin.ListKeys(f.newContext(5*time.Second), router)
				_, statError := store.Stat(f.newContext(5*time.Second), bucketName, "key")
				require.ErrorIs(t, statError, client.ErrUnavailable)
				for _, err := range []error{statusError, keysError, statError} {
					require.ErrorContains(t, err, "no answer from "+missing.Config.Address+"; start the missing")
					require.NotContains(t, err.Error(), "access key")
				}

				f.startNodes(missing)
				_, err := admin.WaitUntilHealthy(f.newContext(time.Minute), router)
				require.NoError(t, err)
			})
		})
	}
}
