# Two publishers of one directory replaced each other's uploads

Found by the tester of run histories, a model, before the release of run uploads. Two processes published one unchanged directory with one create-only key.
One or both exited with 1 and `upload not found`, where both succeed under v0.4.0. With `--until`, neither had finished 240 MB after 60 s at 400 Mbit/s.

**Cause.** They share a run upload. Each listed its members once, found none, and created an upload for each large file, which replaces the other's.
An ordinary publisher gave up at that loss. One with `--until` created yet another upload, so the two alternated for as long as a file took longer than the delay of a retry.

**Fix.** A publisher that loses an upload lists the shard again, and continues the upload that the member now has. It creates one only if there is none.
The retry is for that file alone, so it also covers an abort, an expiry and a recovery in an ordinary publish.

**Safety.** Unchanged: a commit names its part IDs. If the other process has replaced one, the commit is refused, and the file is put in the ordinary way.

**Cost.** So two such publishers may each upload a file twice. They took 28 s for those 240 MB, and 16 s under v0.4.0.

**Rejected.** Letting the shard keep the first upload and return its ID needs a new field in the result, and the commit and the abort of the other process would still need the retry.

**Test.** `TestConcurrentPublishersShareARunUpload` failed 9 of 10 times without the fix.

**Review.** A model that had not written the code read the reload and the retry, and found no defect: each try compares the parts and computes its digests again. It did not test publishers with different content.
