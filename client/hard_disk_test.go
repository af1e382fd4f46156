package client_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func configureHardDisks(options *simcluster.Options) {
	options.StorageCount = 3
	options.Settings.DataFragments = 2
	options.Settings.ParityFragments = 1
	options.ConfigureServer = func(server *config.Server) {
		if server.Role == config.RoleStorage {
			server.Disks = []string{simcluster.DataDirectory + "/flash", simcluster.DataDirectory + "/hdd"}
			server.DiskClasses = map[string]string{server.Disks[0]: "flash", server.Disks[1]: "hdd"}
		}
	}
}

func TestWholeStripesOnHardDisksAreReadWithinTheMemoryLimit(t *testing.T) {
	runInConfiguredCluster(t, configureHardDisks, func(t *testing.T, f *fixture) {
		const stripeBytes, lastStripeBytes = 2 * protocol.MaxFragmentBytes, 5<<20 + 101
		data := testutil.GenerateBytes(stripeBytes + lastStripeBytes)
		f.putData("key", data)
		requireReservedBytes := func(expected int) {
			t.Helper()
			time.Sleep(time.Second)
			require.EqualValues(t, expected, client.DefaultMemoryLimit-f.store.GetAvailableMemory())
		}

		for _, isAbandoned := range []bool{false, true} {
			reader := f.openObject("key", client.GetOptions{})
			_, err := io.CopyN(io.Discard, reader, stripeBytes+1)
			require.NoError(t, err)
			requireReservedBytes(lastStripeBytes)
			if isAbandoned {
				require.NoError(t, reader.Close())
			} else {
				requireRemainder(t, reader, data[stripeBytes+1:])
			}
			requireReservedBytes(0)
		}

		f.listStorageNodes()[0].Kill()
		f.requireContent("key", data)
		f.store = f.newClient("small-client", client.WithMemoryLimit(4<<20))
		f.requireContent("key", data)
	})
}
