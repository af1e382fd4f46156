# A reader lost its fragments while a deletion of its bucket was undecided

Found by the tester of recorded histories with disk faults, a model. An object was removed during a get, `bucket delete` sealed the shard,
and the control group went down for longer than `read_lease`. The get failed with an expired lease, although its shard was up.

## Cause

A reader renews with a lookup, and sends `ExtendRead` only once that shows its version gone. A sealed bucket answers `STALE_MAP` for an
absent key, which the client retried while shard time ran.

## Fix

A renewal's lookup sets `is_renewal`, and gets `NOT_FOUND` for an absent version whatever the bucket's state. A sealed shard already answers `ExtendRead`.

Sending `ExtendRead` after any slow lookup was rejected. It adds a timer, and reports a retained version that is read by its ID as expired.

## Safety argument

The seal hides absence because the bucket may turn out to be deleted. A renewal does not return that answer to its caller: it treats an absent
key and an absent bucket alike, and `ExtendRead` decides, with its own access check.

## Cost

One field, which older servers ignore. Clients before v0.4.0 do not set it, and can still fail with this error.

## Tests

`TestReaderRenewsItsLeaseWhileBucketDeletionIsUndecided`.
