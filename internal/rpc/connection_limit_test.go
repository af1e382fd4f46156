package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

func TestOneKeyCannotTakeEveryConnection(t *testing.T) {
	const limit = 64
	runSimulated(t, ServerOptions{MaxConnections: limit}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		for range limit {
			require.NoError(t, f.callEcho(f.newPool(t)))
		}
		require.ErrorContains(t, f.callEcho(f.newPool(t)), "limit of 64 connections")
		f.poolOptions.Credential = newCredential("admin")
		require.NoError(t, f.callEcho(f.newPool(t)))
	})
}
