//go:build known

package routing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// Both of the server's clocks stop at pausedAt, while the sender's deadline passes.
func TestKnownIssuePauseOfAllClocksExtendsProposalDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, sender := newMonotonicClocks(), newMonotonicClocks()
		pausedAt := time.Now()
		_, err := server.decodeDeadline(&protocol.ClockReading{}, pausedAt, pausedAt.Round(0))
		require.True(t, sender.recordReading("server", err))
		encoded := sender.computeDeadline("server", time.Now().Add(time.Minute))
		time.Sleep(time.Hour)
		_, err = server.decodeDeadline(encoded, pausedAt, pausedAt.Round(0))
		testutil.RequireKnownIssue(t, err == nil, "the server accepts a proposal after its sender's deadline")
	})
}
