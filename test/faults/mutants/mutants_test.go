// Package mutants shows that the fault harness can fail: it builds the
// store with one safety mechanism removed, and requires a violation.
package mutants

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/test/faults"
	"github.com/curlew-genomics/cpstore/test/testcluster"
)

const (
	moduleRoot       = "../../.."
	defaultSeedCount = 6
)

var runsMutants = flag.Bool("mutants", false, "build and run the mutants, which takes minutes")

// writeOverlay returns a file for go build -overlay. The source tree is not changed.
func (m mutant) writeOverlay(t *testing.T) string {
	directory := t.TempDir()
	replacements := map[string]string{}
	for index, change := range m.substitutions {
		path, err := filepath.Abs(filepath.Join(moduleRoot, change.path))
		require.NoError(t, err)
		source, err := os.ReadFile(cmp.Or(replacements[path], path))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), change.original),
			"mutant %s: occurrences of %q in %s", m.name, change.original, change.path)
		mutated := strings.Replace(string(source), change.original, change.replacement, 1)
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		require.NoError(t, os.WriteFile(replacements[path], []byte(mutated), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	path := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(path, overlay, 0o600))
	return path
}

func TestSubstitutionsMatchTheSource(t *testing.T) {
	for _, tested := range mutants {
		tested.writeOverlay(t)
	}
}

// buildExecutable runs `go VERB...` on a package with the mutation.
func (m mutant) buildExecutable(t *testing.T, packagePath string, verb ...string) string {
	path := filepath.Join(t.TempDir(), "mutant")
	flags := []string{"-tags", "assertions", "-overlay", m.writeOverlay(t), "-o", path, packagePath}
	build := exec.Command("go", slices.Concat(verb, flags)...)
	build.Dir, build.Env = moduleRoot, append(os.Environ(), "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// requireViolation tries seeds until one run reports an expected violation.
// A crash of the harness does not count, nor does a failed assertion, which is a violation of history.Contract.
func (m mutant) requireViolation(t *testing.T, runSeed func(seed, directory string) (report []byte)) {
	seedCount := cmp.Or(m.maxSeedCount, defaultSeedCount)
	for seed := range seedCount {
		var report faults.Report
		require.NoError(t, json.Unmarshal(runSeed(fmt.Sprint(seed), t.TempDir()), &report), "seed %d wrote no report", seed)
		for _, violation := range report.Violations {
			if slices.Contains(m.expectedPromises, violation.Promise) {
				t.Logf("seed %d, after %d calls and %d faults: %.300s", seed, report.CallCount, report.FaultCount, violation)
				return
			}
		}
		t.Logf("seed %d has only these violations: %.300s", seed, report.Violations[:min(len(report.Violations), 2)])
	}
	t.Errorf("%d seeds show no violation of %q", seedCount, m.expectedPromises)
}

func TestMutantsAreDetected(t *testing.T) {
	if !*runsMutants {
		t.Skip("run `make mutants`")
	}
	for _, tested := range mutants {
		t.Run(tested.name+"/simulated", func(t *testing.T) {
			t.Parallel()
			executable := tested.buildExecutable(t, "./test/faults", "test", "-c", "-vet=off")
			tested.requireViolation(t, func(seed, directory string) []byte {
				flags := []string{
					"-test.run=TestSimulatedCluster", "-test.cpu=1", "-test.timeout=10m",
					"-first-seed", seed, "-seed-count=1", "-faults", tested.faultKinds, "-output-dir", directory,
				}
				flags = append(flags, tested.simulatedFlags...)
				output := testcluster.RunCommand(t, exec.Command(executable, flags...))
				report, err := os.ReadFile(filepath.Join(directory, "simulated-"+seed, "report.json"))
				require.NoError(t, err, "%.3000s", output.Stderr)
				return report
			})
		})
		t.Run(tested.name+"/processes", func(t *testing.T) {
			t.Parallel()
			executable, basePort := tested.buildExecutable(t, "./test/faults/cmd/cpfault", "build"), testcluster.ReservePorts(t)
			tested.requireViolation(t, func(seed, directory string) []byte {
				flags := []string{
					"local", "--seed", seed, "--duration=40s", "--workers=16", "--think-time=10ms",
					"--faults", tested.faultKinds, "--dir", directory, "--base-port", fmt.Sprint(basePort),
				}
				output := testcluster.RunCommand(t, exec.Command(executable, append(flags, tested.processFlags...)...))
				return []byte(output.Stdout)
			})
		})
	}
}
