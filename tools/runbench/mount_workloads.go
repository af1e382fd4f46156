package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/tools/internal/payloadfile"
	"github.com/curlew-genomics/cpstore/tools/internal/runshape"
)

const (
	regionCount  = 100
	regionLength = 10_000
	// The alignments have a coverage of 30, and take about 1 GB at scale 1.
	alignmentCount   = 6_000_000
	alignmentLength  = 150
	alignmentSpacing = 5
	sequentialBytes  = 4e9
)

// mountWorkload is a run, and a job that reads it.
type mountWorkload struct {
	name      string
	createRun func(m *measurement, source string) mountJob
}

// mountJob holds functions of the directory of a run.
type mountJob struct {
	// Only readRun is timed.
	readRun, verifyResult func(directory string)
	// getKey, unless empty, is the file whose `get` is measured too.
	getKey string
}

var mountWorkloads = []mountWorkload{
	{"Regions", func(m *measurement, source string) mountJob { return m.createRegionJob(source, 1) }},
	{"RegionsInOneProcess", func(m *measurement, source string) mountJob {
		return m.createRegionJob(source, regionCount)
	}},
	{"TarTiles", func(m *measurement, source string) mountJob { return m.createTarJob(source, "Tiles") }},
	{"TarChunks", func(m *measurement, source string) mountJob { return m.createTarJob(source, "Chunks") }},
	{"TarMedium", func(m *measurement, source string) mountJob { return m.createTarJob(source, "Medium") }},
	{"Sequential", (*measurement).createSequentialJob},
}

// runProgram returns the standard output. stdin may be nil.
func (m *measurement) runProgram(stdin io.Reader, arguments ...string) []byte {
	command := m.newProgramCommand(m.clientCores, arguments...)
	command.Stdin = stdin
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(m.t, err, "%s: %.1000s", command, stderr.Bytes())
	return output
}

// createRegionJob counts the alignments of random regions, with regionsPerProcess in each samtools command.
func (m *measurement) createRegionJob(source string, regionsPerProcess int) mountJob {
	const name = "sample.bam"
	count := max(int(alignmentCount*m.scale), regionLength)
	require.NoError(m.t, os.Mkdir(source, 0o700))
	input, output := io.Pipe()
	defer input.Close()
	go func() { output.CloseWithError(writeAlignments(output, count)) }()
	m.runProgram(input, "samtools", "view", "--threads", "8", "--fast", "-o", filepath.Join(source, name), "-")
	m.runProgram(nil, "samtools", "index", "-@", "8", filepath.Join(source, name))

	random := rand.New(rand.NewPCG(m.seed, 2))
	var regions []string
	for range regionCount {
		start := 1 + random.IntN(count*alignmentSpacing-regionLength)
		regions = append(regions, fmt.Sprintf("chr1:%d-%d", start, start+regionLength-1))
	}
	var counts []byte
	readRun := func(directory string) {
		counts = nil
		for selected := range slices.Chunk(regions, regionsPerProcess) {
			arguments := append([]string{"samtools", "view", "-c", filepath.Join(directory, name)}, selected...)
			counts = append(counts, m.runProgram(nil, arguments...)...)
		}
	}
	readRun(source)
	expectedCounts := bytes.Clone(counts)
	// samtools verifies the CRC of each block that it reads.
	return mountJob{readRun: readRun, verifyResult: func(string) { require.Equal(m.t, expectedCounts, counts) }}
}

// writeAlignments writes sorted SAM records with random bases and qualities.
func writeAlignments(output io.Writer, count int) error {
	writer := bufio.NewWriter(output)
	fmt.Fprintf(writer, "@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:%d\n", count*alignmentSpacing+alignmentLength)
	var bases, qualities [alignmentLength]byte
	for index := range count {
		for offset := range alignmentLength {
			value := rand.Uint32()
			bases[offset] = "ACGT"[value%4]
			qualities[offset] = byte('#' + value/4%40)
		}
		fmt.Fprintf(writer, "read%d\t0\tchr1\t%d\t60\t%dM\t*\t0\t0\t%s\t%s\n",
			index, 1+index*alignmentSpacing, alignmentLength, bases[:], qualities[:])
	}
	return writer.Flush()
}

// createTarJob writes a run into an archive, without a sync.
func (m *measurement) createTarJob(source, shapeName string) mountJob {
	shape, err := runshape.FindShape(shapeName)
	require.NoError(m.t, err)
	files := shape.GenerateRuns(m.seed, m.scale)[0]
	require.NoError(m.t, runshape.CreateFiles(source, files))
	archive := filepath.Join(m.localDirectory, "run.tar")
	destination := filepath.Join(m.localDirectory, "extracted")
	return mountJob{
		readRun: func(directory string) {
			// The S3 mounts list the manifest.
			m.runProgram(nil, "tar", "-cf", archive, "--exclude=./manifest.json", "-C", directory, ".")
		},
		verifyResult: func(string) {
			require.NoError(m.t, os.Mkdir(destination, 0o700))
			m.runProgram(nil, "tar", "-xmf", archive, "-C", destination)
			require.NoError(m.t, runshape.VerifyDirectory(destination, files))
			require.NoError(m.t, os.RemoveAll(destination))
			require.NoError(m.t, os.Remove(archive))
		},
	}
}

// createSequentialJob discards one large file. The check reads it again.
func (m *measurement) createSequentialJob(source string) mountJob {
	const name = "sample.fastq.gz"
	files := []runshape.File{{Path: name, Value: payload.NewValue(name, int64(sequentialBytes*m.scale))}}
	require.NoError(m.t, runshape.CreateFiles(source, files))
	return mountJob{
		readRun: func(directory string) {
			m.runProgram(nil, "dd", "if="+filepath.Join(directory, name), "of="+os.DevNull, "bs=1M", "status=none")
		},
		verifyResult: func(directory string) {
			for offset := int64(0); offset < files[0].Value.Size; offset += payloadfile.SectionBytes {
				require.NoError(m.t, payloadfile.VerifySection(filepath.Join(directory, name), files[0].Value, offset))
			}
		},
		getKey: name,
	}
}
