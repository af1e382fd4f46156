# Clocks that are ahead together leave shards read-only (open)

The tester of procedures, a model, set all clocks a year ahead for longer than `write_id_retention`. After their correction, every
new ID was below the [horizon](id-horizon.md).

## Why it is open

Two designs were examined, and neither was built.

| Design | Failure |
|---|---|
| Lower the horizon | An ID from the wrong period becomes valid again without its outcome, and can commit twice |
| Readmit only the interval that the jump skipped, in which no record was dropped | Safe for write IDs. But an attempt from a client with a right clock lies in that interval, and was declared dead without a record. Its delayed commit would name deleted fragments |

A fix needs a generation in each attempt ID, so that the shard can tell new attempts from those that it has declared dead. That changes
the IDs that clients issue and storage servers keep. `procedures/clock_jump_makes_shards_read_only` remains an expected failure.
