# A paused server expired objects under a removed rule

The tester of protection, a model, paused the server of a pass and removed the rule. The server deleted more objects when it resumed.

It checked only its cached map. Each command of a pass now carries the epoch of its rules, and a change of the rules makes every shard refuse earlier epochs.

[The run fence](../run-fence.md) has the design, its costs and the rejected options.

Test: `TestExpiryUnderEarlierRulesIsRefused`, and `TestRunsSurviveRacingCommands` with the mutant `expiry-epoch`.
