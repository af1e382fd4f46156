// Package mutants shows that the fault harness can fail: it builds the
// store with one safety mechanism removed, and requires a violation.
package mutants

import (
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
	"github.com/curlew-genomics/cpstore/test/history"
	"github.com/curlew-genomics/cpstore/test/testcluster"
)

const (
	moduleRoot   = "../../.."
	maxSeedCount = 6
)

var runsMutants = flag.Bool("mutants", false, "build and run the mutants, which takes minutes")

// substitution replaces the only occurrence of a text in a source file.
type substitution struct{ path, original, replacement string }

type mutant struct {
	name string
	// faultKinds limits the faults to those against which the mechanism protects.
	faultKinds        string
	simulatedDuration string
	expectedPromises  []history.Promise
	substitutions     []substitution
}

var mutants = []mutant{
	{"abort-fence", "duplicate", "11m", []history.Promise{history.Durability}, []substitution{
		{"internal/shard/attempt.go", "if !t.isAttemptPending(attemptID) {", "if false {"},
	}},
	{"read-lease", "duplicate", "11m", []history.Promise{history.Retention}, []substitution{
		{"internal/shard/garbage.go", "computeGarbageDelayMs() uint64 {", "computeGarbageDelayMs() uint64 { if true { return 0 }"},
	}},
	{"outcome-record", "lost-replies", "1m", []history.Promise{history.ExactlyOnce}, []substitution{
		{"internal/shard/outcome.go", "t.setRow(write.key, recorded)", ""},
	}},
	{"read-confirmation", "isolate-leader", "4m", []history.Promise{history.Linearizability}, []substitution{
		{"internal/multiraft/confirmation.go", "isConfirmed() bool {", "isConfirmed() bool { if true { return true }"},
	}},
	{"fragment-fsync", "total-power-loss", "0s", []history.Promise{history.Durability}, []substitution{
		{"internal/segment/committer.go", "\t\terr = c.file.SyncData()\n", ""},
	}},
	// The checksum of the whole object goes too, so that only the harness's own comparison can notice.
	{"checksum-verification", "flipped-bits", "4m", []history.Promise{history.Integrity}, []substitution{
		{"internal/stripeio/verify.go", "table, data []byte) error {", "table, data []byte) error { if true { return nil }"},
		{"client/verify.go", "verifyNext(data []byte) error {", "verifyNext(data []byte) error { if true { return nil }"},
	}},
	{"empty-disk-rule", "empty-disk-failover", "0s", []history.Promise{history.Linearizability, history.ExactlyOnce, history.OneWinner}, []substitution{
		{"internal/membership/member.go", "if node.StoreId == m.host.StoreID() {", "if node.Name == m.options.Node.Name {"},
	}},
}

// writeOverlay returns a file for go build -overlay. The source tree is not changed.
func (m mutant) writeOverlay(t *testing.T) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for index, change := range m.substitutions {
		path, err := filepath.Abs(filepath.Join(moduleRoot, change.path))
		require.NoError(t, err)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), change.original), "mutant %s: occurrences of %q in %s", m.name, change.original, change.path)
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), change.original, change.replacement, 1)), 0o600))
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
	build := exec.Command("go", append(verb, "-overlay", m.writeOverlay(t), "-o", path, packagePath)...)
	build.Dir, build.Env = moduleRoot, append(os.Environ(), "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// requireViolation tries seeds until one run reports an expected violation. A crash of the harness does not count.
func (m mutant) requireViolation(t *testing.T, runSeed func(seed, directory string) (report []byte)) {
	for seed := range maxSeedCount {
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
	t.Errorf("%d seeds show no violation of %q", maxSeedCount, m.expectedPromises)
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
				output := testcluster.RunCommand(t, exec.Command(executable, "-test.run=TestSimulatedCluster", "-test.cpu=1", "-test.timeout=5m",
					"-first-seed", seed, "-seed-count=1", "-duration", tested.simulatedDuration, "-faults", tested.faultKinds, "-output-dir", directory))
				report, err := os.ReadFile(filepath.Join(directory, "simulated-"+seed, "report.json"))
				require.NoError(t, err, "%.3000s", output.Stderr)
				return report
			})
		})
		t.Run(tested.name+"/processes", func(t *testing.T) {
			t.Parallel()
			executable, basePort := tested.buildExecutable(t, "./test/faults/cmd/cpfault", "build"), testcluster.ReservePorts(t)
			tested.requireViolation(t, func(seed, directory string) []byte {
				return []byte(testcluster.RunCommand(t, exec.Command(executable, "local", "--seed", seed, "--duration=40s", "--workers=16", "--think-time=10ms",
					"--faults", tested.faultKinds, "--dir", directory, "--base-port", fmt.Sprint(basePort))).Stdout)
			})
		})
	}
}
