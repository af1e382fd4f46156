# Fault testing

The checks were written from the promises, by an author who had written none of the store. `docs/internals/testing.md` describes the result,
and `bugs.md` what it found.

## Linearizability for 10 million operations

Porcupine's search is exponential in the number of concurrent operations, and a write in doubt stays concurrent with everything after it.
Three things remove that cost.

1. Every write ID is resolved before its key is checked, so no operation is open and every commit has a version.
2. Versions give the order of the writes. The model accepts them only in that order.
3. Reads of one version commute, so the model accepts them only in the order of their calls, and the next write only after all of them.
   Reads of an absent key form one such chain across all deletes: if a later call fits an earlier absence, the earlier call fits it too.

The state is then three counters. A test decides 600 mutually concurrent operations, legal and illegal, in under a second. A reduction that
excluded a legal history would raise false alarms, and one that admitted an illegal history would hide bugs, so a property test compares the
verdicts with a plain register on 3,000 random histories. Keys rotate, and are checked while the run goes on.

An S3 listing has no versions. Giving each put of a key its own size identifies the entry without trusting an ETag.

## Where faults are injected

| Option | Verdict |
|---|---|
| a proxy between the processes | not built: it cannot tell who is calling, and doubles the system calls |
| firewall rules, FUSE, device-mapper | not built: they need privileges, and nothing is shared with the simulation |
| wrappers around the node's injected network, file system and clock | chosen: the same code runs in both settings |

A kill leaves the page cache, so it cannot test an fsync. An in-memory file system inside the process would lose everything to a real
SIGKILL. The wrapper instead keeps an undo record for each unsynced change of the real files. Syncs on tmpfs return at once, so they are
slowed by up to 20 ms just before the cut. In 12 runs, 99 of 165 cuts met unsynced writes.

Repeating any request would break the meaning of `ErrUnavailable` without a bug: the copy of a refused commit could be accepted, and
neither TCP nor the client ever sends such a copy. Only answered requests and one-way frames are repeated.

## Wrong guesses

- **A fault every few seconds of simulated time finds races.** With two calls a second, almost no call is in progress when a fault begins.
  Each injection and each undo is therefore preceded by a burst of calls.
- **`kill-client` is a harmless background for the abort-fence mutant.** Six simulated seeds missed the mutant, because every client that held
  a commit for five minutes was killed first. The read after a late commit also had a 200 ms timeout, which ended before the client's 5 s of
  retries and so looked like unavailability. That read now waits 10 s.
- **A fixed duration gives a fixed amount of testing.** One 13-minute outage filled a whole simulated run, which then failed its own coverage
  check. A run now has at least ten rounds.
- **Orphans can be counted after healing.** Healing took 17 simulated minutes in one run, and the single count that followed met fragments
  that had just been queued for deletion. The count now starts when the load stops, with the same limit.
- **`fsck` should start repairs, to shorten the runs.** It was written and removed: the harness runs `fsck`, so it would no longer have shown
  that the audits find damage by themselves.
- **The final check is soon enough.** The empty-disk mutant makes Raft exchange rejections without a pause, and ten rounds took minutes. A
  cheap check for a version that goes back now ends the faults early. The mutants must still be caught by the full checker.

## Review of the changes to the harness

A model that wrote neither the store nor the harness read every commit to it up to `bdd12a8`. The failing runs were not repeated.
`test/history` changed only by a promise's name and a test's style, so the checker is as it was.

| Change | Was the test wrong? | Is it as strict? |
|---|---|---|
| Close a failed simulated node (`f201892`) | Yes: a real process exits | Yes: the exit is still reported and evaluated |
| Restart a server when its disk errors end (`53a3308`) | Yes: more than m servers were down, and the harness counted fewer | Yes: the restart moved; no limit or excuse changed |
| Recognize the clock refusal through S3 | Yes: it is a documented refusal | Yes: a refused write must still have no effect. The fix precedes the first commit, so only its result was read |
| One resolver per write with an unknown outcome (`e967379`) | Yes: the harness let the IDs expire | Yes: retention and worker count are unchanged, and an undecided write still fails the run |
| Count orphans from the end of the load (`a307a9b`) | Yes: the count began after healing | Stricter: the extra time past the limit is gone |
| At least ten rounds (`d5f7d0c`) | Yes: one outage left a run without coverage | Yes: the coverage check is unchanged, and rounds are only added |
| Abort-fence mutant: other faults, a 10 s read (`85853b8`) | Yes: it missed the mutant | Stricter; the same violation is required |
| Only impairments of the last 10 s excuse `ErrUnreadable` (`85853b8`) | No failure | Stricter |
| Accept `ErrWriteIDExpired` when a settled write is resolved again (`85853b8`) | Only with the 48 s retention | **No:** it applied to every run. It is now limited to runs with a short retention |
| Accept `ErrWriteIDExpired` through S3 (`85853b8`) | Yes: status 500 is its mapping, and native calls already accepted it | As strict as for native calls: the outcome is unknown and must be resolved |
| Count `ErrUnavailable` of a publish with `Until` as an unknown outcome (`7495d25`) | No: it hid [a bug](bugs/until-forgets-unanswered-commit.md) | **No.** It is a refusal again |
| Change the prefix at the listing after all renewals (`cd92d75`) | Yes: the renewals had become concurrent | Yes: the assertions are unchanged, and fail if the change is never made |
| Three metadata servers for two scenarios of slow copies (`47dec12`) | Yes: they stalled before the code that they cover | Yes: the assertions are unchanged |

No check compares that error with the age of the ID, so a premature expiry shows only if it leaves a write undecided.

## Observations that break no promise

- A shard leader whose clock is more than an hour behind refuses correct write IDs as being in the future. The error is `ErrInvalidArgument`,
  or status 400, which blames the caller and is not retried.
- Each read of a stripe with more than m missing fragments makes its shard try a rebuild and log two warnings: 13,000 tries in 140 simulated
  seconds with the fsync mutant. The queue of reports is bounded, but their rate is not.
- At the default timers a replaced disk stays draining for minutes, and a fragment that only `fsck` has found corrupt waits for the next audit.
