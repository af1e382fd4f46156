//go:build known

// Package known has a test that is expected to fail for each reproducible bug in docs/known-issues.md.
//
// Each is a scenario on real processes, testdata/AREA/NAME.py, and is listed in testdata/scenarios.txt. It asserts the
// right behaviour, and exits with 0 if that holds, with 1 if the bug shows, and otherwise if the scenario broke.
// A bug that needs exact timing has a simulated scenario instead, in known_issues_test.go beside its package's fixture.
package known

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

const (
	repositoryDirectory = "../.."
	// maxAttemptCount bounds the runs of a scenario that breaks, or that does not show a bug without a race.
	maxAttemptCount = 3
	scenarioTimeout = "10m"
	// basePort is free in each scenario's own network namespace.
	basePort = "13000"
)

var runsManualScenarios = flag.Bool("manual", false, "also run the scenarios that scenarios.txt marks as manual")

// failedCheckLine tells a failed check from an exception outside the scenario, for which Python also exits with 1.
var failedCheckLine = regexp.MustCompile(`(?m)^FAIL .*$`)

var toolPaths = map[string]string{
	"AWS":            "clients/bin/aws",
	"RCLONE":         "clients/bin/rclone",
	"MC":             "clients/bin/mc",
	"S5CMD":          "clients/bin/s5cmd",
	"BOTO3_PYTHON":   "boto3/bin/python",
	"S3FS_PYTHON":    "s3fs/bin/python",
	"PYARROW_PYTHON": "pyarrow/bin/python",
}

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

func TestKnownIssues(t *testing.T) {
	environment := buildEnvironment(t)
	list, err := os.ReadFile("testdata/scenarios.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(list)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		name, marker, _ := strings.Cut(strings.TrimSpace(line), " ")
		t.Run(name, func(t *testing.T) {
			require.Contains(t, []string{"", "intermittent", "manual"}, marker, "the marker in scenarios.txt")
			if (marker == "manual") && !*runsManualScenarios {
				t.Skip("this scenario runs only with -manual")
			}
			t.Parallel()
			requireExpectedFailure(t, name, marker != "", environment)
		})
	}
}

func requireExpectedFailure(t *testing.T, name string, isIntermittent bool, environment []string) {
	for range maxAttemptCount {
		command := exec.Command("unshare", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh",
			"timeout", "--kill-after", "1m", scenarioTimeout,
			"python3", filepath.Join("testdata", name+".py"), testcluster.Executable, basePort)
		command.Env = environment
		output := runScenario(t, command)
		failedCheck := failedCheckLine.FindString(output)
		exitCode := command.ProcessState.ExitCode()
		if (exitCode == 1) && (failedCheck != "") {
			t.Logf("expected failure: %.300s", failedCheck)
			return
		}
		if (exitCode == 0) && isIntermittent {
			t.Skip("the scenario ran, and its race or precondition did not occur")
		}
		t.Logf("exit code %d:\n%s", exitCode, output)
	}
	t.Fatalf("the bug did not show in %d runs. After exit code 0 it may be fixed: replace the scenario with a regular "+
		"test. After any other, the scenario broke", maxAttemptCount)
}

// runScenario returns the output. It collects that in a file, because a leftover process would keep a pipe open.
func runScenario(t *testing.T, command *exec.Cmd) string {
	outputFile, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer outputFile.Close()
	command.Stdout = outputFile
	command.Stderr = outputFile
	require.NoError(t, command.Start())
	_ = command.Wait() // The caller reads the exit code.
	output, err := os.ReadFile(outputFile.Name())
	require.NoError(t, err)
	return string(output)
}

func buildEnvironment(t *testing.T) []string {
	root, err := filepath.Abs(repositoryDirectory)
	require.NoError(t, err)
	environment := append(os.Environ(),
		"AWS_EC2_METADATA_DISABLED=true",
		"CPSTORE_SOURCE="+root,
		"PYTHONDONTWRITEBYTECODE=1",
		"PYTHONPATH="+filepath.Join(root, "test/known/testdata/processes"),
	)
	for name, path := range toolPaths {
		environment = append(environment, name+"="+filepath.Join(root, ".tools", path))
	}
	return environment
}
