# `undelete --recursive` restored a manifest above other bytes

Found by the tester of data protection, a model. A multipart version of the right size passed for a file that was no longer retained.

**Cause.** The oldest candidate was trusted without a read if it was older than the manifest, or current below a current manifest.

**Fix.** Every multipart candidate is read. The version number in the manifest is no proof, since a copied run has the numbers of other shards.

**Cost.** The command, also as a dry run, reads each listed file that an S3 tool has uploaded in parts. `publish` writes no such files.

**Test.** `TestUndeletePrefixReadsEveryMultipartFile`.
