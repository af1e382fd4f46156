# Faults during replica moves

The harness had passed 13 million operations on v0.1.0, which could lose acknowledged writes during a replica move, and leave a shard
without a leader if one server died during one. It had four gaps:

- It never added or drained a server, so replicas moved only after an emptied disk or a long outage.
- Its partitions held bytes back and delivered them later. No Raft message was lost on a live connection.
- It required progress only after every server was back, and then from any one shard.
- The workload has few hot keys at a time, so most shards had no write in flight during a step.

## Aiming

Steps are milliseconds apart, and a process polls its fault rules every 20 ms, so the sender's network wrapper decodes the outgoing
batches and draws the outages itself. They affect one group by default. Each moving group is then an independent trial.

All rows are simulated runs of the code before the fixes, with only the named fault. One topology in seven had TLS and finds nothing.

| Fault and design | Seeds that failed |
|---|---|
| `replica-move`: an outage of a random phase for each step and peer; 2 to 16 shards | 1 of 14, and 1 timeout |
| the same with 48 shards, brief outages before the entry and long ones around it | 0 of 28, and 2 timeouts |
| the same with outages of 50 to 150 ms or 3 to 6 s, and a bandwidth limit | 2 of 7, and 1 timeout |
| `replica-move-loss`: outages at all steps, the loss after a random one | 0 of 14 |
| outages only at the step of the loss, and links that deliver in bursts | 0 of 14 |
| the same with 48 shards and ten times the writes | 0 of 19 |
| the same with link delays of 80 to 200 ms, and healing after each loss | 8 of 28 |

The stuck groups of the last row showed both known states: a removed replica with the longest log, and a learner with it.

## Detection rates of the mutants

Independent draws for each peer rarely gave the one partition that matters, in which the leader keeps exactly one peer. Each row adds to the
previous one, and gives the runs that found the mutant. A run has ten rounds. The samples are small, and mostly omit the topologies with TLS or five replicas.

| Design | Appends: simulated | on processes | Votes: simulated | on processes |
|---|---|---|---|---|
| as above | 0 of 9 | | 4 of 12 | 0 of 15 |
| the loss 1.5 to 3 s after the step, 48 shards for votes, rarer outages at steps that keep the quorum, brief outages that drop one message | 1 of 6 | 1 of 4 | 3 of 6 | 2 of 4 |
| brief outages of 5 to 160 ms | 1 of 6 | | | |
| peers sampled systematically, one phase for a partition, long outages mostly at the leave-joint step; before a loss, no link-wide outage and mostly another server drained | 3 of 5 | 1 of 3 | 2 of 5 | 3 of 3 |

After a detection, the final checks waited 150 s for a stuck shard, and a simulation with diverged replicas ran for minutes. `--stop-after` skips them.

## The detection of lost commits masked the mutant for appends

The mutant elects a leader with an outdated configuration, whose appends contradict the commits of other replicas. Those replicas now
[suspend the group](bugs/short-rollback-loses-commits.md), mostly before a client observes the loss. The harness then reports a
violation of progress, which does not count, since the removal of the commit index from votes can cause one too. One run had missed
the mutant for 20 seeds. It now lacks that detection as well, and must still violate durability or linearizability.

| Simulated mutant | Runs | Detected | Only another violation | No violation |
|---|---|---|---|---|
| with the detection of lost commits | 20 | 1 | 2, of progress | 17 |
| without it | 19 | 4 | 1 | 14 |

That one run exceeded 10 min in its final checks, with tracing on a loaded machine, and wrote no report. The simulation of this mutant
therefore skips them after a violation of watch or progress too. Such a seed counts as missed.

The history IDs later [masked it again](bugs/history-ids-mask-append-mutant.md).

## Wrong guesses

- Bursts alone found nothing, probably because the acknowledgements of a write and of the step then arrive together, so that no write
  falls between the step's entry and its commit. The delay and the healing were added together, and not measured apart.
- Without healing between rounds, the damage limit chose the same server again and again, and a server that was just emptied leads nothing.
- The timeouts looked like a hang of the simulator. They followed the election of a leader with an outdated configuration: the replicas
  then retransmit without a pause, and a simulated second took seconds of CPU. Metadata links now carry 10 MiB/s.
- Removing only the commit index from appends was not found in 6 simulated seeds, since votes now spread that index too. The mutant removes both.
- Dropping only the append with the joint entry should have made the leader send both entries at once. It does, but with the exact commit
  index: a leader lets that index lag only after its next heartbeat, 100 ms later. The outage must also cover the next append.
