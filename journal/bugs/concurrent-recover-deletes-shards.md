# A run of `recover` acted on an outdated survey

The tester of backup and recovery, a model, let one run wait 5 s for two silent addresses while another run recovered the cluster. The first
then installed a map that lacked the new generations. All three metadata servers quarantined their stores, and 40 of 60 objects were gone.

**Cause.** Nothing ordered the maps that runs derive without the control group. Each took effect on every node that received it, and
the coordinator's wall clock chose the winner. Three other bugs have this cause: [a split map](concurrent-recover-splits-map.md),
[an abandoned map](abandoned-recover-reverts-map.md), and [one from a fast clock](failed-recover-with-fast-clock.md).

**Fix.** The witnesses agree on each recovered map by Paxos, in package `ballot`; [the manual](../../docs/internals/recovery.md#ballots) has the rules.
The control group also skips the assignment of a shard whose record, or that of one of its servers, has changed since the survey began.

## Safety argument

1. *Decided maps form one line.* A map is installed only after a quorum has accepted it. Each later ballot hears from a member of that quorum, and
   proposes that map or one derived from it, with a higher epoch. So that member never again holds a lower epoch, and the map is never dropped:
   that takes a quorum with lower epochs. Distinct decided maps thus have distinct epochs and replica IDs, whatever the clocks say.
2. *A decided map omits nothing that a control group commits later.* Its run prepared, and then saw that group without a majority. The group can regain one in three ways.
   - Servers start. One that asked its witnesses before the promises was answering when the survey began, and the survey waits for its replicas. Any other
     sees the open ballot, since its majority intersects the quorum, and its co-voters have promised. It decides a higher ballot before its replicas start.
     That ballot installs the map if it may have been decided, and otherwise overrides it on a quorum.
   - Another run activates a replica. Its server promised before the survey, and activates nothing until a ballot at least as high is decided.
     The promise and the activation exclude each other.
   - Paused or partitioned servers continue, against step 1 of the procedure. They close the ballot at their next poll of a witness that has it open.
     If the map may have been decided, their changes until then are lost, as after a finished run.
3. *A shard is activated under a decided map,* after a survey that began after the fence.

The argument assumes that the storage servers keep their `ballot` files, as it did for their cached maps.

**Cost.** Three new methods, and a file on each witness. A recovery of the control group takes one more survey, which is 5 s if an address drops packets.
`recover` and all servers that answer it must be v0.4.0. While a ballot is open, a starting metadata server needs a majority of the storage servers.

**Rejected** by reasoning. A base epoch in `INSTALL_MAP` does not stop a map that only an isolated node has. A lock without a stored map
leaves returning servers unable to tell whether a map exists, so they would wait for an operator.

**Tests.** `TestOutdatedSurveyRecoversNothing`, `TestAssignmentSkipsAShardWhoseServerHasReturned`, those in `agent/ballot_test.go`, and the seeded
`TestConcurrentAndInterruptedRecoveriesUnderLoad`.
