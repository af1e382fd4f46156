package mutants

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

// Either check keeps an emptied server from voting, so the fault harness finds a violation only without both.
var (
	ownStoreCheckRemoval = substitution{
		"internal/metadata/membership/member.go",
		"if node.StoreId == m.host.StoreID() {", "if node.Name == m.options.Node.Name {",
	}
	senderStoreCheckRemoval = substitution{
		"internal/metadata/multiraft/peers.go",
		"if h.options.IsStoreListed(header.nodeID, header.storeID) {", "if header.nodeID != 0 {",
	}
)

func TestEachRedundantCheckHasAFailingTest(t *testing.T) {
	if !*runsMutants {
		t.Skip("run `make mutants`")
	}
	for name, testCase := range map[string]struct {
		removal               substitution
		packagePath, testName string
	}{
		"own-store": {ownStoreCheckRemoval, "./test/metadata", "TestDamagedServerDoesNotVote/emptied"},
		"sender-store": {
			senderStoreCheckRemoval, "./internal/metadata/multiraft", "TestBatchFromUnlistedStoreIsRefused",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tested := mutant{name: name, substitutions: []substitution{testCase.removal}}
			executable := tested.buildExecutable(t, testCase.packagePath, "test", "-c", "-vet=off")
			output := testcluster.RunCommand(t, exec.Command(executable, "-test.run="+testCase.testName))
			require.Contains(t, output.Stdout, "--- FAIL: "+testCase.testName)
		})
	}
}
