# Unread downloads made a gateway hold twice its transfer budget

Found by the tester of known issues, a model. 2,000 downloads that were never read took a gateway from 101 to 2,127 MiB.

**Cause.** Each transfer held one or two reads of 1 MiB outside the budget. Only the limit of 2,048 transfers bounded them.

**Fix.** At most 256 readers of a client hold such reads. Each other reader holds one read of 128 KiB, and tries to get a slot before the next.
In one run of the same 2,000 downloads, the gateway peaked at 615 MiB and served them all.

**Safety.** Only the size of a read changes. Every block and the object's checksum are verified as before.

**Cost.** Beyond 256 concurrent large downloads, stalled ones included, the others send eight times as many reads and fetch nothing ahead. Their speed was not measured.

| Rejected | Objection |
|---|---|
| Charge those reads, and answer `SlowDown` | It admits about 500 downloads. A tool that merges 1,000 files also holds idle streams, and htslib does not retry. |
| Discard the buffers of a stalled download | Restarting a `Reader` in mid-object gives up the check of the object's checksum. |

**Test.** `TestReadersBeyondTheLimitHoldSmallBuffers`.
