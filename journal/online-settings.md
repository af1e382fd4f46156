# Changing the coding, the rack rule and the replica count online

**Problem.** They were fixed at creation, and a cluster that grows from 12 servers to 1,000 outgrows all three. Stripes already carried their own k and m, and Raft already changed members.
What remained was each place that read the setting as a fact about stored data. [The manual](../docs/internals/redundancy.md#settings) has the safety argument.

## What assumed a constant

| Place | With a changing value | Now |
|---|---|---|
| The witnesses' quorum came from m | After a lower m, a save on 3 of 6 counted as one on 4, so `recover` could miss a hidden one | The group records its m, and changes it through a joint group |
| A commit needed exactly m parity fragments, and was refused outside the log | Every write in flight failed, and the retry of a committed one could not learn its outcome | At least m, a grace period, and the fence of relabeling |
| Maintenance allowed m machines | Too many after a higher m | The lowest stored parity count |
| Maintenance took the map's replicas for the voters | From five to three, it allowed stopping three of five voters | Refused during the change |
| A drain needed k+m machines | After a narrower coding it could never end | The widest stored stripe |
| An upload cut all its stripes by the k at its start | After a lower k, fragments exceeded 4 MiB | Each stripe is cut by the present k, and staged with the k that it needs |
| A rewrite could keep its stripe's coding | It could add a stripe below m behind a scan | At least m, checked at its commit too |
| Re-coding skipped a stripe that did not fit | A full stripe of layout 1 has no room for the header, so 8+3 could never become 8+4 | Such a stripe gets a larger k |
| The index gave a stripe with one lost fragment the priority m − 1 | **A bug before this work:** a round skipped each stripe whose own priority was later. So a bucket that was re-coded to more parity than the cluster's was not repaired after one loss | A rebuild's priority is at most that estimate |

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How the cluster knows its weakest stripe | A counter for each coding in each shard's state. It is exact, but changes the apply path, and needs a scan for existing rows anyway | A scan behind the existing placement fence. No log entry changes |
| Writes in flight | Refusing them at once: a gateway cannot read its source again. Accepting them by the leader's clock alone: a scan could then miss one | A grace period that the map ends |
| Whether `--coding` re-codes | Always: that rewrites 30 PB without being asked | `--recode`, and `status` says what is tolerated without it |
| Which stripes must fit | Every stored one, at first. A cluster that had lost a machine of its 11 could then not change to 7+3 in order to write again | The stored ones only for more parity or a lower rack limit |
| A lower rack limit | A mechanism of its own, with a sequential scan | Relabeling every server. It reads each stripe through the index, which is slower |

## Cost at 1,000 servers with one down

A change of the coding is one record of the map, and 40 bytes in each shard's report while it lasts. A lower rack limit changes every node's record twice.
A storage server that is down delays neither a scan nor the bound. A metadata server that is down keeps `replica_count` marked as changing until it returns or is replaced.
These follow from the code, and were not measured at that size.

## Review

A model that had not written the code read it with the manual's argument, and tested it on processes. It found no defect in the bound, its fence, the retry of a commit or the witnesses' recorded m.
In 182 changes of all three settings under runs, S3 parts, slow pipes and a client of v0.4.0, no write failed and no read was wrong. A restore from before a re-coding lost nothing.
The argument for replicas held for machines, [but not for zones](bugs/replica-count-passes-through-four.md), and that for the rack rule [omitted restores](bugs/restore-undoes-rack-rule.md). Both are fixed.
The manual's advice to raise M was incomplete for stripes of layout 1, and no check refused the coding that was too small for them. [Larger fragments](recoded-fragment-size.md) have replaced that advice.
It did not check old disks during a change of the replica count, the witnesses' model with two values of m, the estimates of space, or any cluster above 22 nodes.

A second model reviewed those two fixes by reading. The loop over a group's members ends, checks the quorum at each step, and Raft promotes both learners in one joint change. The repeated relabeling only adds a fence, a scan and moves.
It fixed two cases in which `status` overstated. A recovery of the control group could lose a higher rack limit, under which stripes had been placed; it now relabels every server if there is a limit, at the cost of a scan of all stripes.
And while two voters were leaving and a member was down, the group counted as 4 of 5 instead of 2 of 3. Two [further cases](bugs/status-overstates-tolerance.md) were fixed later.

The harness's `settings` fault now lowers the rack limit too. It raises none: a repair could then put m + 1 fragments in a rack that another fault destroys.
