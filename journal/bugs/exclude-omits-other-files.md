# `--exclude` omitted files that its glob did not describe

Found by the tester of the command line, a model. `work*/**` omitted the file `workflow_results.vcf`, and the Latin-1 name `M\xfcller.vcf` also omitted
`M\xf6ller.vcf`. `verify` with the same glob passed.

**Cause.** A trailing `**` could match nothing after any entry. doublestar decodes every byte that is not UTF-8 as U+FFFD.

**Fix.** A trailing `**` matches nothing only after a directory. Invalid bytes are mapped to distinct code points that neither the glob nor the name uses.

**Cost.** `work/**` no longer covers a link named `work`. `verify` reports the entries that an earlier `publish` has wrongly omitted.

**Test.** `TestExcludeOmitsOnlyMatchingEntries` fails without the fix. `TestGlobs` has further cases.
