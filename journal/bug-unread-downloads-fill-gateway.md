# Unread downloads make a gateway hold twice its transfer budget

Found by the tester of known issues, a model. It is not fixed.

**Symptom.** 2,000 downloads that are never read take a gateway from 101 to 2,127 MiB. It keeps serving.

**Cause.** Each transfer holds one or two reads of 1 MiB outside the budget. Only the limit of 2,048 transfers bounds them.

These options were considered, and none was built:

| Option | Objection |
|---|---|
| Charge those reads, and answer `SlowDown` | It admits about 500 downloads. A tool that merges 1,000 files also holds idle streams, and htslib does not retry. |
| Smaller reads while many downloads are open | A busy gateway would cause four times as many disk seeks. |
| Discard the buffers of a stalled download | Restarting a `Reader` in mid-object gives up the check of the object's checksum. |

**Tests.** `known/unread_downloads_fill_gateway` in `make test-known`.
