# The health check passed with a metadata majority in one rack

Found by the tester of the operator's tools, a model.

**Symptom.** After a metadata server's rack was corrected during a maintenance, the loss of that rack failed 26 of 60 reads.

**Cause.** A move that separates machines or racks was paused with the moves for balance, and nothing examined the failure domains of replicas.

**Fix.** Such moves continue during a pause, to servers that are not in maintenance. The check and the verdict name groups with a majority on one machine or in one rack, if the labels allow another placement.

**Cost.** A pause no longer stops every replica move.

**Tests.** `TestMetadataMajorityLeavesRackDuringMaintenance`.
