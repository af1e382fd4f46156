package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

func TestCloseDoesNotWaitForHungDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := filesystem.NewMemory()
		agent, router := startNode(t, simnet.New(), disk)
		released := make(chan struct{})
		defer close(released)
		disk.SetFaultHook(func(filesystem.Operation, string) error {
			<-released
			return nil
		})
		router.Install(newTestMap(1))
		startTime := time.Now()
		agent.Close()
		require.Equal(t, saveTimeout, time.Since(startTime))
	})
}
