//go:build known

package admission

import (
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueShortOverloadDelaysLaterOperations(t *testing.T) {
	for clientCount, overloadDuration := range map[int]time.Duration{1: burstDuration, 16: 8 * time.Second} {
		runModel(t, func(t *testing.T, m *model) {
			limiters := newLimiters(clientCount)
			normal := m.runOpenLoop(t.Context(), limiters, 0.5, 2*time.Second)
			m.runOpenLoop(t.Context(), limiters, 5, overloadDuration)
			m.runOpenLoop(t.Context(), limiters, 0.5, 5*time.Second)
			after := m.runOpenLoop(t.Context(), limiters, 0.5, time.Second)
			testutil.RequireKnownIssue(t, after.maxLatency > 2*normal.maxLatency, "the backlog outlasts 5 s")
		})
	}
}
