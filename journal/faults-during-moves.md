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

## Wrong guesses

- Bursts alone found nothing, probably because the acknowledgements of a write and of the step then arrive together, so that no write
  falls between the step's entry and its commit. The delay and the healing were added together, and not measured apart.
- Without healing between rounds, the damage limit chose the same server again and again, and a server that was just emptied leads nothing.
- The timeouts looked like a hang of the simulator. They followed the election of a leader with an outdated configuration: the replicas
  then retransmit without a pause, and a simulated second took seconds of CPU. Metadata links now carry 10 MiB/s.
- Removing only the commit index from appends was not found in 6 simulated seeds, since votes now spread that index too. The mutant removes both.
