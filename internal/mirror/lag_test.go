package mirror_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/mirror"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func readLagMetric(t *testing.T, m *mirror.Mirror) float64 {
	registry := prometheus.NewRegistry()
	m.RegisterMetrics(registry)
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "cpstore_mirror_lag_seconds" {
			return family.Metric[0].Gauge.GetValue()
		}
	}
	return math.NaN()
}

func TestLagIsUnknownUntilAllKeysAreCompared(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		source.putText("key", "1")
		p := newPause()
		target.beforeWrite = p.waitAtKey("key")
		m, _ := startFollower("mirror", source, target, mirror.Options{})
		<-p.reached
		lagSeconds := readLagMetric(t, m)
		close(p.released)
		require.True(t, math.IsInf(lagSeconds, 1), "the lag is %f s", lagSeconds)
		time.Sleep(time.Second)
		require.Zero(t, readLagMetric(t, m))
	})
}

// The follower's queue fills with later commits, before a slow server has reported the earliest one.
func TestLagCoversCommitThatIsNotRead(t *testing.T) {
	// A tunnel would bypass the delay of the earliest commit's server.
	runWithConfiguredSites(t, simcluster.RefuseTunnels, func(t *testing.T, source, target *site) {
		p := newPause()
		target.beforeWrite = func(string) { p.wait() }
		m, closeAll := newMirror("mirror", source, target, mirror.Options{BytesPerSecond: 1000})
		m.LimitQueueToOneBatch()
		followUntilStop(t, m, closeAll)
		time.Sleep(time.Second)
		view, err := source.NewObjectClient("test").RefreshView(t.Context())
		require.NoError(t, err)
		shardID := protocol.ComputeShardID(view.BucketByName(bucket).Id, "earliest", view.Settings().ShardCount)

		source.Network.Isolate("mirror")
		source.Network.SetDelay(source.GetLeader(shardID).Config.Name, "mirror", 200*time.Millisecond)
		source.Network.ResetConnections("mirror")
		committedAt := source.putText("earliest", "1").ModifiedAt
		time.Sleep(20 * time.Second)
		for index := range 12 {
			source.putText(fmt.Sprint(index), generateContent(1000))
		}
		source.Network.Heal()
		time.Sleep(40 * time.Second)
		lag, age := m.GetStatus().Lag, time.Since(committedAt)
		close(p.released)
		require.GreaterOrEqual(t, lag, age-time.Second)

		target.waitForText("earliest", "1")
		time.Sleep(30 * time.Second)
		for range 50 {
			time.Sleep(time.Second / 2)
			require.Zero(t, m.GetStatus().Lag)
		}
	})
}

func TestFollowerComparesAllKeysAfterRecoveryOfTarget(t *testing.T) {
	runWithSites(t, func(_ *testing.T, source, target *site) {
		requireCatchUp(source, target, mirror.Options{})
		restore := target.recoverFromBackup()
		source.putText("key", "1")
		startFollower("mirror", source, target, mirror.Options{})
		target.waitForText("key", "1")
		time.Sleep(time.Second)
		restore()
		target.waitForText("key", "1")
	})
}
