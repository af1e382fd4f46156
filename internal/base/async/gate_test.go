package async

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClosedGateRefusesWorkAndWaitsForAdmittedWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate Gate
		require.True(t, gate.TryEnter())
		startTime := time.Now()
		time.AfterFunc(time.Second, gate.Done)
		gate.Close()
		require.False(t, gate.TryEnter())
		gate.Wait()
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
