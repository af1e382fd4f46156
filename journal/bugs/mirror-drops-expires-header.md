# A mirror to an S3 store dropped `Expires`

Found by a tester (a model). The value was `0`.

**Cause.** The SDK's field holds a date, and the error of the conversion was ignored.

**Fix.** The header is sent as text.

**Test.** `TestExpiresIsCopiedAsText`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change mirrored five forms of `Expires` with four other content headers, also with 9 MiB. A cluster and a gateway had the same headers as the source.
