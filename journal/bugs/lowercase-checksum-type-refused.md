# A checksum type in lower case was refused

Found by a tester, a model. CreateMultipartUpload with `x-amz-checksum-type: full_object`, as the AWS CRT sends it, got 400.

**Cause.** The value was compared with upper case only.

**Fix.** Creation and completion ignore its case. The completion's write ID still derives from the value as sent.

**Cost.** None.

**Tests.** `TestChecksumTypeIgnoresCase`.
