package mutants

import "testing"

func TestEachRuleOfTriggersHasAFailingTest(t *testing.T) {
	const triggerDirectory = "internal/cli/trigger/"
	requireFailingTests(t, map[string]testedRule{
		"only-2xx-acknowledges": {
			substitution{triggerDirectory + "webhook.go", "response.StatusCode/100 == 2", "response.StatusCode < 400"},
			"./internal/cli/trigger", "TestWebhookFailsForEveryOtherStatus",
		},
		"stopped-command-fails": {
			substitution{triggerDirectory + "command.go", "return ctx.Err()", "return err"},
			"./internal/cli/trigger", "TestStoppedCommandFailsWhateverItsExitCode",
		},
	})
}
