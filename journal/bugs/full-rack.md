# One full rack refused every put and stopped all repair

Found by the tester of storage faults, a model.

**Symptom.** With rack labels and 94% of the cluster free, every put failed and no fragment was rebuilt.

**Cause.** The picker ranked disks by how few fragments their rack had, so it always preferred the full rack once the others had their share.

**Fix.** A disk that the map shows as full ranks after every valid disk with space. `max_fragments_per_rack` still holds.

**Cost.** Stripes spread over fewer racks while one is full. While the control group is down, the map does not learn that a rack has filled.

**Tests.** `TestFullRackIsTheLastResort`.
