# Conditions of S3 writes were ignored

Found by the tester of the S3 gateway, a model. A form with `If-None-Match: *` overwrote its key, a delete with an empty
`versionId` deleted the current object, and a copy ignored a date condition in another format.

**Cause.** A form's fields replaced its headers before those were checked, and the parsers took an empty or malformed value
for an absent one.

**Fix.** A form's own headers are checked like those of any write. An empty `versionId` is refused in a query, a copy's
source and DeleteObjects. So are a malformed date in a copy's condition, an empty condition on size or time, and a parameter
with two values.

**Cost.** Requests that relied on such input being ignored get 400 or 501. `TestVersionIDSelectsVersionsAndMarkers` used an
empty `versionId` for the current version; it now omits the parameter, and also checks the refusal.

**Tests.** `TestFormUploadRefusesUnsupportedHeaders`, `TestDeleteRefusesEmptyOrAmbiguousSelection`,
`TestCopyRefusesMalformedSourceConditions`.
