# A restore disabled encryption

- **Found by** a tester (a model).
- **Symptom.** All nodes crashed just after `settings --object-layout 2`, and an earlier backup was restored. The layout was 1 again, and new objects were plaintext.
- **Cause.** Nodes save their map at most every 10 s, and a change of the settings was acknowledged without waiting for that.
- **Fix.** Each change of the settings is acknowledged only once a quorum of the witnesses has saved the map, like a bucket update. A recovery's survey includes one of them.
- **Cost.** One round of saves for each such command. Without that quorum, the change takes effect, and the command reports an unknown outcome.
- **Test.** `TestObjectLayoutSurvivesPowerLossAndRestore`.

**Review.** A model that had not written the change read it, and found no defect: a repeated request saves the map again.
