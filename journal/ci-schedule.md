# The schedule of CI

**Problem.** `.ci/run` took about 30 minutes on 32 cores. Its suites ran in five stages, one after another. Only three race packages had a process per test,
each with its own limit of 16, and the others used one core each. The target is 15 minutes, with the same tests.

## Measurements

One run of the new schedule in a clean clone, with a warm cache of the dependencies. **All figures were taken under load:** other work kept the load average of the 32 cores
between 85 and 120, and the run got 12 cores on average. So the wall times are upper bounds, and the processor times are probably high too. No run was made on an idle machine.

| Step | Cores | Wall, s | Processor, s |
|---|---|---|---|
| The race variant's build; until the other builds and the installation have ended | all | 76; 127 | not separated |
| `test` | first half | 495 | 2,880 |
| `race-other`, 1,579 tests | first half, after `test` | 447 | 2,937 |
| `known`, then `clients` | second half | 208; 142 | 156; 343 |
| `upgrade`, then `devices`, then `release` | second half | 334; 117; 44 | 454; 121; 96 |
| `race-faults`, one simulation | one | 1,141 | 818 |
| `race-simulated`, 385 tests | idle time | 1,357 | 7,783 |
| `lint`; `model` | low priority | 262; 51 | 411; 65 |
| The whole run | | 1,437 | 17,090 |

The processor time fills 32 cores for 9 minutes. So on an idle machine, the longest step should be `race-faults`: about a minute of building and 11 to 13.5 minutes
of one core (670 and 803 s in two runs). **That gives an estimate of 12 to 15 minutes.** Only a shorter simulation, or a race detector that works with `testing/synctest` on several cores, can lower it.
**The estimate was too low.** On an idle machine at `b1ec15f`, every other step had ended within 15 minutes, but `race-faults` still ran after 18. Its simulation has
gained runs, rollbacks and the witnesses since. The target is missed until that one simulation is divided into shorter seeds with the same faults.
On two cores the steps run one at a time, and the same processor time takes over two hours.

## Options

| Option | Result |
|---|---|
| Start everything at once | Rejected without a run. `make test` and the race tests each fill every core, and one late heartbeat can fail a rolling upgrade. |
| Separate stages for the suites that wait and those that compute | Rejected. The waiting suites use under 3 cores for 8 minutes. |
| Two halves of the cores by `taskset`, and `SCHED_IDLE` for the tests in simulated time | Chosen. A waking server preempts such a test at once, and starvation cannot fail it before its timeout of 45 minutes. Go and `nproc` follow the affinity, so each half limits its own parallelism. |
| Background jobs of the shell | Rejected. They inherit an ignored SIGINT, which the tests of Ctrl-C need. `make` has the dependencies, the output and the signals already. |
| A limit of processes per race package | Replaced by one queue, which bounds the total. A process per test adds the race detector's second of sleep at exit. |
| A list of the slowest tests, to start them first | Not kept. Replaying the measured times on 20 cores, `race-simulated` takes 535 s in source order, and 508 s with its three slowest tests first. Both are below `race-faults`. |
| `GOGC=400` for the race tests | No gain: 18.0 to 19.5 s against 16.7 to 18.3 s for one test, in three runs each. |

Concurrent `go` commands each compile a package that is not cached yet, so the three shared variants are built first. The test clusters' binary now has `-trimpath`,
which makes it the variant of the Linux archive and of the earlier releases' builds.

## The race simulation after packs and rewrites

With packed runs, `publish --until` and rewrites in its workload, the one simulation of `race-faults` took over half an hour, and CI 2,231 s. Without the race detector it passes in 94 s,
and its profile is flat. That profile misled: `perf` on the race binary showed **52% in `debug.Stack`**. In race builds, Pebble records a stack trace for each table that a read opens,
only for the message about a leaked iterator.

| Option | Processor seconds of the longest test, on a loaded machine |
|---|---|
| One simulation of 11 minutes, with a lease of 5 minutes | about 2,600 |
| Several of at most 3 minutes, with a lease of 30 s | over 1,100, because each has the final checks |
| The same with a copy of Pebble that omits the trace. Chosen | 490 |
| `-overlay` in place of the copy | Go refuses it for the module cache |

The race detector now sees 15 minutes of faults in place of 11, on several topologies, with TLS, flash, zones and a recovery, which it did not see before.
The long faults still outlast the lease and the repair delay. The simulation with default timers is unchanged in `make test`.

**Review.** A model that had not made the change found every check and limit unchanged, and Pebble's copy different only in that trace. One thing is lost: the race detector no longer sees the default timers.
It did not run the race simulations. `TestSimulationWithDefaultTimers` has since restored one with the default timers. It took 906 s of one core, and is the longest test of CI.

## The processor time is the limit

The run had grown to 1,159 s, with `test` and then `race-other` as its critical path. Two runs on an idle machine of 32 cores followed, each in a clean clone, with the
dependencies installed and compiled, but not those of `lint` and `archives`. **Neither is a complete, passing run,** and one run of each gives no range.

| Step | First run: wall; processor, s | Second run, with the present schedule |
|---|---|---|
| The shared builds | 87 | 68 |
| `test`, without the simulated packages | 481; 3,939 | 474; 3,675 |
| `simulated`, those packages, at a low priority | 679; 2,300 | 561; 1,776 with `GOGC=400` |
| `race-other` | 490; 5,621, on the first half | not run, since two unrelated tests had failed in `test` |
| `race-faults` | 749; 3,626 | 668; 3,206 |
| `race-slowest`, 17 tests | part of the next | 506; 2,599 |
| `race-simulated` | stopped unfinished; over 10,270 | 864; 6,928 |
| `lint` | 362; 1,162 | 343; 817 with `GOGC=400` |
| All cores are busy until | 1,030 s | 715 s |
| The end | stopped at 1,150 s, with two tests running | 911 s, of which the last 170 were one test that `race-slowest` now has |

The steps that did not change were 7 to 20% cheaper in the second run too, so most of the difference in processor time is that of the hosts, and the gain of `GOGC` is not separated.
`race-other` adds about 5,000 s, or 160 s of 32 cores. **So the estimate is 880 s on the faster host and 1,000 s on the slower one.** The cores are then never idle, and each further 32 s of tests add a second.

| Option | Result |
|---|---|
| `TestSimulatedCluster` in parallel with the other simulations, and the packages under `test/` first | Kept. With the simulated packages in a step of their own, `test` fell from 656 to 480 s. It now waits for `TestProcessCluster` and then the longest simulation. |
| `race-other` on both halves, after the other suites with real timers | Kept, and not measured. On one half it ended after 1,060 s. |
| A higher priority for the slowest race tests | Kept, although the list was rejected above. At the idle priority a test gets a fifth of a core, so one of 300 s ends alone, minutes after the others. |
| A sleep of 50 ms in place of 1 s at the exit of each race process | Kept. By arithmetic, it frees 2,400 s of the queues' slots. |
| `clear_shadow_mmap_threshold`, huge pages for the shadow memory, `GOGC=50` or `400` under the race detector | No gain beyond the noise of a loaded machine: 6.7 to 7.7 s of user time for one test in each variant, and 186 against 191 s for one simulation. |
| A cheaper harness | None found. In `perf`, the simulated network and file system take 2 to 4% each, and the rest is spread over the idle timers of the servers. |

`TestInterruptedRestoreIsRepeatable` is slow because the cluster map grows with its interrupted recoveries, to 3,337 nodes and 154 KB.

## The mutants

The groups of mutants ran one after another, each with a few builds. They now share one queue. The first whole run in a long time found:

| Mutant | Cause | Fix |
|---|---|---|
| `closed-lookup-batch`, `abort-manifest-uploads` | They matched the source, but no longer compiled. | `make test` now type-checks each changed file. |
| `unrecorded-removal` | Its test depends on an election, and passed once in ten. | Ten runs in place of two effective ones; 56 of 100 detect it. |
| `claim-confirmation` | 14 runs of `depose-leader` missed it. The successor's announcement reaches every client before a stale lookup can start. | The fault `hidden-successor`. On a loaded machine, 1 of 2 simulations and 1 of 5 runs of processes detect it, so it gets 30 seeds. |
