# A replaced control leader could make a node call a valid key unknown

A lead of the tester of the metadata fixes, a model. It was shown in a unit test, not on real processes.

**Symptom.** A node whose control leader had no generation lease refused a key that its map lacked as unknown, which no client retries. A recovered control group may have created that key.

**Cause.** `GetSecrets` ignored `is_generation_unconfirmed` in the refreshed map.

**Fix.** It returns `UNAVAILABLE` if such a map lacks the key.

**Cost.** While the control leader has no lease, a mistyped key is reported as an outage. Keys in the map are not affected.

**Test.** `TestGetSecrets` fails without the fix.
