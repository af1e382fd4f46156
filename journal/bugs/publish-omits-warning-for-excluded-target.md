# `publish` did not warn of a link whose target was excluded

Found by the tester of the command line, a model. With `results/reads.bam -> ../work/reads.bam` and `--exclude work`, the run lacked the content, without a warning.

**Cause.** The check considered only the text of the target.

**Fix.** It also resolves the link, and warns if the final target exists but is no entry of the manifest.

**Cost.** One resolution for each link. **Limit.** An excluded link between a stored link and a stored file causes no warning; the content is stored.

**Test.** `TestPublishWarnsOfLinkWithExcludedTarget` fails without the fix.
