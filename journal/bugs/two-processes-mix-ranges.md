# A second process reopens a key for the first (open)

Found by the tester of the documented limits, a model. One `s5cmd cp` wrote both versions, after an overwrite and a second `s5cmd cp` on the same host.

**No fix in the gateway.** The two processes are one reader, and a request names no download. R0 and R1 are the first two ranges:

| Processes | Requests | Right answer to the last |
|---|---|---|
| A is slow; B ends after R0, or is slower | A: HEAD, R0; an overwrite; B: HEAD, R0; A: R1 | 412 |
| A was killed | A: HEAD, R0; an overwrite; B: HEAD, R0; B: R1 | 206 |

Connections do not separate them: a tool opens new ones in mid-download, and a load balancer pools them. [Read sessions](../read-sessions.md#two-processes-that-look-alike)
lists the rejected heuristics. A value of `AWS_EXECUTION_ENV` for each job makes two readers.

**Tests.** The known issue `known/two_processes_mix_ranges`.
