package rpc

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

func TestDerivedKeysShareTheLimitsOfTheirRoot(t *testing.T) {
	const limit = 64
	options := ServerOptions{
		MaxConnections: limit, AdmitDerivedKey: func(string) (time.Duration, error) { return time.Hour, nil },
	}
	runSimulated(t, options, func(t *testing.T, f *fixture, _ *simnet.Network) {
		for index := range limit {
			f.poolOptions.Credential = newCredential(fmt.Sprint("root~", index))
			require.NoError(t, f.callEcho(f.newPool(t)))
		}
		f.poolOptions.Credential = newCredential("root~new")
		require.ErrorContains(t, f.callEcho(f.newPool(t)), "limit of 64 connections")
		f.server.mutex.Lock()
		defer f.server.mutex.Unlock()
		require.Len(t, f.server.usageByKey, 1)
	})
	require.Equal(t, "root", (&Call{connection: &serverConnection{keyID: "root~new"}}).GetQueueKeyID("other"))
}
