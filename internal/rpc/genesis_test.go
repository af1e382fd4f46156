package rpc

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

func TestRequestNeverReachesAnotherGenesis(t *testing.T) {
	for name, testCase := range map[string]struct{ clientKnowsEarly, serverKnowsEarly bool }{
		"known at the handshake": {true, true},
		"client learns later":    {false, true},
		"server learns later":    {true, false},
		"both learn later":       {false, false},
	} {
		for _, serverGenesisID := range []uint64{1, 2} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					var clientID, serverID atomic.Uint64
					if testCase.clientKnowsEarly {
						clientID.Store(1)
					}
					if testCase.serverKnowsEarly {
						serverID.Store(serverGenesisID)
					}
					network := simnet.New().Host("server")
					f := startFixture(t, network, "server:1", true, ServerOptions{GetGenesisID: serverID.Load})
					f.poolOptions.GetGenesisID = clientID.Load
					pool := NewPool(f.poolOptions)
					defer pool.Close()
					pool.Connect(f.address)
					time.Sleep(time.Second)
					clientID.Store(1)
					serverID.Store(serverGenesisID)

					_, err := pool.Call(t.Context(), f.address, Request{Method: methodEcho})
					if serverGenesisID == 1 {
						require.NoError(t, err)
						return
					}
					require.Equal(t, protocol.Code_UNAVAILABLE, protocol.GetCode(err))
					require.True(t, protocol.IsGenesisMismatch(err))

					fork := pool.ForkWithoutGenesis()
					defer fork.Close()
					_, err = fork.Call(t.Context(), f.address, Request{Method: methodEcho})
					require.NoError(t, err)
				})
			})
		}
	}
}

// Such a client blocks the first bucket of a cluster, so the operator must be able to find it.
func TestServerLogsAClientThatConnectedBeforeItsGenesis(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var serverID atomic.Uint64
		var output bytes.Buffer
		options := ServerOptions{GetGenesisID: serverID.Load, Logger: slog.New(slog.NewTextHandler(&output, nil))}
		f := startFixture(t, simnet.New().Host("server"), "server:1", true, options)
		f.poolOptions.GetGenesisID = func() uint64 { return 1 }
		pool := f.newPool(t)
		pool.Connect(f.address)
		time.Sleep(time.Second)
		serverID.Store(2)
		_, err := pool.Call(t.Context(), f.address, Request{Method: methodEcho})
		require.True(t, protocol.IsGenesisMismatch(err), "%v", err)
		synctest.Wait()
		require.Regexp(t, `remote_address=server:\d+ .*genesis ID 1`, output.String())
	})
}

func TestRequestQueuedDuringHandshakeNeverReachesAnotherGenesis(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clientID atomic.Uint64
		isReleased := make(chan struct{})
		f := startFixture(t, simnet.New().Host("server"), "server:1", true, ServerOptions{GetGenesisID: func() uint64 {
			<-isReleased
			return 2
		}})
		f.poolOptions.GetGenesisID = clientID.Load
		pool := NewPool(f.poolOptions)
		defer pool.Close()
		pool.Connect(f.address)
		time.Sleep(20 * time.Millisecond)
		clientID.Store(1)
		time.AfterFunc(time.Millisecond, func() { close(isReleased) })

		_, err := pool.Call(t.Context(), f.address, Request{Method: methodEcho})
		require.True(t, protocol.IsGenesisMismatch(err), "%v", err)
	})
}
