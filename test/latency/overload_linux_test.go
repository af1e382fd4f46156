package latency

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench"
)

const (
	// normalSeconds of half the ceiling precede and follow an overload.
	normalSeconds = 5
	// recoverySeconds after an overload, the p99 should be normal.
	recoverySeconds = 2
)

// BenchmarkOverload offers twice the ceiling, which is the rate of a closed loop. The generators have cores of their
// own, so that the excess reaches the servers.
func BenchmarkOverload(b *testing.B) {
	coreIDs := listCoreIDs(b)
	for _, serverCoreCount := range []int{1, max(len(coreIDs)/4, 2)} {
		b.Run(fmt.Sprintf("server-cores=%d", serverCoreCount), func(b *testing.B) {
			startPinnedCluster := func() *cluster {
				setAffinity(b, coreIDs[:serverCoreCount])
				defer setAffinity(b, coreIDs[serverCoreCount:])
				return startCluster(b, nil)
			}
			processesFlag := fmt.Sprintf("--processes=%d", serverCoreCount)
			ceiling := *capacity
			if ceiling == 0 {
				ceiling = startPinnedCluster().measureCapacity(processesFlag)
			}
			startPinnedCluster().measureOverload(ceiling, processesFlag)
		})
	}
}

func (c *cluster) measureOverload(ceiling float64, processesFlag string) {
	normal := bench.Step{Duration: normalSeconds * time.Second, Rate: ceiling / 2}
	schedule := bench.Schedule{normal, {Duration: *duration, Rate: 2 * ceiling}, normal}
	maxResidentBytes := map[string]int64{}
	c.expectsRefusals = true
	result := c.measure(func() {
		time.Sleep(normal.Duration)
		repeatDuringLoad(func() {
			time.Sleep(100 * time.Millisecond)
			for _, role := range []string{"metadata", "storage", "gateway"} {
				maxResidentBytes[role] = max(maxResidentBytes[role], c.MeasureMaxResidentBytes(role))
			}
		})
	}, "--schedule", schedule.String(), processesFlag)
	require.NotEmpty(c.b, result.Refusals)
	for _, refusal := range result.Refusals {
		require.Contains(c.b, refusal, client.ErrOverloaded.Error())
	}
	for role, residentBytes := range maxResidentBytes {
		c.b.ReportMetric(float64(residentBytes>>20), role+"-rss-MiB")
	}
	recovered := result.Timeline[normalSeconds+int(duration.Seconds())+recoverySeconds]
	c.b.ReportMetric(ceiling, "ceiling-ops/s")
	c.b.ReportMetric(100*result.Steps[1].OpsPerSecond/ceiling, "goodput-%")
	c.b.ReportMetric(result.Steps[0].GetP99Ms, "get-p99-before-ms")
	c.b.ReportMetric(result.Steps[0].PutP99Ms, "put-p99-before-ms")
	c.b.ReportMetric(recovered.GetP99Ms, "get-p99-after-ms")
	c.b.ReportMetric(recovered.PutP99Ms, "put-p99-after-ms")
}
