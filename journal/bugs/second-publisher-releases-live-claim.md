# A second publisher of a nested directory released the first one's claim

- **Found by** a model, as a lead, and reproduced in a simulated cluster. No release has claims.
- **Symptom.** In a write-once bucket, a publisher of `run` waited for one of `run/lane`. When a second publisher of the nested directory started, the enclosing
  one went on and took a key of the nested run, which then failed for good.
- **Cause.** Publishers of one directory share a claim. The second [found the enclosing intent](nested-publishers-block-prefix.md) and released it.
- **Fix.** A nested publisher cannot tell whether its claim is shared, so it leaves it to time out. It also looks for enclosing intents before it opens its own,
  so its tries neither create nor prolong a claim for which the enclosing publisher waits.
- **Safety argument.** The new requests change nothing, the check after the opening remains, and every commit has the conditions that it had before.
- **Cost.** One more log entry for each directory above the prefix. Until [a later fix](nested-publishers-wait-for-stage-timeout.md), both publishers waited for `stage_timeout` if they started together.
  They wait for up to that long if an interrupted nested publish is repeated while the enclosing one waits.
- **Tests.** `TestSecondPublisherOfNestedDirectoryKeepsClaimOfFirst` fails without the fix. `TestWaitingNestedPublisherDoesNotProlongAbandonedClaim` covers the timeout.
