package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestDerivedKeysShareTheFlowOfTheirRoot(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		other := f.withReadWriteKey()
		saturated := f.startSaturatedGateway()
		var waiters []func() int
		for index := range 12 {
			id, secret, err := protocol.DeriveCredential(f.credentials.AccessKeyID, f.credentials.SecretAccessKey,
				&protocol.KeyDerivation{Name: fmt.Sprint(index), ExpiresUnixMs: time.Now().Add(time.Hour).UnixMilli()})
			require.NoError(f, err)
			waiters = append(waiters, saturated.startRequests(f.withCredentials(id, secret), 1, "GET /runs/large", 0))
		}
		roundCount := saturated.countRounds(other, "GET /runs/large", 0)
		for _, waitForRoundCount := range waiters {
			waitForRoundCount()
		}
		require.LessOrEqual(f, roundCount, 5)
	})
}
