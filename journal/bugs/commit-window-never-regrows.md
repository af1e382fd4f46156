# One slow put cut a client's conditional writes to a tenth for good

Found by the tester of the recorded history, a model.

**Symptom.** After a metadata stall of 0.4 s, a client that wrote only on `IfVersion` never regained its rate.

**Cause.** The slow answer shrank the commit window, and no answer to a conditional put was recorded, since a leader may delay it on purpose.

**Fix.** A fast answer to such a put, or a fast refusal, is recorded. A slow one is still ignored.

**Cost.** None.

**Tests.** `TestConditionalWritesRegrowTheWindow`.
