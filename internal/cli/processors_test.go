package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestParseRunnableCount(t *testing.T) {
	require.Equal(t, 23, parseRunnableCount("0.52 12.10 3.00 23/1840 30676\n"))
	require.Zero(t, parseRunnableCount(""))
}

func TestOnlyALargeRunRestoresTheProcessors(t *testing.T) {
	for progress, expectedCallCount := range map[client.Progress]int{
		{TotalFileCount: maxSmallRunFileCount, TotalBytes: maxSmallRunBytes}: 0,
		{TotalFileCount: maxSmallRunFileCount + 1}:                           1,
		{TotalFileCount: 1, TotalBytes: maxSmallRunBytes + 1}:                1,
	} {
		var reportCount, callCount int
		report := callOnLargeRun(func(client.Progress) { reportCount++ }, func() { callCount++ })
		report(progress)
		report(progress)
		require.Equal(t, 2, reportCount)
		require.Equal(t, expectedCallCount, callCount, "%+v", progress)
	}
}
