# A mirror to an S3 store dropped `Expires`

Found by a tester (a model). The value was `0`.

**Cause.** The SDK's field holds a date, and the error of the conversion was ignored.

**Fix.** The header is sent as text.

**Test.** `TestExpiresIsCopiedAsText`. [The design](../mirror.md) has the safety argument and the cost.
