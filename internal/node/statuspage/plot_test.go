package statuspage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestLineHasGapsWithoutData(t *testing.T) {
	samples := []*protocol.ActivitySample{
		{UnixMs: 0, CommitP99Us: 10},
		{UnixMs: 5000, CommitP99Us: 5},
		{UnixMs: 10_000},
		{UnixMs: 15_000, CommitP99Us: 5},
		{UnixMs: 40_000, CommitP99Us: 10},
	}
	path := buildPath(samples, newLatencySeries("p99", (*protocol.ActivitySample).GetCommitP99Us), 10)
	require.Equal(t, "M0.0,0.0h0L50.0,60.0M150.0,60.0h0M400.0,0.0h0", path)
}
