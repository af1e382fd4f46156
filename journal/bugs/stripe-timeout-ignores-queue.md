# A run failed on a slow link, or at overloaded storage servers

Found by a tester (a model). `download` of eight files of 24 MiB exited with 6 over a link of 20 Mbit/s, although bytes kept arriving. A model that read the code for the same mistake found the second case: storage servers that refuse with `OVERLOADED` ended a stripe's write after 10 s, and its read after 30 s.

**Cause.** The reads of a download wait for each other for up to 20 s on that link, and a hedge fetches k times a read's bytes. A stripe's timeout counted from its start, whatever it waited for.

**Fix.** Commands on runs [hedge later](../overload-state.md#hedges-of-short-processes), which alone made the tester's script pass. Their stripes' timeouts now count from the latest refusal with `OVERLOADED`, or the latest slow answer to a request of about the same age. Ten timeouts bound each attempt, since a hung disk keeps its queue full.

**Tests.** `TestJobWaitsForOverloadedServers` and `TestJobWaitsWhileRequestsOfItsAgeAreAnswered`.
