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
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/test/faults"
)

const (
	moduleRoot       = "../../.."
	defaultSeedCount = 6
	maxSeedCount     = 30
)

var runsMutants = flag.Bool("mutants", false, "build and run the mutants, which takes minutes")

// applySubstitutions returns the changed sources by absolute path. The source tree is not changed.
func (m mutant) applySubstitutions(t *testing.T) map[string]string {
	sources := map[string]string{}
	for _, change := range m.substitutions {
		path, err := filepath.Abs(filepath.Join(moduleRoot, change.path))
		require.NoError(t, err)
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		source := cmp.Or(sources[path], string(original))
		assert.Equal(t, 1, strings.Count(source, change.original),
			"mutant %s: occurrences of %q in %s", m.name, change.original, change.path)
		sources[path] = strings.Replace(source, change.original, change.replacement, 1)
	}
	return sources
}

// checkSubstitutions fails t unless each substitution matches the source once, and the result compiles.
func (m mutant) checkSubstitutions(t *testing.T) {
	sources := m.applySubstitutions(t)
	if testing.Short() {
		return
	}
	checker, err := getTypeChecker()
	require.NoError(t, err)
	for path := range sources {
		checker.checkFile(t, path, sources)
	}
}

// writeOverlay returns a file for go build -overlay.
func (m mutant) writeOverlay(t *testing.T) string {
	directory := t.TempDir()
	replacements := map[string]string{}
	for path, source := range m.applySubstitutions(t) {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		require.NoError(t, os.WriteFile(replacements[path], []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	path := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(path, overlay, 0o600))
	return path
}

func TestSubstitutionsMatchTheSource(t *testing.T) {
	for _, tested := range mutants {
		t.Run(tested.name, tested.checkSubstitutions)
	}
}

// buildExecutable runs `go VERB...` on a package with the mutation.
func (m mutant) buildExecutable(t *testing.T, packagePath string, verb ...string) string {
	path := filepath.Join(t.TempDir(), "mutant")
	// Each mutant recompiles most of the module, so the builds omit debug information and collect garbage less often.
	flags := []string{
		"-tags=assertions", "-gcflags=./...=-dwarf=false", "-ldflags=-s", "-overlay", m.writeOverlay(t),
		"-o", path, packagePath,
	}
	build := exec.Command("go", slices.Concat(verb, flags)...)
	build.Dir = moduleRoot
	build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOGC=400")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// runTests builds a package's tests with the mutation, and runs them in the package's directory, as `go test` does.
func (m mutant) runTests(t *testing.T, packagePath string, flags ...string) testcluster.Output {
	executable := m.buildExecutable(t, packagePath, "test", "-c", "-vet=off")
	command := exec.Command(executable, append(flags, "-test.timeout=20m")...)
	command.Dir = filepath.Join(moduleRoot, packagePath)
	return testcluster.RunCommand(t, command)
}

// seedRunner runs the harness once, and returns its report in JSON.
type seedRunner func(t *testing.T, seed string) (report []byte)

// detectViolation reports whether the run of seed has an expected violation.
// A crash of the harness does not count, nor does a failed assertion, which is a violation of history.Contract.
func (m mutant) detectViolation(t *testing.T, seed int, runSeed seedRunner) bool {
	var report faults.Report
	require.NoError(t, json.Unmarshal(runSeed(t, fmt.Sprint(seed)), &report), "seed %d wrote no report", seed)
	summary := fmt.Sprintf("after %d calls and %d faults", report.CallCount, report.FaultCount)
	for _, violation := range report.Violations {
		if slices.Contains(m.expectedPromises, violation.Promise) {
			t.Logf("detected %s: %.300s", summary, violation)
			return true
		}
	}
	t.Logf("missed %s; other violations: %.300s", summary, report.Violations[:min(len(report.Violations), 2)])
	return false
}

// requireViolation tries seeds, concurrentSeedCount at a time, until one run has an expected violation.
func (m mutant) requireViolation(t *testing.T, concurrentSeedCount int, runSeed seedRunner) {
	seedCount := defaultSeedCount
	if m.needsManySeeds {
		seedCount = maxSeedCount
	}
	var isDetected atomic.Bool
	for firstSeed := 0; firstSeed < seedCount; firstSeed += concurrentSeedCount {
		var runs sync.WaitGroup
		for seed := firstSeed; seed < firstSeed+concurrentSeedCount; seed++ {
			runs.Go(func() {
				t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
					hasViolation := m.detectViolation(t, seed, runSeed)
					isDetected.CompareAndSwap(false, hasViolation)
				})
			})
		}
		runs.Wait()
		if isDetected.Load() || t.Failed() {
			return
		}
	}
	t.Errorf("%d seeds show no violation of %q", seedCount, m.expectedPromises)
}

func (m mutant) joinExpectedPromises() string {
	var names []string
	for _, promise := range m.expectedPromises {
		names = append(names, string(promise))
	}
	return strings.Join(names, ",")
}

func (m mutant) testInSimulation(t *testing.T) {
	t.Parallel()
	executable := m.buildExecutable(t, "./test/faults", "test", "-c", "-vet=off")
	m.requireViolation(t, 1, func(t *testing.T, seed string) []byte {
		directory := t.TempDir()
		flags := []string{
			"-test.run=TestSimulatedCluster", "-test.cpu=1", "-test.timeout=10m",
			"-first-seed", seed, "-seed-count=1", "-faults", m.faultKinds, "-output-dir", directory,
			"-stop-after", m.joinExpectedPromises(),
		}
		output := testcluster.RunCommand(t, exec.Command(executable, append(flags, m.simulatedFlags...)...))
		report, err := os.ReadFile(filepath.Join(directory, "simulated-"+seed, "report.json"))
		require.NoError(t, err, "%.3000s", output.Stderr)
		return report
	})
}

func (m mutant) testOnProcesses(t *testing.T) {
	t.Parallel()
	executable := m.buildExecutable(t, "./test/faults/cmd/cpfault", "build")
	concurrentSeedCount := 1
	if m.needsManySeeds {
		concurrentSeedCount = 3 // Each takes about 5 min, and mostly waits for timers.
	}
	m.requireViolation(t, concurrentSeedCount, func(t *testing.T, seed string) []byte {
		flags := []string{
			"local", "--seed", seed, "--duration=40s", "--workers=16", "--think-time=10ms",
			"--faults", m.faultKinds, "--dir", t.TempDir(), "--base-port", fmt.Sprint(testcluster.ReservePorts(t)),
			"--stop-after", m.joinExpectedPromises(),
		}
		output := testcluster.RunCommand(t, exec.Command(executable, append(flags, m.processFlags...)...))
		require.NotEmpty(t, output.Stdout, "%.3000s", output.Stderr)
		return []byte(output.Stdout)
	})
}

func TestMutantsAreDetected(t *testing.T) {
	if !*runsMutants {
		t.Skip("run `make mutants`")
	}
	t.Parallel()
	for _, tested := range mutants {
		if !tested.needsProcesses {
			t.Run(tested.name+"/simulated", tested.testInSimulation)
		}
		if !tested.needsSimulation {
			t.Run(tested.name+"/processes", tested.testOnProcesses)
		}
	}
}
