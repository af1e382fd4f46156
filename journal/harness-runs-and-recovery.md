# Runs, rollbacks and recoveries in the fault harness

The harness checked single keys. It never published or removed a run, never lost a metadata majority, and kept every rollback some
seconds old. Those are the places where v0.4.0 was known to lose data, and the storage of runs is about to change.

## Runs

| Option | Verdict |
|---|---|
| Record the puts and deletes that `Publish` makes, and check each key | It ties the check to one object per file. |
| Read the manifest and then its files, as an invariant | A concurrent removal makes that fail legally, and it cannot see a lost publish. |
| A register per prefix, which `Publish` sets and `DeletePrefix` clears | Chosen. It uses only the replies of the public calls. |

Each read states which values the register may have had. A missing file counts as "unpublished", since a removal deletes the manifest first.
A call in doubt may take effect at any later time, except that a failed removal cannot follow a publish that began after it.
It is a step only where it changes the register, which keeps the search small.

A concurrent removal and publish excuse almost any missing file in that model. So a second rule needs no order: nothing is missing between
two replies with one manifest version. 
| Mutants of the protocol of commit and removal, up to 6 seeds each | Result |
|---|---|
| Nine, in simulation, with commands at random delays of 1 to 100 ms | Four were found. The three of renewals, `version-condition` and `intent-directories` were missed; `TestRunsSurviveRacingCommands`, which holds single requests back, covers them. |
| `intent-abort` on real processes, likewise | Missed by all six seeds. |
| The same, with a removal that starts from the publisher's progress | Found by the first seed after 9 s, and in simulation after 636 calls instead of 6,254. |

## Rollbacks

Each fault stops a minority, takes a snapshot of a running server, commits past it, and restarts from the snapshot. Runs that lost an acknowledged write:

| Fault | Before the [fix](old-disks.md), simulated | Before it, on real processes | After it, simulated |
|---|---|---|---|
| `rollback` | 6 of 6 | 0 of 2 with a think time of 10 ms; 1 of 3 with 2 s | 0 of 7 |
| `rollback-failover` | 6 of 6 | 1 of 2 | 0 of 7 |
| `rollback-power-loss` | 6 of 6 | 2 of 2 | 0 of 7 |

Load hides the bug when all servers return, since a co-voter saved its knowledge of the server with its next log write.

## Recovery

| Option | Verdict |
|---|---|
| A fault of a round, like the others | Every check of the workload assumes that no write is lost: the prober, the watchers, the undo clients and the resolves. Each would need an exception, which would weaken it in all runs. |
| Only recoveries that lose nothing | It tests none of the promises about lost writes. |
| A last phase with its own load and checker | Chosen. It starts from a cluster that has been through the rounds' moves and replaced disks. |

To say which writes the source has, the harness could read the survivor's log index. It instead stops a minority and commits once in each shard.
That needs every remaining replica, so the survivors then have all earlier writes.

Two wrong guesses. The rule of one manifest version does not hold across a recovery: a manifest on a surviving shard was read before the assignment,
its lost file after it, and a concurrent publish restored that file before the check of the runs. The rule now exempts only a read that misses a file between the loss and the return of `recover`.
And `Publish` seemed unable to rewrite an unreadable file under a deadline. It waits 30 s for the fragments first, and the harness had given it 10 s.
