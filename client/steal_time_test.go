package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/metadata"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestWholeStripeIsDecodedAroundAServerWithStealTime(t *testing.T) {
	var starvedName atomic.Value
	configure := func(options *simcluster.Options) {
		configureManyServers(options)
		options.ConfigureEnvironment = func(name string, environment *node.Environment) {
			var times metadata.ProcessorTimes
			environment.ReadProcessorTimes = func() metadata.ProcessorTimes {
				times.TotalSeconds++
				if starvedName.Load() == name {
					times.StealSeconds += 0.5
				}
				return times
			}
		}
	}
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(400_000)
		f.putData("key", data)
		router := f.NewRouter("observer")
		stripe := f.LookUpSpans(router, bucket, "key")[0].Stripe
		starved := router.View().NodeByDisk(stripe.DiskIds[0])
		starvedName.Store(starved.Name)
		time.Sleep(6 * time.Second)
		require.GreaterOrEqual(t, router.View().Node(starved.Id).StealPercent, uint32(40))

		config := f.NewClientConfig("new-client")
		dial := config.Dial
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			assert.NotEqual(t, starved.Address, address)
			return dial(ctx, address)
		}
		store, err := client.New(config)
		require.NoError(t, err)
		defer store.Close()
		reader, err := store.Get(f.ctx, bucket, "key", client.GetOptions{})
		require.NoError(t, err)
		requireRemainder(t, reader, data)

		starvedName.Store("")
		time.Sleep(40 * time.Second)
		require.Zero(t, router.View().Node(starved.Id).StealPercent)
	})
}
