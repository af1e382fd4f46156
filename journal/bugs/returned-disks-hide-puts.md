# Replaced disks that returned together hid acknowledged puts

The tester of known issues, a model, swapped m + 1 disks for empty directories, put objects, and mounted the original disks again.
All 20 objects were unreadable until the successors were mounted again.

Repair and rebalancing put at most m fragments of a stripe on *provisional* disks, those whose predecessor is still in the map.
Puts had no such limit.

From revision 3 on, a shard's leader refuses a stripe with more than m fragments on provisional and returned disks together, and the
picker avoids such a stripe where it can. Applying that to every provisional disk was tried and failed: a disk that is mounted again
is provisional too, so puts did not resume after the mistake was corrected. `Disk.has_returned` exempts it.

## Safety argument

The check only refuses a stripe before it is proposed, so no log entry changes. An accepted stripe has at most m fragments on disks
that the return of a listed predecessor would hide, by the leader's map, and so k remain.

## Cost and limits

A cluster without k servers besides those with provisional disks refuses striped puts, until the predecessors return, are drained,
or leave the map after `repair_delay`. One new field in the map. Storage servers [steer older clients](old-writers-fail-after-replacements.md).

Disks that return after they have left the map can still hide more than m fragments, as can a second swap of disks that have returned.
`status` then names the disks to mount, and nothing is deleted meanwhile.

Tests: `TestPutIsRefusedWhileRemountWouldHideIt`, and those in `placement/provisional_test.go`.

The tester's script waits for a healthy cluster after the swap, but `status --wait` now fails while puts are refused. A copy that also accepts that refusal in its setup,
with the same final check, fails on v0.3.0 and passes now. Its author did not write that change of `status`.

A second reader, a model, found the copy equally strict: it failed 3 of 3 runs on v0.3.0 and passed 3 of 3 on `b660302e`, and both controls passed.
With six servers every put is now refused, so the final check reads nothing. The reader's variant with seven servers has accepted puts, and also
failed 3 of 3 on v0.3.0 and passed 3 of 3 on `b660302e`. One of those runs acknowledged only 8 of 20 puts, for an unknown reason.
