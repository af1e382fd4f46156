# A create grant hid changed tags and metadata

Found by a tester (a model). The target refused them, and the mirror said "caught up".

**Cause.** Every refusal of a write with equal content was ignored.

**Fix.** Only that of a write that would change nothing but the stamp is. The others are conflicts.

**Test.** `TestCreateGrantReportsChangedAttributes`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change changed a content type, removed metadata and removed tags. For a cluster and a gateway, each was a conflict, and an equal put was none.
