//go:build clients

package mount

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

const (
	referenceLength = 400_000
	readLength      = 100
	// Read i of each sample starts at the zero-based position i × readSpacing.
	readSpacing = 50
	readCount   = (referenceLength - readLength) / readSpacing
)

// snakefile discovers the samples in the mount, and reaches the reference through a link of the run.
const snakefile = `
RUN = config["run"]
SAMPLES = glob_wildcards(RUN + "/fastq/{sample}.fastq").sample

rule all:
    input: expand("results/{sample}.bam.bai", sample=SAMPLES)

rule align:
    input: reference=RUN + "/reference/genome.fasta", reads=RUN + "/fastq/{sample}.fastq"
    output: "results/{sample}.bam"
    shell: "bwa mem {input.reference} {input.reads} | samtools sort -o {output}"

rule index:
    input: "results/{sample}.bam"
    output: "results/{sample}.bam.bai"
    shell: "samtools index {input}"
`

// runProgram requires exit code 0, and returns the standard output.
func (f *fixture) runProgram(directory string, arguments ...string) string {
	command := exec.CommandContext(f.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	command.Env = []string{
		"PATH=/usr/bin:/bin", "HOME=" + directory, "PYTHONDONTWRITEBYTECODE=1",
		"PYTHONPATH=" + f.getSnakemakePath("usr/lib/python3/dist-packages"),
	}
	output := testcluster.RunCommand(f, command)
	require.Zero(f, output.ExitCode, "%q: %.2000s%s", arguments, output.Stdout, output.Stderr)
	return output.Stdout
}

func (f *fixture) getSnakemakePath(relativePath string) string {
	path, err := filepath.Abs(filepath.Join("../../.tools/snakemake", relativePath))
	require.NoError(f, err)
	return path
}

func TestPipelineRunsOnTheMount(t *testing.T) {
	f := newFixture(t, startCluster(t, nil), "runs")
	process := f.startMount("", t.TempDir(), "--cache-dir", t.TempDir())
	random := rand.New(rand.NewPCG(1, 2))
	genome := make([]byte, referenceLength)
	for index := range genome {
		genome[index] = "ACGT"[random.IntN(4)]
	}
	referenceDirectory := t.TempDir()
	writeFile(t, filepath.Join(referenceDirectory, "genome.fasta"), fmt.Appendf(nil, ">chr1\n%s\n", genome))
	f.runProgram(referenceDirectory, "bwa", "index", "genome.fasta")
	f.runProgram(referenceDirectory, "samtools", "faidx", "genome.fasta")
	f.publishRun(referenceDirectory, "references/1")

	runDirectory := t.TempDir()
	samples := []string{"a", "b"}
	for _, sample := range samples {
		var reads []byte
		for index := range readCount {
			reads = fmt.Appendf(reads, "@%s%d\n%s\n+\n%s\n",
				sample, index, genome[index*readSpacing:][:readLength], strings.Repeat("I", readLength))
		}
		writeFile(t, filepath.Join(runDirectory, "fastq", sample+".fastq"), reads)
	}
	require.NoError(t, os.Symlink("../references/1", filepath.Join(runDirectory, "reference")))
	f.publishRun(runDirectory, "42")

	workDirectory := t.TempDir()
	writeFile(t, filepath.Join(workDirectory, "Snakefile"), []byte(snakefile))
	snakemake := []string{
		f.getSnakemakePath("usr/bin/snakemake"), "--cores=2", "--config", "run=" + process.joinPath("42"),
	}
	f.runProgram(workDirectory, snakemake...)
	// The inputs' times are stable, so nothing is outdated.
	require.Contains(t, f.runProgram(workDirectory, append(snakemake, "--dry-run")...), "Nothing to be done")

	f.publishRun(filepath.Join(workDirectory, "results"), "42/results")
	for _, sample := range samples {
		path := process.joinPath("42/results/" + sample + ".bam")
		require.Equal(t, fmt.Sprintln(readCount), f.runProgram(workDirectory, "samtools", "view", "-c", "-F4", path))
		region := f.runProgram(workDirectory, "samtools", "view", path, "chr1:200001-200001")
		pattern := fmt.Sprintf("^%[1]s3999\t0\tchr1\t199951\t.*\n%[1]s4000\t0\tchr1\t200001\t.*\n$", sample)
		require.Regexp(t, pattern, region)
	}
	genomePath := process.joinPath("42/reference/genome.fasta")
	require.Equal(t, fmt.Sprintf(">chr1:1001-1020\n%s\n", genome[1000:1020]),
		f.runProgram(workDirectory, "samtools", "faidx", genomePath, "chr1:1001-1020"))
}
