# Tests that were loosened

A model that had made none of these changes read each, and asked whether the test is as strict as before. It restored the strict form where the code passes it.
The counts are runs on a loaded machine, in simulated time unless stated.

## Restored

| Change | What was lost | Now |
|---|---|---|
| ca4b0746: the tests of `verify` and `undelete` kill m+1 storage servers instead of all | Nothing required that a failed lookup is not reported as a difference or a missing version | Both go on to kill all servers, and require `ErrUnavailable`. Each passed 50 of 50 |
| ca4b0746: the refused put has a full stripe, and the read lacks only m+1 servers | A small put and a read without most storage servers | `TestClientThatReachesFewStorageServersWritesAndReadsNothing` cuts only the client off, so that lookups succeed. It passed 20 of 20 |
| 05b0f5b3: two encryption tests refresh the writer's map after the change of `object_layout` | A new client's first put was not checked | Both use a new client again, and passed 1,060 of 1,060 |
| 05b0f5b3: the upgrade test repeats a put until it is encrypted | The first put after `settings --object-layout 2` | That command now [waits for every node](bugs/plaintext-after-layout-change.md). The first put must be encrypted, and the first one of v0.4.0 refused. It passed its one run on real processes |
| 7179f0df, d96f1898: the overload test and the failover test exempt the witnesses' polls from the packet rate | Each storage server had 3 more packets a second | No exemption. Each passed 690 of 690 |
| d088b62b: two tests of a killed publish require one kill after the commit record instead of four | Kills by absolute index could skip most of the commit, since the number of earlier requests varies | A second series of kills counts from the first `CommitMembers`. Both require four again, and passed 10 of 10 |
| 367ea694: a client test repeats a command whose output has [the AWS CLI's race](bugs/aws-crt-race-fails-client-test.md) | The failure of another file in the same command | The command is repeated only if no transfer has failed in another way |
| 3255c2fb: the [orphan check](bugs/orphan-check-counts-rebalancing.md) limits each orphan's age | Endless moves passed, since each orphan is young | After random faults, `TestSimulatedFragmentMovesEnd` requires four rebalancer cycles without a move. It failed for a rebalancer that was patched never to end. The other simulations lack this check |
| [Race simulations](ci-schedule.md) have 3 minutes of faults and a lease of 30 s | The race detector never saw the default timers | `TestSimulationWithDefaultTimers` runs the first seed in full. One such run passed, in 906 s of one core |
| 8ee42c36, 70a3ece9: under `-short`, two tests of the mirror are smaller, and one of the secondary domain has two of its six layouts | The race detector saw no concurrent copies of different counters or runs | All three have their full form. Under the race detector the mirror's passed 3 of 3, in 550 s together, and the other its one run, in 630 s |
| Simulated clusters refuse [tunnels](tunnels.md) by default | Most simulated tests had one path to each server, unlike production | They allow them; see [below](#tunnels-in-simulated-clusters) |

## Still weaker

| Change | What is lost | What prevents the strict form |
|---|---|---|
| ca4b0746, d88aeb54: four tests require `ErrUnreadable` with m+1 servers down instead of most, and first wait for a full witness group | A read while most storage servers are down, and a second failure while the group is small | [Lookups need that quorum](bugs/lease-refuses-reads.md). With all servers killed, each of the four fails with `ErrUnavailable` |
| 6b164627: the harness exempts calls during a recovery from the rule of one manifest version | A read that begins between the loss of the majority and the return of `recover` may miss a file of a manifest that keeps its version | A publish may restore a lost file before the check of the runs, so that the manifest is never renamed. The exemption covered every call of that period, and now covers only those reads. The narrower form passed 24 of 24 simulations |
| d96f1898: the stall test exempts one poll a second on each link | 3 of the 15 packets a second during the stall | Without the exemption it failed 1 of 770 runs, with a put refused as overloaded. With it, 0 of 600. The puts have the capacity that they had before the polls existed |
| ae0311fd: `TestEqualPacketLossRarelyDegradesServer` allows 4 degradations in 40 trials, where one trial allowed none | A rate below about 5% is noticed less often; a higher one more often | The detector [degrades a server in about 1 of 300 trials](bugs/heavy-loss-hides-degradation.md), so the single trial failed at that rate |
| 3255c2fb: the fixture may have 3 MiB instead of 2 | Only a limit on the repository's growth; no check of the product | The fixture now holds runs, and has 2,805,390 bytes |

## As strict as before

| Change | Reason |
|---|---|
| cc30930e: a race test's timeout is 75 minutes instead of 45 | It bounds real time; the simulations' limits are in simulated time |
| 853bad28: three tests of term starts [avoid an election's save](bugs/recovery-repeats-version.md) | Their assertions are unchanged, and they arrange the same state by other means. The count of saves is now taken after a shutdown instead of a crash |
| fa6de169: a witness test compares the oldest member set instead of the epoch | A completed change that omits a member replaces that set. The epoch also rose for a change that had only begun, which is allowed |
| a8f2a5b4: an adoption test waits for a rebalance's deletes | The final count is unchanged, and the wait is a further assertion. It no longer loses the majority with such a delete pending, whose copy a recovery rightly retains |
| ae0311fd: `TestMinorityAnswersNoForwardedLookup` repeats its partition | Each partition requires the refusal, and the test ends only after one in which the old leader outlasted the commit |
| 89ab1064: the tests of an unreadable ballot and of unreadable term starts expect errors | The node no longer gives up those files. The new tests require that it forgets no promise and discards no term start |
| d088b62b: three storage servers stop before the first is emptied | It removes a race with repair from the setup. The assertions are unchanged |

## Tunnels in simulated clusters

A build that logged each tunnel ran the 1,727 tests of the packages with simulated clusters, except the fault harness and the access tests, which had tunnels already. Seven failed.
In each, a tunnel had bypassed the test's fault on one link, and the answer was right for what then happened. None showed a bug. Another 89 opened a tunnel; those with a fault on a link were read, since they could pass without their race.

| Tests with `simcluster.RefuseTunnels` | With tunnels |
|---|---|
| `TestPromiseRefusedCopyRetryFencesFirstTry`, `TestRefusedCompletionRetryFencesFirstTry` | fail: the first try commits before the retry |
| `TestVersioningIsReportedOnlyOnceEveryShardAppliesIt`, `TestOldPresignedPutNeedsNoControlGroup` | fail: the gateway reaches the leader, and succeeds |
| `TestTraceNamesDelayedLeaderOfInlineObject`, `TestSlowRequestLogIgnoresSlowSource`, `TestUndeletePrefixContinuesAfterManifestExpires` | fail: the delayed request is repeated through a tunnel |
| `TestPromiseAbandonedHeadReopensNoSession`, `TestLagCoversCommitThatIsNotRead`, `TestRunsSurviveRacingCommands`, `TestCheckReportsUnansweredFragmentsAsUnchecked` | pass, but a tunnel bypasses the delay or the partition that they need |
| `TestServerWithoutWitnessesCountsTowardNoMajority`, `TestVerdictIsOutageWhileASoleVoterLacksItsLease` | fail, since a later change [renews the lease through tunnels](bugs/lease-needs-direct-links.md) |
| `TestServerWithoutGenerationLeaseLeadsNoShard`, `TestRecoveryRefusesWhileOneOfAllSilentVotersHasTheLease`, `TestUnreadableCachedMapIsNotReplacedByMapOfReplacedGeneration` | pass, but after that change no longer have their server without a lease |

`TestWritesContinueWhileTheLeaderReceivesNoStorageHeartbeats` would have passed without a handover, since the heartbeats arrive through a tunnel. It keeps its tunnels, and now requires another leader.

## Tests that had stopped detecting their mutants

| Test | Why the mutant passed | Now |
|---|---|---|
| `TestFailedReadAheadIsRepeated` | An idle sequence ends after 30 s and discards its read-ahead. A tunnel would bypass the fault too | It keeps reading, without tunnels |
| `TestZoneMayFailJustAsAnotherReturns` | The mutant's witnesses survive the loss of the one zone that the test stopped | It stops each of the two other zones |
| `TestRetriesOfReadsEvictNoRecord` | After its minute of failures, the log also counts as blocked | It requires the refusal at once, too |
| `TestNewClientGetsNoAnswerFromEmptyCluster` | The router checks a new client's first map too | The test is unchanged. The mutant removes the rule from both checks |
| `TestEachMemberNeedsItsOwnGrantAndIsAudited` | The mutant panicked instead of failing the test | The test is unchanged. The mutant checks only the first key's grant |

A model that had not changed them finds both at least as strict, and saw each detect its mutant.

No second model has read the last three rows.

In that run of `make mutants`, at b9781813 on an overloaded machine, the harness also missed two mutants in one of its two modes, and found each in the other:
`closed-lookup-batch` in 6 simulated seeds, and `commit-index-in-appends` in 30 seeds on real processes. The cause is unknown, and they were not repeated.

## Repetitions of the tests that had been unstable

| Tests | Runs without a failure |
|---|---|
| `TestOverloadIsRefusedAndEndsPromptly`, with the race detector | 315 with tunnels, and at least 227 before them |
| Nine other simulated tests, with the race detector | 32 each with tunnels |
| `TestRollingRestartFailsNoOperation`, `TestOutage` | 64 and 63 |
| `TestBenchWorkloads`, `TestProcessCluster` | 63 and 61, and **one failure each** |

Both failures were requests that timed out while the load average was near 550 on 32 cores. That this caused them is not confirmed.
The tests of upgrades, devices, S3 clients and known issues were not repeated.
