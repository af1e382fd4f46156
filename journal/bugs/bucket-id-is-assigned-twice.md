# A bucket got the ID of a lost one, and showed its objects

Reproduced by a tester (a model). The control group's three servers and the storage servers returned from old copies, and three other metadata servers kept their state.
The next bucket got the ID of the lost bucket `private`, and a key with a grant only on it read 11 of 24 private objects.

**Cause.** A shard knew a bucket only by its ID. Nothing that was rolled back can know of the lost creation, so the ID cannot be kept from repeating.

**Fix.** An ID belongs to one name. Each command carries a hash of that name, and from revision 5 a shard stores the first one in the bucket's row.
A server compares the hashes of all its replicas with its map wherever it checks a grant, and refuses a bucket whose name differs.

**Safety.** The change only adds a refusal, which has no effect. The hash comes from the entry, so applying stays deterministic. It is in the row that counts the objects, so every replica and every snapshot with an object has it,
and a server registers it before that replica serves. It forgets the hashes with its store: a first version kept those of an empty cluster through a restore. A bucket that a recovery names `recovered-ID` is exempt, and has no grants.

**Rejected.** A random nonce would also separate two creations of one name, but needs a field in the map, and a rule for the buckets that a recovery restores. Random gaps between IDs only make a repetition less likely.

**Cost.** About 12 bytes in each log entry of a bucket, and one hash and map lookup for each check of a grant. The new bucket cannot be used, and the lost one's objects keep their space.

**A server that keeps the lost name.** A map is updated by the records of later epochs. If the intact server's cached epoch is above that of the new bucket's creation, it keeps the lost bucket's record, and its hashes agree.
A key with grants on both names then got the lost bucket's objects when it asked for the new one. So each request about objects now carries the hash of the name in the client's map, in 10 bytes.
The server compares it with its own map before any handler runs, and a leader again for a forwarded lookup. The client's name thus equals the server's, which equals the shard's. That too only adds a refusal.

**Limits.** A client of v0.5.0 sends no hash; it cannot use the new buckets of layout 3. Usage totals and the listings of run uploads carry none either. A row from before revision 5 gets its hash at its next change. If the same name is created again and gets the same ID, it has the lost bucket's objects.

**Tests.** `TestBucketWithARepeatedIDShowsNoObjectOfTheFirst`, `TestServerWithTheLostNameRefusesRequestsForTheNewBucket`.

**Review.** A model that had not written the change checked that no row changes below revision 5, and that v0.5.0 applies the new stamp like none. After a restore that had lost an empty bucket, the next bucket worked.

Another model read the hash in the requests, saw its test fail without it, and found no flaw. That test does not need the second check of a forwarded lookup.
