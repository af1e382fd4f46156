# Publishers of nested write-once prefixes could block each other

Suspected by the tester of the client's fixes, a model, and reproduced in a simulated cluster. A later publisher of `run/lane` took a key from a running publisher of `run`, and the reverse.

**Cause.** The [claim](racing-publishers-block-prefix.md) belongs to one manifest key, but the two runs share files.

**Fix.** Once its own intent is open, a publisher looks for intents above it with files below its prefix, and for intents in its own directories. Of two overlapping
publishers, at least one thus finds the other. The nested one tries again ([without releasing its claim](second-publisher-releases-live-claim.md)); the enclosing one waits with its claim. A holder waits only
for deeper prefixes, so no cycle arises.

**Safety.** The new requests are fences with `keeps_intent`, which change nothing. Every commit has the conditions that it had before.

**Cost.** In a write-once bucket, one log entry for each directory of the run and above it. An interrupted publish delays an overlapping one for up to `stage_timeout`, also on its own host.
The limits of the claim apply here too.

**Test.** `TestOneOfRacingPublishersWinsNestedWriteOncePrefixes` fails in both orders without the fix.
