# A suffix range of an empty object got 416

Found by a tester, a model. `Range: bytes=-28` failed, although RFC 9110, section 14.1.2, makes it satisfiable.

**Cause.** Every range without bytes counted as unsatisfiable.

**Fix.** The response is 200 with an empty body, since `Content-Range` cannot express an empty range.

**Cost.** None.

**Tests.** `TestSuffixOfEmptyObjectIsEmpty`.
