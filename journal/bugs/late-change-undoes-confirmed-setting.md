# A delayed change undid a confirmed bucket setting

Found by the tester of recorded histories, a model. A change of a setting was delayed, and a later request confirmed the current value.
The delayed change then applied, and retained versions were lost.

**Cause.** A request for the current value advanced no epoch, so the earlier request's `known_epoch` still matched. Drains and cluster settings had the same mistake.

**Fix.** Such a request advances the record's epoch, unless that already exceeds its `known_epoch`. `cpstore settings` without a flag only reads.

**Safety.** A request that was sent before another began has no higher `known_epoch`. After the later one succeeds, the record's epoch exceeds both.

**Cost.** One map epoch for a request that changes no value.

**Test.** `TestRequestForCurrentValueRefusesLateChange`.
