# A put during a change of the coding got a stripe of neither coding

Found by a tester (a model). A change from 8+4 to 4+2 gave a running put an 8+2 stripe, which the loss of one of three zones made unreadable.
After a change from 8+3 to 7+4 on eleven machines, the put failed, since its 8+4 stripe needed twelve.

**Cause.** The client cuts bytes for the k of its map, and stages them later. `StagePack` combined the k that those bytes needed with the present m. No check of a change considers that coding.

**Fix.** `StagePack` refuses bytes that the present k cannot hold, so each stripe has the coding of one map. Each of its three callers cuts the bytes again:

| Caller | After the refusal |
|---|---|
| an upload | decrypts the stripe in memory, and attaches its content as several stripes |
| a put of one stripe | starts again from that content, and may become an upload. So a pipe needs no rewinding |
| a pack | reads fewer members. Packs that were planned earlier are cut to the present size before they are read |

**Rejected.** Keeping the earlier coding for such a stripe needs the machines of that coding, which a cluster that narrows its coding may have lost.

**Cost.** One decryption and encryption of the stripes in flight at a change, and one more stripe of memory for each. A client of v0.5.0 still stages the mixed coding.

**Tests.** `TestUploadFromPipeSpansALowerDataFragmentCount`, which had asserted the mixed coding, `TestPutOfOneStripeSpansALowerDataFragmentCount` and `TestPlannedPacksFollowALowerDataFragmentCount`.

**Review.** A model that had not written the change read it, and ran six puts from pipes across a change from 8+2 to 2+2 together with object layout 2. Each stored its content.
