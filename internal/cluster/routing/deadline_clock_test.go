package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestProposalDeadlinePassesDuringSuspension(t *testing.T) {
	server := newMonotonicClocks()
	var wallOffset time.Duration
	decodeDeadline := func(encoded *protocol.ClockReading) (time.Time, error) {
		now := time.Now()
		return server.decodeDeadline(encoded, now, now.Round(0).Add(wallOffset))
	}
	// issueDeadline returns a deadline an hour after the server's present reading.
	issueDeadline := func() *protocol.ClockReading {
		_, err := decodeDeadline(&protocol.ClockReading{})
		sender := newMonotonicClocks()
		require.True(t, sender.recordReading("server", err))
		return sender.computeDeadline("server", time.Now().Add(time.Hour))
	}
	// Each suspension follows a step of the wall clock.
	for _, step := range []time.Duration{0, -24 * time.Hour, 24 * time.Hour} {
		wallOffset += step
		encoded := issueDeadline()
		deadline, err := decodeDeadline(encoded)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(55*time.Minute), deadline, 5*time.Minute)

		wallOffset += time.Hour
		_, err = decodeDeadline(encoded)
		require.Error(t, err)
		wallOffset -= time.Hour
		_, err = decodeDeadline(encoded)
		require.Error(t, err, "a backward step has revived the deadline")
	}
}
