# A sweep unpublished runs after a partial recovery

Found by a tester (a model). `recover` renamed the manifests that had lost a file. The sweep deleted 6 of 12 at the target, so neither site had those runs.

**Cause.** The sweep asked only whether the manifest's own shard had been recovered.

**Fix.** A manifest is at risk if one of its files is, by the listed version or by the file's stamp. Either alone can mislead: a copied manifest lists the versions of other keys, and a failback renews the stamps. A comparison of times was rejected, since they come from two clusters.

The same review found that a write at the recovered source replaced the only copy of a lost version. That is now a conflict.

**Test.** `TestManifestOfLostFilesIsKeptAndRestored`, `TestWriteAfterRecoveryReplacesNoLostVersion`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change swept after a restore of all shards that had lost nested runs. The target kept them, and the failback restored them. It repeated a partial recovery only with the original script.
