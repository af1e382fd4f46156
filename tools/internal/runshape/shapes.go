// Package runshape generates the directories of the run benchmarks, and checks their copies.
package runshape

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/bench/payload"
)

// File is one file of a run.
type File struct {
	Path  string
	Value payload.Value
	// isSelected tells whether the shape's IncludeGlob matches path, so that the check needs no glob matcher.
	isSelected bool
}

// Shape describes a kind of run. At scale 1, its runs have about 1 GB together.
type Shape struct {
	Name string
	// runCount is the number of runs at scale 1, or 0 for a single run that grows with the scale.
	runCount int
	// ConsumerCount is the number of downloads of each run.
	ConsumerCount int
	// IncludeGlob selects the files of the partial download: at least one, at every scale.
	IncludeGlob string
	addFiles    func(*generator)
}

// Shapes lists every shape.
var Shapes = []Shape{
	{Name: "Tiles", ConsumerCount: 1, IncludeGlob: "s_1_1101.*", addFiles: addTiles},
	{Name: "Chunks", ConsumerCount: 1, IncludeGlob: "image.zarr/0/*/0/0", addFiles: addChunks},
	{Name: "Medium", ConsumerCount: 1, IncludeGlob: "pod5/barcode00", addFiles: addMediumFiles},
	{Name: "Large", ConsumerCount: 1, IncludeGlob: "sample-0.*", addFiles: addLargeFiles},
	{Name: "SmallRuns", runCount: 100, ConsumerCount: 4, IncludeGlob: "*.json", addFiles: addSmallRun},
	{Name: "Uniform8KiB", ConsumerCount: 1, IncludeGlob: "*00.bin", addFiles: newUniformShape(100_000, 8<<10)},
	{Name: "Uniform30KB", ConsumerCount: 1, IncludeGlob: "*00.bin", addFiles: newUniformShape(25_000, 30_000)},
}

// FindShape returns the element of Shapes with that name.
func FindShape(name string) (Shape, error) {
	index := slices.IndexFunc(Shapes, func(s Shape) bool { return s.Name == name })
	if index < 0 {
		return Shape{}, fmt.Errorf("shape is %q, expected a name such as %s", name, Shapes[0].Name)
	}
	return Shapes[index], nil
}

// GenerateRuns returns the files of each run. Equal seeds and scales give equal paths and sizes, but new content.
func (s Shape) GenerateRuns(seed uint64, scale float64) [][]File {
	g := &generator{random: rand.New(rand.NewPCG(seed, 0)), scale: scale}
	runs := make([][]File, g.scaleCount(s.runCount))
	for index := range runs {
		g.files = nil
		s.addFiles(g)
		runs[index] = g.files
	}
	return runs
}

// generator collects the files of one run.
type generator struct {
	random *rand.Rand
	scale  float64
	files  []File
}

func (g *generator) scaleCount(count int) int { return max(1, int(math.Round(float64(count)*g.scale))) }

// drawSize returns a log-normally distributed size. sigma is the standard deviation of its logarithm.
func (g *generator) drawSize(medianBytes, sigma float64) int64 {
	return int64(medianBytes * math.Exp(sigma*g.random.NormFloat64()))
}

func (g *generator) addFile(path string, sizeBytes int64, isSelected bool) {
	g.files = append(g.files, File{Path: path, Value: payload.NewValue(path, sizeBytes), isSelected: isSelected})
}

// addTiles adds an instrument's output: base calls, statistics and a thumbnail for each lane, cycle and tile.
func addTiles(g *generator) {
	const laneCount, cycleCount, tileCount, firstTile = 4, 100, 24, 1101
	for lane := 1; lane <= laneCount; lane++ {
		for cycle := 1; cycle <= g.scaleCount(cycleCount); cycle++ {
			for tile := firstTile; tile < firstTile+tileCount; tile++ {
				stem := fmt.Sprintf("L%03d/C%d.1/s_%d_%d", lane, cycle, lane, tile)
				isSelected := (lane == 1) && (tile == firstTile)
				g.addFile("Data/Intensities/BaseCalls/"+stem+".bcl.gz", g.drawSize(75_000, 0.4), isSelected)
				g.addFile("Data/Intensities/BaseCalls/"+stem+".stats", 108, isSelected)
				g.addFile("Thumbnail_Images/"+stem+".jpg", g.drawSize(18_000, 0.3), isSelected)
			}
		}
	}
	for _, name := range []string{"Extraction", "Image", "Q", "Tile"} {
		g.addFile("InterOp/"+name+"MetricsOut.bin", g.drawSize(8e6*g.scale, 0.7), false)
	}
	g.addFile("RunInfo.xml", 6000, false)
	g.addFile("RTAComplete.txt", 0, false)
}

// addChunks adds a chunked array, with a directory level for each of its dimensions.
func addChunks(g *generator) {
	const timePointCount, channelCount, planeCount, rowCount, columnCount = 50, 2, 8, 4, 8
	for timePoint := range g.scaleCount(timePointCount) {
		for index := range channelCount * planeCount * rowCount {
			channel, plane, row := index/(planeCount*rowCount), index/rowCount%planeCount, index%rowCount
			for column := range columnCount {
				path := fmt.Sprintf("image.zarr/0/%d/%d/%d/%d/%d", timePoint, channel, plane, row, column)
				g.addFile(path, g.drawSize(24_000, 1), (channel == 0) && (plane == 0))
			}
		}
	}
	g.addFile("image.zarr/.zattrs", 2500, false)
	g.addFile("image.zarr/0/.zarray", 400, false)
}

func addMediumFiles(g *generator) {
	const fileCount, barcodeCount = 300, 24
	for index := range g.scaleCount(fileCount) {
		barcode := index % barcodeCount
		g.addFile(fmt.Sprintf("pod5/barcode%02d/reads-%d.pod5", barcode, index), g.drawSize(3e6, 0.6), barcode == 0)
	}
}

func addLargeFiles(g *generator) {
	const sampleCount = 4
	for sample := range sampleCount {
		g.addFile(fmt.Sprintf("sample-%d.bam", sample), g.drawSize(270e6*g.scale, 0.1), sample == 0)
		g.addFile(fmt.Sprintf("sample-%d.bam.bai", sample), g.drawSize(1e6*g.scale, 0.1), sample == 0)
	}
}

// addSmallRun adds the results of a small panel: two read files and a report for each sample.
func addSmallRun(g *generator) {
	const sampleCount = 20
	for sample := range sampleCount {
		g.addFile(fmt.Sprintf("fastq/S%d_R1.fastq.gz", sample), g.drawSize(180_000, 0.8), false)
		g.addFile(fmt.Sprintf("fastq/S%d_R2.fastq.gz", sample), g.drawSize(180_000, 0.8), false)
		g.addFile(fmt.Sprintf("reports/S%d.json", sample), g.drawSize(5000, 0.5), true)
	}
}

// newUniformShape puts 1,000 files into each directory, and selects every 100th.
func newUniformShape(fileCount int, sizeBytes int64) func(*generator) {
	return func(g *generator) {
		for index := range g.scaleCount(fileCount) {
			g.addFile(fmt.Sprintf("%04d/%03d.bin", index/1000, index%1000), sizeBytes, index%100 == 0)
		}
	}
}
