# A nested run that was published twice blocked its enclosing run

Found by a tester (a model). That was reported as incomplete at the source, with any flags.

**Cause.** The mirror kept a manifest that differed only in its versions, although the enclosing run listed the source's bytes.

**Fix.** It is then replaced: at once in an S3 store, and in a cluster after the delay or with `--overwrite`. A cluster must delete it first, so a removal at the source at that moment would cost the only copy.

**Test.** `TestEnclosingRunGetsBytesOfNestedRunThatWasPublishedAgain`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change published the innermost of three nested runs three times. After the delay, all three were whole at both kinds of target.
