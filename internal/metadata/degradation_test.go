package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

func newLinks(linkCount int, delay time.Duration, peerHealth *protocol.LinkHealth) (links []rpc.LinkState) {
	for range linkCount {
		links = append(links, rpc.LinkState{PersistentDelay: delay, PeakDelay: delay, PeerHealth: peerHealth})
	}
	return links
}

func TestDegradationNeedsHealthyPeersAndBacksOff(t *testing.T) {
	var detector degradationDetector
	now := time.Now()
	isDegradedAfter := func(duration time.Duration, links []rpc.LinkState) (isDegraded bool) {
		for range duration / linkCheckInterval {
			now = now.Add(linkCheckInterval)
			isDegraded = detector.checkLinks(links, now).IsDegraded
		}
		return isDegraded
	}
	const lateDelay = 80 * time.Millisecond
	healthy := &protocol.LinkHealth{PeakDelayUs: 500}
	lateLinks, promptLinks := newLinks(2, lateDelay, healthy), newLinks(2, time.Millisecond, healthy)
	degradedLink := newLinks(1, lateDelay, &protocol.LinkHealth{IsDegraded: true})
	for reason, links := range map[string][]rpc.LinkState{
		"no peer":                nil,
		"below minOutlierDelay":  newLinks(2, 19*time.Millisecond, healthy),
		"peers of v0.4.0":        newLinks(2, lateDelay, nil),
		"congested peers":        newLinks(2, lateDelay, &protocol.LinkHealth{PeakDelayUs: 30_000}),
		"one late link":          {lateLinks[0], promptLinks[0]},
		"one remaining peer":     lateLinks[:1],
		"one of three, degraded": append(degradedLink, lateLinks[0]),
	} {
		require.False(t, isDegradedAfter(time.Minute, links), reason)
		require.False(t, isDegradedAfter(linkCheckInterval, promptLinks), reason)
	}
	for _, recoveryPeriod := range []time.Duration{minDegradedPeriod, 2 * minDegradedPeriod, 4 * minDegradedPeriod} {
		require.False(t, isDegradedAfter(3*linkCheckInterval, lateLinks))
		require.True(t, isDegradedAfter(time.Minute, lateLinks))
		require.True(t, isDegradedAfter(recoveryPeriod-time.Second, promptLinks))
		require.False(t, isDegradedAfter(2*time.Second, promptLinks))
	}
	require.False(t, isDegradedAfter(maxDegradedPeriod, promptLinks))
	require.True(t, isDegradedAfter(time.Second, lateLinks))
	require.False(t, isDegradedAfter(minDegradedPeriod, promptLinks))
	linksToBusyPeers := newLinks(2, 130*time.Millisecond, &protocol.LinkHealth{PeakDelayUs: 30_000})
	require.True(t, isDegradedAfter(4*linkCheckInterval, linksToBusyPeers))
}
