# Clocks that are ahead together leave shards read-only (open)

The tester of procedures, a model, set all clocks a year ahead for longer than `write_id_retention`. After their correction, every
new ID was below the [horizon](../id-horizon.md).

## Why it is open

Five designs were examined, and none was built.

| Design | Failure |
|---|---|
| Lower the horizon | An ID from the wrong period becomes valid again without its outcome, and can commit twice |
| Readmit only the interval that the jump skipped, in which no record was dropped | Safe for write IDs. But an attempt from a client with a right clock lies in that interval, and was declared dead without a record. Its delayed commit would name deleted fragments |
| Never close that interval, and keep records in it | No ID becomes valid again. But a UUIDv8 outcome expires by the estimate, not by its issue time, so one from inside the interval could be dropped and commit twice. The stall also returns when true time reaches the wrong period |
| Limit the horizon's speed | Safe, but after clocks that were in 1970 no record is dropped for decades. With a cap on that delay, it only lengthens the wait that `write_id_retention` already sets |
| Clients issue IDs at the horizon, as repair does | The fences after a recovery compare issue times, and would not order these. IDs that callers supply stay refused |

A fix needs a generation in each attempt ID, so that the shard can tell new attempts from those that it has declared dead. That changes
the IDs that clients issue and storage servers keep.

That generation is not enough. Write IDs and upload IDs are refused by the same horizon, and a caller's UUIDv7 has no room for one. Those need the skipped
interval to stay open, with its two failures above. So a fix changes the commit, the verdicts, the aborted ranges and the search after a recovery together, and needs a new revision.
A second review found no smaller design: a horizon that never passes true time must ignore every jump, and then keeps the records of each outage's length for ever.

A third review, by a model, followed the generation through one write, and built nothing. Let the clocks be a year ahead for three days, and let the correction start generation 2 with a lower horizon.

| Step | What a generation in the attempt ID leaves open |
|---|---|
| A put with a caller's UUIDv7 of the wrong period commits, and its outcome is dropped | Its ID has no generation. A year later it is above the new horizon, and a retry commits it again. |
| So the wrong period stays closed | A year later every new UUIDv7 lies in it, and the shard refuses those for up to two days. The outage moves to a time when no clock is wrong. |
| A storage server asks for the verdict on an attempt of generation 1 | It must stay dead by the old horizon, so each shard keeps one horizon for each generation. The search after a recovery scans by issue time, and needs them all. |
| A client of v0.5.0 stages an attempt | It has no generation, and stays refused. |

The first two steps are a choice between a second commit and an outage: the shard cannot tell a new UUIDv7 from one whose outcome it has dropped. Only attempts, and IDs that the client library issues, could be saved.
That would change the rule by which fragments are deleted, for a fault that must last over 24 h by default, and lose no data as it is.

`procedures/clock_jump_makes_shards_read_only` remains an expected failure.

A further model agrees with the table. It shows that a caller's own IDs cannot be saved, and not that the other writes cannot.
