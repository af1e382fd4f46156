package main

import (
	"errors"
	"image/color"
	"io/fs"
	"os"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

// storeColors follows the order of storeNames. Readers with a color vision deficiency can tell them apart.
var storeColors = []color.RGBA{{0, 114, 178, 255}, {86, 180, 233, 255}, {213, 94, 0, 255}, {0, 158, 115, 255}}

// writePlot draws the open-loop points of the sweep, with a line for each store,
// operation and round. Without such points it removes an earlier plot.
func writePlot(records []record, path string) error {
	figure := plot.New()
	figure.Title.Text = "peak with puts to new keys, open loop, " + records[0].Machine
	figure.X.Label.Text, figure.Y.Label.Text = "completed operations per second", "p99 latency (ms)"
	for _, axis := range []*plot.Axis{&figure.X, &figure.Y} {
		axis.Scale = plot.LogScale{}
		axis.Tick.Marker = plot.TickerFunc(listTicks)
	}
	figure.Legend.Top = true
	figure.Legend.Padding = vg.Points(3)
	figure.Add(plotter.NewGrid())
	hasPoints := false
	for storeIndex, storeName := range storeNames {
		for latencyIndex, latency := range []measure{getP99, putP99} {
			for roundIndex, points := range listSweepLines(selectRecords(records, sweepRowName, storeName), latency) {
				line, markers, err := plotter.NewLinePoints(points)
				if err != nil {
					return err
				}
				line.Color = storeColors[storeIndex]
				line.Width = vg.Points(1.5)
				markers.Color = line.Color
				markers.Shape = draw.CircleGlyph{}
				if latencyIndex == 1 {
					line.Dashes = []vg.Length{4, 3}
					markers.Shape = draw.TriangleGlyph{}
				}
				figure.Add(line, markers)
				hasPoints = true
				if roundIndex == 0 {
					figure.Legend.Add(storeName+" "+latency.label[:3], line, markers)
				}
			}
		}
	}
	if !hasPoints {
		err := os.Remove(path)
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	// The margin on the right holds the legend.
	figure.X.Min /= 1.2
	figure.X.Max *= 3.5
	figure.Y.Min /= 1.2
	figure.Y.Max *= 1.2
	return figure.Save(9*vg.Inch, 5*vg.Inch, path)
}

// listSweepLines returns the points of each round of one store.
func listSweepLines(records []record, latency measure) []plotter.XYs {
	var lines []plotter.XYs
	lastRound := 0
	for _, next := range records {
		if next.OfferedRate == 0 || next.Result == nil ||
			min(next.Result.OpsPerSecond, latency.getValue(next.Result)) <= 0 {
			continue
		}
		if next.Round != lastRound {
			lines = append(lines, nil)
			lastRound = next.Round
		}
		lines[len(lines)-1] = append(lines[len(lines)-1], plotter.XY{
			X: next.Result.OpsPerSecond, Y: latency.getValue(next.Result),
		})
	}
	return lines
}

// listTicks labels 1, 2 and 5 times each power of ten.
func listTicks(minimum, maximum float64) []plot.Tick {
	var ticks []plot.Tick
	for power := 0.01; power <= maximum; power *= 10 {
		for _, value := range []float64{power, 2 * power, 5 * power} {
			if value >= minimum && value <= maximum {
				ticks = append(ticks, plot.Tick{Value: value, Label: formatNumber(value)})
			}
		}
	}
	return ticks
}
