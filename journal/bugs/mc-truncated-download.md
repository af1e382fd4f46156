# `mc cp` and `mc mirror` truncate an object that has grown (open)

Found by the tester of the S3 gateway, a model. mc cuts a whole GET to the size from its earlier HEAD or listing, and exits with 0.

**No fix in the gateway.** `mc get` and `mc head` send a GET alone. In a trace of mc 2025-08-13, these have the same targets and headers:

| Commands | Requests | Right answer to the last |
|---|---|---|
| `mc cp` | HEAD; an overwrite; GET | 412 |
| `mc stat --no-list`, and after the overwrite `mc get` | HEAD; an overwrite; GET | 200 |
| `mc mirror` | HEAD and listings of the prefix; an overwrite; GET | 412 |
| `mc mirror` with nothing to copy, and after the overwrite `mc get` | HEAD and listings of the prefix; an overwrite; GET | 200 |

A refusal would hit reads that start after the overwrite. [The manual](../../docs/reference/s3-consistency.md#the-range-guard) names the case.

**Tests.** The known issue `s3/mc_truncated_download`.
