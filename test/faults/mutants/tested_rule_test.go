package mutants

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// testedRule is a safety rule whose absence only a directed test reveals.
type testedRule struct {
	removal               substitution
	packagePath, testName string
}

// requireFailingTests checks that each removal matches the source. With -mutants, it also requires its test to fail.
func requireFailingTests(t *testing.T, rules map[string]testedRule) {
	t.Parallel()
	for name, rule := range rules {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tested := mutant{name: name, substitutions: []substitution{rule.removal}}
			if !*runsMutants {
				tested.checkSubstitutions(t)
				return
			}
			output := tested.runTests(t, rule.packagePath, "-test.run="+rule.testName)
			require.Contains(t, output.Stdout, "--- FAIL: "+rule.testName, "%.3000s", output.Stderr)
		})
	}
}
