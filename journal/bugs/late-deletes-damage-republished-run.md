# Late deletes of a removal damaged a later run

The testers of runs and of protection, both models, cut the link of an `rm --recursive`. The kernel retransmitted its deletes after it had exited, and
they removed files of a run that was published and verified afterwards.

The deletes had no condition. Each now requires the listed version and renewal index, and `publish` writes or renews every file.

[The run fence](../run-fence.md) has the design, its costs and the rejected options.

Test: `TestRunsSurviveRacingCommands`, with the mutants `version-condition`, `renewal-condition` and `publish-renewal`.
