package bench

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestMeasurementBeginsAfterReclamationOrWarns(t *testing.T) {
	for stageTimeout, expectedWarmup := range map[time.Duration]time.Duration{
		20 * time.Second: 30 * time.Second,
		5 * time.Minute:  2 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := simcluster.Start(t, func(options *simcluster.Options) {
				options.Settings.StageTimeout.Duration = stageTimeout
				options.Settings.ReadLease.Duration = 10 * time.Second
			})
			var loadStart time.Time
			result, err := Run(t.Context(), Options{
				Workload: "peak", Duration: SteadyStateDuration, SelectsWarmup: true, Rate: 2, KeyCount: 2,
				ClientCount: 1, Config: cluster.NewClientConfig("generator"),
				OnPhase: func(name string) {
					if name == "measuring" {
						loadStart = time.Now()
					}
				},
			})
			require.NoError(t, err)
			require.Equal(t, loadStart.Add(expectedWarmup).UnixMilli(), result.StartUnixMs)
			require.Equal(t, expectedWarmup < stageTimeout, len(result.Warnings) > 0, result.Warnings)
		})
	}
}

// About 345 overwrites reach about 250 of 500 keys if they are uniform, and under half as many with Zipf 1.1.
func TestPeakVariantsOverwriteUniformlyOrNever(t *testing.T) {
	for workload, expectedCount := range map[string]struct{ minimum, maximum int }{
		"peak-cold":   {minimum: 185, maximum: 400},
		"peak-static": {},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := simcluster.Start(t, nil)
			observer := cluster.NewClient("observer")
			listKeys := func() client.Page {
				page, err := observer.ListPage(t.Context(), "runs", client.ListOptions{Prefix: "small/"})
				require.NoError(t, err)
				require.Len(t, page.Entries, 500)
				return page
			}
			var initial client.Page
			result, err := Run(t.Context(), Options{
				Workload: workload, Duration: time.Second, Rate: 3300, KeyCount: 500, Size: 100, ClientCount: 1,
				Bucket: "runs", KeepsObjects: true, Config: cluster.NewClientConfig("generator"),
				OnPhase: func(name string) {
					if name == "measuring" {
						initial = listKeys()
					}
				},
			})
			require.NoError(t, err)
			require.InEpsilon(t, 3300*4/19, result.Operations["put"].Count, 0.25)
			overwrittenCount := 0
			for index, entry := range listKeys().Entries {
				if entry.Version != initial.Entries[index].Version {
					overwrittenCount++
				}
			}
			require.GreaterOrEqual(t, overwrittenCount, expectedCount.minimum, workload)
			require.LessOrEqual(t, overwrittenCount, expectedCount.maximum, workload)
		})
	}
}
