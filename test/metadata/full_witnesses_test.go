package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
)

// With a replica down, a new leader answers only after the witnesses have saved its term start.
func TestReadsContinueAfterFailoverWhileWitnessesAreFull(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		const key = "key"
		f.putObject(key, stripedSize)
		storageNodes := f.ListNodes(config.RoleStorage)
		f.setFreeBytes(0, storageNodes...)
		for range 3 {
			leader := f.GetLeader(f.computeShardID(key))
			leader.Kill()
			f.requireContents()
			require.NoError(t, leader.Start())
			f.WaitUntilReady()
			// The first save after a start also handles the files of v0.4.0.
			for _, node := range storageNodes {
				node.Kill()
				require.NoError(t, node.Start())
			}
			f.requireContents()
		}
	})
}
