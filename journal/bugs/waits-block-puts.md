# The open `Wait` calls of a client made its puts fail

Found by the tester of the metadata service, a model.

**Symptom.** With 200,000 open calls, none of 32 puts succeeded.

**Cause.** Parked lookups held all request memory of their connection. Each refused one retried at least twice a second, and took
whatever became free. Watches were charged in the same way.

**Fix.** A lookup or watch that starts to wait moves its charge to a separate budget. A refused `Wait` backs off from 250 ms to a
quarter of the client's timeout, at most 10 s. Each try still reads the key, so it only polls. Limiting waits to half of the
common budget was rejected, since that halves their number.

**Cost.** A metadata server may hold 512 MiB more. An excess `Wait` notices its object up to 10 s late.

**Tests.** `TestExcessWaitsNeitherBlockPutsNorPollRapidly`, `TestLongPollsHaveSeparateBudget`.
