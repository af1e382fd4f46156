package statuspage

import (
	"cmp"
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

// maxSampleGapMs is the longest time between two samples that a line connects.
const maxSampleGapMs = 12_000

type plot struct {
	Title   string
	Lines   []line
	HasData bool
	// The labels of the axes; the vertical one starts at 0.
	TopLabel, MiddleLabel, StartLabel, EndLabel string
}

type line struct {
	Name string
	// Path is SVG path data, with a gap wherever nothing was measured.
	Path        string
	LatestValue string
}

type series struct {
	name string
	// getValue returns NaN if nothing was measured.
	getValue func(*protocol.ActivitySample) float64
}

// buildPlots returns no plots until there are two samples.
func buildPlots(samples []*protocol.ActivitySample) []plot {
	if len(samples) < 2 {
		return nil
	}
	type sample = protocol.ActivitySample
	type clients = protocol.ClientSample
	return []plot{
		buildPlot("Put latency at the clients, up to 1 MiB", samples, 10, formatMicroseconds,
			newLatencySeries("p99", func(s *sample) uint64 { return s.Clients.GetPutP99Us() }),
			newLatencySeries("p50", func(s *sample) uint64 { return s.Clients.GetPutP50Us() })),
		buildPlot("Get latency at the clients, to the first byte", samples, 10, formatMicroseconds,
			newLatencySeries("p99", func(s *sample) uint64 { return s.Clients.GetGetP99Us() }),
			newLatencySeries("p50", func(s *sample) uint64 { return s.Clients.GetGetP50Us() })),
		buildPlot("Errors at the clients, per second", samples, 10, formatNumber,
			newClientSeries("errors", (*clients).GetFailuresPerSecond)),
		buildPlot("Data rate at the clients", samples, 2, formatByteRate,
			newClientSeries("written", (*clients).GetWrittenBytesPerSecond),
			newClientSeries("read", (*clients).GetReadBytesPerSecond)),
		buildPlot("Metadata requests per second", samples, 10, formatNumber,
			series{"commits", (*sample).GetCommitsPerSecond}, series{"lookups", (*sample).GetLookupsPerSecond}),
		buildPlot("Metadata service time, rounded up to a power of two", samples, 10, formatMicroseconds,
			newLatencySeries("commit p99", (*sample).GetCommitP99Us),
			newLatencySeries("lookup p99", (*sample).GetLookupP99Us)),
		buildPlot("Degraded stripes", samples, 10, formatNumber, series{"counted so far", getDegradedStripeCount}),
		buildPlot("Repair and reclamation", samples, 2, formatByteRate,
			series{"rebuilt or moved", (*sample).GetRepairedBytesPerSecond},
			series{"reclaimed", (*sample).GetReclaimedBytesPerSecond}),
	}
}

func newLatencySeries(name string, getMicroseconds func(*protocol.ActivitySample) uint64) series {
	return series{name, func(sample *protocol.ActivitySample) float64 {
		return cmp.Or(float64(getMicroseconds(sample)), math.NaN())
	}}
}

func newClientSeries(name string, getRate func(*protocol.ClientSample) float64) series {
	return series{name, func(sample *protocol.ActivitySample) float64 {
		if sample.Clients == nil {
			return math.NaN()
		}
		return getRate(sample.Clients)
	}}
}

func getDegradedStripeCount(sample *protocol.ActivitySample) float64 {
	if (sample.DegradedStripeCount == 0) && sample.IsCountIncomplete {
		return math.NaN()
	}
	return float64(sample.DegradedStripeCount)
}

// buildPlot scales the vertical axis to a round number in the given base.
func buildPlot(
	title string, samples []*protocol.ActivitySample, base float64, formatValue func(float64) string,
	allSeries ...series,
) plot {
	maxValue := 2.0
	for _, data := range allSeries {
		for _, sample := range samples {
			value := data.getValue(sample)
			if !math.IsNaN(value) {
				maxValue = max(maxValue, value)
			}
		}
	}
	step := math.Pow(base, math.Floor(math.Log(maxValue)/math.Log(base)))
	top := math.Ceil(maxValue/step) * step
	last := samples[len(samples)-1]
	result := plot{
		Title: title, TopLabel: formatValue(top), MiddleLabel: formatValue(top / 2),
		StartLabel: formatTime(samples[0].UnixMs), EndLabel: formatTime(last.UnixMs),
	}
	for _, data := range allSeries {
		drawn := line{Name: data.name, Path: buildPath(samples, data, top), LatestValue: "no data"}
		latestValue := data.getValue(last)
		if !math.IsNaN(latestValue) {
			drawn.LatestValue = formatValue(latestValue)
		}
		result.HasData = result.HasData || (drawn.Path != "")
		result.Lines = append(result.Lines, drawn)
	}
	return result
}

// buildPath starts each run of values with a segment of length 0, which makes an isolated value a dot.
func buildPath(samples []*protocol.ActivitySample, data series, top float64) string {
	var path strings.Builder
	startUnixMs := samples[0].UnixMs
	durationMs := max(samples[len(samples)-1].UnixMs-startUnixMs, 1)
	var previous *protocol.ActivitySample
	for _, sample := range samples {
		value := data.getValue(sample)
		if math.IsNaN(value) {
			previous = nil
			continue
		}
		x := plotWidth * float64(sample.UnixMs-startUnixMs) / float64(durationMs)
		y := plotHeight * (1 - value/top)
		if (previous == nil) || (sample.UnixMs-previous.UnixMs > maxSampleGapMs) {
			fmt.Fprintf(&path, "M%.1f,%.1fh0", x, y)
		} else {
			fmt.Fprintf(&path, "L%.1f,%.1f", x, y)
		}
		previous = sample
	}
	return path.String()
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
