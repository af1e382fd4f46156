package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/bench"
)

func TestReportComparesMediansWithTheBestPeerOfEachMeasure(t *testing.T) {
	newRecord := func(rowName, storeName string, rate, cpuMicroseconds float64) record {
		return record{Row: rowName, Store: storeName, Round: 1, OfferedRate: rate, Result: &bench.Result{
			Figures:                bench.Figures{OpsPerSecond: rate, GetP99Ms: 2, PutP99Ms: 5},
			MachineCPUMicroseconds: cpuMicroseconds, ViolationCount: 1,
		}}
	}
	var results strings.Builder
	for _, next := range []record{
		newRecord("peak", storeNative, 9000, 100), newRecord("peak", storeNative, 1000, 100),
		newRecord("peak", storeNative, 8000, 100),
		newRecord("peak", storeMinIO, 1000, 300), newRecord("peak", storeSeaweed, 2000, 900),
		{Row: "peak", Store: storeGateway, Round: 2, Failure: "no result within 5m"},
		newRecord(sweepRowName, storeMinIO, 500, 1), newRecord(sweepRowName, storeMinIO, 900, 1),
	} {
		require.NoError(t, json.NewEncoder(&results).Encode(next))
	}
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, resultsFileName), []byte(results.String()), 0o600))

	var table strings.Builder
	require.NoError(t, writeReport(&table, directory))
	require.Contains(
		t, table.String(),
		"| peak | ops/s | 8,000 (1,000–9,000) |  | 1,000 (1,000–1,000) | 2,000 (2,000–2,000) | 4× |  |\n",
	)
	require.Contains(t, table.String(), "| 900 (900–900) | 3× |  |\n")
	require.Contains(t, table.String(), "| peak | runs; failures; violations | 3; 0; 3 |  | 1; 0; 1 |")
	require.Contains(t, table.String(), "No result for peak on cpstore-s3 in round 2")
	require.NotContains(t, table.String(), "| large")
	image, err := os.ReadFile(filepath.Join(directory, plotFileName))
	require.NoError(t, err)
	require.Contains(t, string(image), "minio put")
}
