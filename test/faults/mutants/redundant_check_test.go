package mutants

import "testing"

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
	requireFailingTests(t, map[string]testedRule{
		"own-store":    {ownStoreCheckRemoval, "./test/metadata", "TestDamagedServerDoesNotVote/emptied"},
		"sender-store": {senderStoreCheckRemoval, multiraftPackage, "TestBatchFromUnlistedStoreIsRefused"},
	})
}
