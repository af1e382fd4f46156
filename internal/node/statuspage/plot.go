package statuspage

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The size of a plot's data area, in SVG units. page.html adds the margins.
const (
	plotWidth  = 400
	plotHeight = 120
)

type plot struct {
	Title string
	Lines []line
	// The labels of the axes; the vertical one starts at 0.
	TopLabel, MiddleLabel, StartLabel, EndLabel string
}

type line struct {
	Name        string
	Points      string
	LatestValue string
}

type series struct {
	name     string
	getValue func(*protocol.ActivitySample) float64
}

// buildPlots returns no plots until there are two samples.
func buildPlots(samples []*protocol.ActivitySample) []plot {
	if len(samples) < 2 {
		return nil
	}
	type sample = protocol.ActivitySample
	return []plot{
		buildPlot("Throughput, operations/s", samples, 10, formatNumber,
			series{"commits", (*sample).GetCommitsPerSecond}, series{"lookups", (*sample).GetLookupsPerSecond}),
		buildPlot("Commit latency, rounded up to a power of two", samples, 10, formatMicroseconds,
			series{"p99", func(s *sample) float64 { return float64(s.CommitP99Us) }}, series{"p50", func(s *sample) float64 { return float64(s.CommitP50Us) }}),
		buildPlot("Lookup latency, rounded up to a power of two", samples, 10, formatMicroseconds,
			series{"p99", func(s *sample) float64 { return float64(s.LookupP99Us) }}, series{"p50", func(s *sample) float64 { return float64(s.LookupP50Us) }}),
		buildPlot("Degraded stripes", samples, 10, formatNumber,
			series{"counted so far", func(s *sample) float64 { return float64(s.DegradedStripeCount) }}),
		buildPlot("Repair", samples, 2, formatByteRate, series{"rebuilt or moved", (*sample).GetRepairedBytesPerSecond}),
		buildPlot("Reclamation", samples, 2, formatByteRate, series{"reclaimed", (*sample).GetReclaimedBytesPerSecond}),
	}
}

// buildPlot scales the vertical axis to a round number in the given base.
func buildPlot(title string, samples []*protocol.ActivitySample, base float64, formatValue func(float64) string, allSeries ...series) plot {
	maxValue := 2.0
	for _, data := range allSeries {
		for _, sample := range samples {
			maxValue = max(maxValue, data.getValue(sample))
		}
	}
	step := math.Pow(base, math.Floor(math.Log(maxValue)/math.Log(base)))
	top := math.Ceil(maxValue/step) * step
	first, last := samples[0], samples[len(samples)-1]
	result := plot{Title: title, TopLabel: formatValue(top), MiddleLabel: formatValue(top / 2), StartLabel: formatTime(first.UnixMs), EndLabel: formatTime(last.UnixMs)}
	for _, data := range allSeries {
		var points strings.Builder
		for _, sample := range samples {
			x := float64(sample.UnixMs-first.UnixMs) / float64(max(last.UnixMs-first.UnixMs, 1))
			fmt.Fprintf(&points, "%.1f,%.1f ", plotWidth*x, plotHeight*(1-data.getValue(sample)/top))
		}
		result.Lines = append(result.Lines, line{Name: data.name, Points: points.String(), LatestValue: formatValue(data.getValue(last))})
	}
	return result
}

func formatNumber(value float64) string {
	if value >= 10 {
		return humanize.Comma(int64(math.Round(value)))
	}
	return humanize.FtoaWithDigits(value, 1)
}

func formatMicroseconds(value float64) string { return humanize.SIWithDigits(value/1e6, 1, "s") }

func formatByteRate(value float64) string { return humanize.IBytes(uint64(value)) + "/s" }

func formatTime(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format("15:04:05 MST") }
