// Package testutil holds the assertions and the data generator that the tests of several packages share.
package testutil

import (
	"crypto/rand"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// GenerateBytes returns size random bytes.
func GenerateBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

// RequireCode fails the test unless err is an error with the expected code.
func RequireCode(t require.TestingT, expected protocol.Code, err error) {
	require.Error(t, err)
	require.Equal(t, expected, protocol.GetCode(err), "error: %v", err)
}

// ReadMetric returns the value of the first series of a gauge or a counter, or a histogram's sample count.
func ReadMetric(t require.TestingT, gatherer prometheus.Gatherer, name string) float64 {
	families, err := gatherer.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			series := family.Metric[0]
			sampleCount := float64(series.GetHistogram().GetSampleCount())
			return series.GetGauge().GetValue() + series.GetCounter().GetValue() + sampleCount
		}
	}
	require.FailNow(t, "unknown metric", name)
	return 0
}
