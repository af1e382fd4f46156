# Under another program name, `mc mv` deleted a source that it had truncated

Found by a model that reviewed [the fix for old sizes](reader-uses-old-size.md). Called `mcli`, `mc.exe` or `minio-client`, mc copied 100,000 of 150,000 bytes
of a key that grew after its HEAD, and deleted the source.

**Cause.** The gateway matched the product `mc/`, but mc sends the base name of its executable there.

**Fix.** It also matches the version after any name: a `User-Agent` of minio-go with `/RELEASE.` or `/DEVELOPMENT.`. The deletes of `mc mirror --remove`
have the fixed name `mc-mirror`, and stay unchecked.

**Safety.** Only the choice of clients changes; they get mc's existing rules.

**Limits.** A build with both another name and another form of version is not recognized. Nor is a renamed mc whose requests reach a gateway of an earlier release.

**Cost.** Another program that sends such a version through minio-go gets mc's rules too.

**Test.** `TestMoveOfMcKeepsChangedSourceUnderAnyProgramName`.

[A later fix](unrecognized-mc-deletes-source.md) removes the exemption, and recognizes other builds.
