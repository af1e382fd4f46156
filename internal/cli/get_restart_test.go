package cli

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestGetRestartsIfLeaseExpiresBeforeFirstByte(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const readLease = time.Second
		configure := func(options *simcluster.Options) { options.Settings.ReadLease.Duration = readLease }
		f := &fixture{Cluster: simcluster.Start(t, configure), t: t}
		f.runCommand(exitSuccess, "bucket", "create", "runs")
		writer := f.NewClient("writer")
		data := testutil.GenerateBytes(64 << 10)
		_, err := writer.Put(t.Context(), "runs", "key", bytes.NewReader(data), client.PutOptions{})
		require.NoError(t, err)
		for _, node := range f.ListNodes(config.RoleStorage) {
			f.Network.Block("client", node.Config.Name)
		}
		var output commandOutput
		var command sync.WaitGroup
		command.Go(func() { output = f.runCommand(exitSuccess, "get", "runs/key", "-") })

		time.Sleep(100 * time.Millisecond)
		f.Network.Isolate("client")
		_, err = writer.Put(t.Context(), "runs", "key", bytes.NewReader(data[1:]), client.PutOptions{})
		require.NoError(t, err)
		time.Sleep(15 * readLease)
		f.Network.Heal()
		command.Wait()
		require.Equal(t, string(data[1:]), output.stdout)
	})
}
