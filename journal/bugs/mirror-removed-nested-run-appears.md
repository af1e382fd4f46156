# A removed nested run appeared without its files

Found by a tester (a model). The source removed a project while the mirror copied it.

**Cause.** A nested manifest that lacks files is copied as a file of its enclosing run, and that path did not confirm the source.

**Fix.** The one function that writes a manifest confirms it. A removal deletes the manifest first, so a confirmation after a missing file fails.

**Test.** `TestNestedRunThatIsRemovedDuringItsCopyGetsNoManifest`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change removed the outer or the middle one of three nested runs during their copy, to a cluster and to a gateway. No manifest appeared in four tries, which had one share.
