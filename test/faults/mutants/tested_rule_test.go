package mutants

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

// testedRule is a safety rule whose absence only a directed test reveals.
type testedRule struct {
	removal               substitution
	packagePath, testName string
}

// requireFailingTests checks that each removal matches the source. With -mutants, it also requires its test to fail.
func requireFailingTests(t *testing.T, rules map[string]testedRule) {
	for name, rule := range rules {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tested := mutant{name: name, substitutions: []substitution{rule.removal}}
			if !*runsMutants {
				tested.writeOverlay(t)
				return
			}
			executable := tested.buildExecutable(t, rule.packagePath, "test", "-c", "-vet=off")
			output := testcluster.RunCommand(t, exec.Command(executable, "-test.run="+rule.testName))
			require.Contains(t, output.Stdout, "--- FAIL: "+rule.testName)
		})
	}
}
