// Package runner turns benchmarks of a cluster of real processes into a command. Each runs once, whatever b.N.
package runner

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

// Benchmark is one selectable case. Its name may have the form GROUP/CASE.
type Benchmark = testing.InternalBenchmark

// RunBenchmarks parses the command line, runs the benchmarks whose names match its argument, and exits.
// The exit code is 1 if a benchmark fails or none matches.
func RunBenchmarks(benchmarks ...Benchmark) {
	var names []string
	for _, benchmark := range benchmarks {
		names = append(names, benchmark.Name)
	}
	executables := pflag.StringSlice("cpstore", []string{"bin/cpstore"}, "the binaries to measure, alternately")
	count := pflag.Int("count", 1, "runs of each benchmark with each binary")
	command := &cobra.Command{
		Use:           filepath.Base(os.Args[0]) + " [REGEXP]",
		Long:          "Run the matching benchmarks, with their data in TMPDIR:\n  " + strings.Join(names, "\n  "),
		Args:          cobra.MaximumNArgs(1),
		SilenceUsage:  true,
		SilenceErrors: true,
		RunE: func(_ *cobra.Command, arguments []string) error {
			runs, err := planRuns(benchmarks, strings.Join(arguments, ""), *executables, *count)
			if err != nil {
				return err
			}
			testing.Init()
			err = flag.CommandLine.Parse([]string{"-test.bench=.", "-test.benchtime=1x"})
			if err == nil {
				testing.Main(regexp.MatchString, nil, runs, nil)
			}
			return err
		},
	}
	cobra.CheckErr(command.Execute())
}

// planRuns returns count rounds over executables for each benchmark that matches pattern.
func planRuns(benchmarks []Benchmark, pattern string, executables []string, count int) ([]Benchmark, error) {
	selector, err := regexp.Compile(pattern)
	if err != nil {
		return nil, err
	}
	for _, executable := range executables {
		_, err = exec.LookPath(executable)
		if err != nil {
			return nil, fmt.Errorf("--cpstore: %w", err)
		}
	}
	var runs []Benchmark
	for _, benchmark := range benchmarks {
		if !selector.MatchString(benchmark.Name) {
			continue
		}
		for _, executable := range slices.Repeat(executables, max(count, 0)) {
			name := fmt.Sprintf("Benchmark%s/binary=%s", benchmark.Name, filepath.Base(executable))
			runs = append(runs, Benchmark{Name: name, F: func(b *testing.B) {
				testcluster.Executable = executable
				b.ReportMetric(0, "ns/op") // 0 omits the metric.
				benchmark.F(b)
			}})
		}
	}
	if len(runs) == 0 {
		return nil, fmt.Errorf("pattern %q and --count %d select no benchmark; --help lists the names", pattern, count)
	}
	return runs, nil
}
