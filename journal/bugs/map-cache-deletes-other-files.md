# The map cache deleted its user's files

A tester (a model) passed a job's scratch directory to `WithMapCache`. The first call deleted nine alignments named `map-chr1.bam` and so on.

**Cause.** The cache removed the oldest files that matched `map-[0-9a-f]*`. In a glob, that constrains one character.

**Fix.** Its files are now `cpstore-map-` and 32 hexadecimal digits, and it removes only regular files with exactly that name, or that of their temporary file. The earlier prefix with 32 digits was rejected, since a user's file can be named by an MD5.
Up to 16 files of v0.5.0 stay in the directory.

**Test.** `TestConcurrentCommandsShareABoundedCache`.

**Review.** A model that had not written the change read it, and found no defect. The changed test asserts more than before.
