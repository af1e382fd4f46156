package metadata_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A copy of a running storage server registers at another address and then dies. No request reaches the original any
// more.
func TestSupersededProcessDoesNotHideALostNode(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		original := f.ListNodes(config.RoleStorage)[0]
		copiedConfig := original.Config
		copiedConfig.Address = "copy:7400"
		copied, err := node.Start(copiedConfig, node.Environment{
			FS: original.GetFileSystem().Clone(), Network: f.Network.Host("copy"), WallClock: time.Now,
			Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		f.Network.Crash("copy")
		require.NoError(t, copied.Close())
		require.Equal(t, copiedConfig.Address, f.refreshView().NodeByName(copiedConfig.Name).Address)

		f.WaitUntil(f.refreshView().Settings().RepairDelay()+time.Minute, func() error {
			if f.refreshView().NodeByName(copiedConfig.Name).State != protocol.State_STATE_LOST {
				return errors.New("the node is not marked lost")
			}
			return nil
		})
		f.requireContents()
	})
}
