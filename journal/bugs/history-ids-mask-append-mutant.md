# The history IDs masked the mutant for appends

A run of `make mutants` found no violation of durability or linearizability for `commit-index-in-appends/processes` in 30 seeds.
The store had no bug: the mutant had kept a new safety mechanism.

**Cause.** The mutant elects a leader with an outdated configuration, whose log lacks commits. A client observes the loss once that leader
commits, for which it needs the acknowledgement of a diverged replica. Since `8b65f852`, [the replicas compare history IDs](reused-term-joins-histories.md).
They drop these messages, log "a peer's log has another history", and suspend the group. The run then ends with a violation of watch or progress.
The mask is partial, and only a third of the runs diverge at all. The failed run of 30 seeds was not repeated.

**Fix.** The mutant also lacks that comparison, as it [already lacked](../faults-during-moves.md) the one of terms. The faults, the seeds and
the required violations are unchanged.

**Evidence.** All rows are runs on processes, without the topologies with TLS or five replicas. To get more divergences, a temporary fault
hid the commit of one enter-joint step in four from two of the three peers.

| Mutant | Temporary fault | Runs | With any violation | Of durability or linearizability |
|---|---|---|---|---|
| at `a019085a` | yes | 4 | 3 | 3 |
| with the comparison | yes | 6 | 4, each with that log line and a suspension | 2 |
| without only `contradictsID` | yes | 4 | 3 | 0 |
| without the comparison | yes | 6 | 3 | 3 |
| at `a019085a` | no | 3 | 1 | 1 |
| with the comparison | no | 15 | 4, of which 3 with that log line and a suspension | 0 |
| without only `contradictsID` | no | 3 | 1 | 1, in the final checks |
| without the comparison | no | 13 | 4 | 4 |

**Failed attempts.** Disabling only `contradictsID` left shards that committed nothing, probably because `admitHistory` still drops an acknowledgement
of a commit index that the leader's log does not hold. The temporary fault was not kept: at 4 in 13, the 24 seeds with a suitable topology
all miss less than once in 1,000 runs, and it would have changed the faults of every other test.
