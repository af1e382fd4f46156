package mutants

import "testing"

func TestEachRuleOfTunnelsHasAFailingTest(t *testing.T) {
	makeRule := func(fileName, original, replacement, testName string) testedRule {
		return testedRule{substitution{"internal/rpc/" + fileName, original, replacement}, "./internal/rpc", testName}
	}
	requireFailingTests(t, map[string]testedRule{
		"origin-from-nodes": makeRule("tunnel.go", "&& !c.isNode():", "&& false:",
			"TestServerRefusesChainsAndOriginsFromClients"),
		"one-forwarder": makeRule("tunnel.go", `case (c.tunnel.origin != "") || `, "case ",
			"TestServerRefusesChainsAndOriginsFromClients"),
		"listed-target": makeRule("tunnel.go", " || !policy.isTarget(request.target, c.isNode())", "",
			"TestForwarderRefusesOtherTargets"),
		"origin-as-caller": makeRule("server_connection.go", "cmp.Or(c.tunnel.origin, ", "cmp.Or(",
			"TestTunnelKeepsTheCallersKeyAndAddress"),
	})
}
