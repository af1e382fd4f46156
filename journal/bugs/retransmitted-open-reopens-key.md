# A retransmitted open request reopened a key in mid-read

Found by the tester of recorded histories, a model. A reader abandons a HEAD, repeats it and reads a range. After an overwrite the first HEAD
arrives, and its FIN one round trip later. The reader's next range had the new bytes.

**Cause.** The [earlier fix](abandoned-open-reopens-key.md) needs the client's close to arrive before the lookup ends.

**Fix.** A session keeps the latest signed date of its opens and listings. One with an earlier date is answered, but does not move the session to other content.
For a key that was overwritten within the last hour, the leader first fetches the session from a majority. That earlier fix rejected signed dates
as its only test; here they can only prevent a reopen.

**Safety.** A retry is signed after the request that it replaces, on the same clock. A majority has its date before the first continuation is answered.
A live client can send an earlier date too, so such an open [makes the session ambiguous](ignored-open-mixes-versions.md), and the next range gets 412 in any content.

**Limits.** Only the close protects a reader whose retry has the same second or the same signature, or that uses a presigned URL.
Gateways and metadata servers before v0.4.0 ignore the date.

**Cost.** A session has 56 bytes instead of 48. Opening a large or continued object again in a later second, or first after an overwrite, takes one more round to a majority.
If one reader spans hosts with different clocks, the slower host can get a needless 412 after an overwrite, for as long as their difference.

**Rejected.** Sending an interim response and waiting for its TCP acknowledgement proves nothing behind a proxy, and waits for delayed acknowledgements.

**Tried for the limit.** An open with an equal date was treated like one with an earlier date. The scenario passed, but pyarrow then failed 43 of 50 reads that each started after
a completed overwrite, 100 ms apart. It fails none without that. Until the close arrives, these are the same bytes to the gateway, and for a presigned URL at any interval:

| Requests | Right answer to the last |
|---|---|
| HEAD, a range; an overwrite; the abandoned HEAD; the next range | 412 |
| HEAD, a range; an overwrite; the HEAD of a new read; its range | 206 |

**Tests.** `TestRetransmittedOpenReopensNoSession`, and the known issue `known/late_open_with_equal_date` for the limit.
