package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/tools/internal/runshape"
)

// newRecord returns a machine whose cpstore processes use storeShare of its cores until busySeconds.
func newRecord(host, role string, busySeconds, storeShare float64) *record {
	r := &record{Step: "publish", Host: host, Role: role}
	if role == roleGenerator {
		r.EndSeconds, r.FileCount, r.LogicalBytes = busySeconds, 5, 1e9
	}
	for seconds := 0.0; seconds <= 20; seconds++ {
		next := sample{Seconds: seconds}
		next.Values[counterStore] = storeShare * min(seconds, busySeconds)
		next.Values[counterBusy] = (storeShare + 0.1) * min(seconds, busySeconds)
		r.Samples = append(r.Samples, next)
	}
	return r
}

func TestReportSeparatesTheTail(t *testing.T) {
	records := []*record{newRecord("slow", roleGenerator, 20, 0.5)}
	for seconds := 1.0; seconds < 10; seconds++ {
		records = append(records, newRecord("prompt", roleGenerator, seconds, 0.5))
	}
	server := newRecord("server", "storage", 9, 0.8)
	server.Stages = subtractStages(map[string]stage{"sync": {5, 300}, "read": {1, 1}},
		map[string]stage{"sync": {1, 100}, "read": {1, 1}})
	var output strings.Builder
	writeReport(&output, "Tiles publish", append(records, server, newRecord("idle", "storage", 9, 0.2)))
	for _, expected := range []string{
		"50 files, 10.0 GB; ended at s: first 1.00, half 5.00, 90% 9.00, last 20.00",
		"generator: CPU %: cpstore 50, other 10, disk wait 0, steal 0, idle 40;",
		"storage: CPU %: cpstore 50, other 10,",
		"ms (count): sync 20.0 (200)\n    busiest, server: CPU %: cpstore 80,",
		"slow, until 20.00 s",
	} {
		require.Contains(t, output.String(), expected)
	}
}

func TestFailedCommandFailsTheMeasurement(t *testing.T) {
	j := job{role: roleGenerator, host: "first", binaryPath: "false", generatorCount: 1}
	j.machines.Count, j.machines.Timeout = 1, time.Minute
	j.runs = make([][]runshape.File, 1)
	records, err := j.measureStep(t.Context(), "verify", nil)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(records[0].Samples), 1)
	require.ErrorContains(t, findFailures(records), "verify failed on 1 machines; first on first: [verify")
}
