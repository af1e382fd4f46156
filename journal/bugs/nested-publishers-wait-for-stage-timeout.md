# Nested publishers that started together waited for `stage_timeout`

- **Found by** the tester of the client, a model. No release has claims.
- **Symptom.** In a write-once bucket, 30 of 80 pairs of publishers of `run` and `run/lane` took the whole `stage_timeout`.
- **Cause.** Each found the other's intent. The nested one [could not tell whether its claim was shared](second-publisher-releases-live-claim.md), and left it to time out.
- **Fix.** An intent records a random holder ID for each try. The nested publisher removes only its own, and the shard aborts the intent with its last holder.
- **Safety argument.** A fence without a holder ID is unchanged, and no deleter sends one. Aborting an intent can only make a commit fail. Repeated or late
  removals concern no other try. A committer without an ID, or beyond 64 holders, is recorded as 0, which no holder can remove.
- **Cost.** One log entry per collision, and new fields in two entries and a row of revision 3. The claim of an interrupted publisher still has to time out.
- **Tests.** `TestSimultaneousNestedPublishersDoNotWaitForStageTimeout` fails without the fix. `TestIntentEndsWithItsLastHolder` covers the shard.
