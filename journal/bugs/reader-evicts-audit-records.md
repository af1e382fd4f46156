# One reader evicted the audit records of all others

Found by a tester (a model): with a log of 16 MiB, a guest's `verify` loop removed the record of another key's read of another bucket within 10 s.

**Cause.** A stream deleted its oldest file, whoever had filled the newer ones.

**Fix.** Half of the space is divided max-min fairly among the pairs of access key and bucket. Before a file is deleted, the records that their pairs need to fill their shares are copied to a new file and synced.
The same holds for refusals and creates, which any key can cause too. A pair within its share thus loses nothing, and the shares leave room for every eviction to finish.

| Rejected | Why |
|---|---|
| Files for each key | A batch of reads by 3,000 keys would need 3,000 syncs. |
| A second stream for keys above a rate | One download of a run exceeds any useful rate, and a busy key would evict it there. |
| Refusing reads while the log is full of recent records | One key could stop all audited reads. |

**Cost.** In the background, each file is read once to count its pairs and once to evict it. At most half of the space is copied in each turnover, and a shipper sees those records again.
The newest records can have as little as three eighths of the space, instead of seven eighths.

**Limit.** A key can evict its own reads of the same bucket. A pair above its share may lose newer records before those that were copied. Deletes and overwrites, which every bucket has, are evicted by age.

**Tests.** `TestEvictionKeepsTheShareOfEachOwner`, `TestEvictionAmongManyOwnersKeepsTheLimit`, `TestFailingEvictionRefusesReadsAndLosesNoRecord`.

**Review.** A model that had not written the change found that each pair kept one record above its share. With more pairs than records that fit, nothing was evicted: 1,500 pairs filled 1.5 MB of a log of 1 MiB.
A pair now loses records until it is within its share; `TestEvictionKeepsTheLimitIfNoRecordFitsAShare` failed before. A copy can also have half of the space, and is later copied as a whole, so the manual understated the temporary space.
The reviewer also saw that [a full disk stopped the eviction](full-disk-stops-audit-eviction.md).

Another model has read the change to the share, and found no defect.
