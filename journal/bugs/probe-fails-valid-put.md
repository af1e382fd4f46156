# A probe failed a put whose condition had become true

- **Found by** a model, the tester of recorded histories. v0.3.0 has neither symptom.
- **Symptoms:** If a key was deleted between the lookup and the probe of `put --if-absent`, the put exited with 5 (41 of 150 puts beside a writer).
  If the key was write-once and had held the same bytes in several parts, the put was refused as other content (32 of 300).
- **Cause:** The probe was sent like a commit with content, so both answers that leave a write undecided were misread. `UNRECORDED` became
  `ErrOutcomeUnknown`, which `probeCondition` returns for an unanswered probe. A request for a comparison was answered with the hash of no bytes.
- **Fix:** The probe is one proposal. After either answer, the put stages its content and commits.
- **Safety:** Neither answer records anything. The commit has the probe's write ID, so it replays a refusal that a duplicate of the probe has recorded.
  An unanswered probe is still an unknown outcome.
- **Cost:** None.
- **Tests:** `TestPutCommitsIfConditionHoldsAtProbe`, `TestProbeIsNotComparedWithImmutableContent`.
