# A malformed lifecycle filter expired the whole bucket

Found by the tester of the S3 gateway, a model. `<Filter>scratch/</Filter>` got 200, and applied its rule to every key. The
tester of data protection found it too.

**Cause.** `encoding/xml` drops text beside elements, elements within text, attributes and a second root, and lets a repeated
element replace the first. The same held for a key in DeleteObjects, and for unknown elements in tags, CORS rules and
completions.

**Fix.** Every XML request is checked against its Go type after decoding, and refused if anything was dropped.

**Cost.** A second pass over each XML body.

**Tests.** `TestLifecycleRefusesMalformedFilter`, `TestUnknownXMLElementsAreRefused`,
`TestDeleteRefusesEmptyOrAmbiguousSelection`.
