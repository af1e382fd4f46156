# Tests that were loosened

A model that had made none of these changes read each, and asked whether the test is as strict as before. It restored the strict form where the code passes it reliably.
The counts are runs in simulated time on a loaded machine.

## Restored

| Change | What was lost | Now |
|---|---|---|
| ca4b0746: the tests of `verify` and `undelete` kill m+1 storage servers instead of all | Nothing required that a failed lookup is not reported as a difference or a missing version | Both go on to kill all servers, and require `ErrUnavailable`. Each passed 50 of 50 |
| 05b0f5b3: two encryption tests refresh the writer's map after the change of `object_layout` | A new client's first put was not checked | Both use a new client again, and passed 1,060 of 1,060 |
| 7179f0df, d96f1898: the overload test and the failover test exempt the witnesses' polls from the packet rate | Each storage server had 3 more packets a second | No exemption. Each passed 690 of 690 |

## Still weaker

| Change | What is lost | What prevents the strict form |
|---|---|---|
| ca4b0746, d88aeb54: four tests require `ErrUnreadable` with m+1 servers down instead of most, and first wait for a full witness group | A read beyond the witness quorum, and a second failure while the group is small. The refused put has a full stripe instead of a small object | [Lookups need that quorum](bugs/lease-refuses-reads.md). With all servers killed, each of the four fails with `ErrUnavailable` |
| 6b164627: the harness ignores a manifest's version for calls that overlap a recovery | One version may be seen before and after a missing file | A publish may restore a lost file before the check of the runs, so that the manifest is never renamed. The design allows it; the strict form was not run |
| 05b0f5b3: the upgrade test repeats a put until it is encrypted | The first put after `settings --object-layout 2` may be plaintext | That command does not wait until every server has the map; see below. The strict form was not run on real processes |
| d96f1898: the stall test exempts one poll a second on each link | 3 of the 15 packets a second during the stall | Without the exemption it failed 1 of 770 runs, with a put refused as overloaded. With it, 0 of 600 |
| [Race simulations](ci-schedule.md) have 3 minutes of faults and a lease of 30 s | The race detector never sees the default timers | One such simulation took about 2,600 s of one core. It was not repeated |
| 8ee42c36: under `-short`, the mirror's history test has half the faults, one counter and one run, and its lag test a shorter outage | The race detector sees no concurrent copies of different counters or runs. `make test` has the full form | The full history test passed once under the race detector, in 358 s instead of 130 s. That is too few runs to call it stable |
| Simulated clusters refuse [tunnels](tunnels.md) by default | Most simulated tests have one path to each server, unlike production | Seven tests arrange a race on one link, and others would pass without their race. Each needs a fault on the tunnel too |
| 3255c2fb: the [orphan check](bugs/orphan-check-counts-rebalancing.md) limits each orphan's age, and no longer waits for a scan without any | Endless moves pass, since each orphan is young. A late orphan has the whole limit | The old form fails a correct rebalance that outlasts the limit, and found endless work only by chance. It needs a separate check that moves end, with a limit derived from the stored bytes |
| 3255c2fb: the fixture may have 3 MiB instead of 2 | Only a limit on the repository's growth; no check of the product | The fixture now holds runs, and has 2,805,390 bytes |
| Two tests of a killed publish require one kill after the commit record instead of four. No second model has read this row | A test may reach fewer points of the commit. The checks of each run are unchanged | The commit's requests are concurrent, so the number that follow the record varies: 3 to 7 in one of the tests |

Outside the harness, `TestRebalanceOfFewFragmentsEnds` and `TestAddedServerDoesNotKeepNearlyEmptyClusterRebalancing` detect an endless rebalance, but not after random faults.

## As strict as before

| Change | Reason |
|---|---|
| cc30930e: a race test's timeout is 75 minutes instead of 45 | It bounds real time; the simulations' limits are in simulated time |
| 853bad28: three tests of term starts [avoid an election's save](bugs/recovery-repeats-version.md) | Their assertions are unchanged, and they arrange the same state by other means. The count of saves is now taken after a shutdown instead of a crash |
| fa6de169: a witness test compares the oldest member set instead of the epoch | A completed change that omits a member replaces that set. The epoch also rose for a change that had only begun, which is allowed |
| a8f2a5b4: an adoption test waits for a rebalance's deletes | The final count is unchanged, and the wait is a further assertion. It no longer loses the majority with such a delete pending, whose copy a recovery rightly retains |

## The layout is not enforced at once

Each server enforces `object_layout` [once it has the new map](bugs/plaintext-after-layout-change.md), which can be after the change has returned.

- A writer with the old map left a plaintext fragment on a disk in 3 of 310 runs. A new client had the old map in 0 of 300, so the restored tests can fail only if both happen.
- `TestShardRefusesNewPlaintextInObjectLayout2` failed 3 of 300 runs, because the shard's leader accepted the commit. It now waits for one heartbeat first, and passed 1,200 of 1,200.

To remove both, the change must wait until every server that is up has the map.

## With tunnels allowed

One run allowed tunnels in every simulated cluster. 1,308 tests passed, and these seven failed, which pass with the default. Their causes were not examined.
The count is a lower bound: the last of them ended `./client` with a panic, and `./test/metadata` was stopped after 225 s, which left at least 274 tests unfinished.

- `./internal/gateway`: `TestOldPresignedPutNeedsNoControlGroup`, `TestPromiseRefusedCopyRetryFencesFirstTry`, `TestRefusedCompletionRetryFencesFirstTry`, `TestVersioningIsReportedOnlyOnceEveryShardAppliesIt`
- `./client`: `TestTraceNamesDelayedLeaderOfInlineObject`, `TestSlowRequestLogIgnoresSlowSource`, `TestUndeletePrefixContinuesAfterManifestExpires`
