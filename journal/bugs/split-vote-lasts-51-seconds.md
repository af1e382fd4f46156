# One split or lost vote left a group without a leader for 51 s

A lead from a tester, a model. In simulation, after ten failed terms, one more split vote or lost response left two healthy voters without a leader for 52 s.

**Cause.** The [wait for slow voters](slow-syncs-leave-no-leader.md) doubles with each term. A candidate waited it out although no vote could arrive.

**Fix.** During that wait, a candidate repeats its unanswered requests to live voters every 500 ms. The wait ends once all of them have answered.

**Safety.** A repeated request is a duplicate, sent in the same candidacy and after the same sync. Raft tolerates duplicates, and its safety depends on no timer.

**Cost.** Two messages a second for each waiting candidate and silent voter.

**Limit.** An election that needs one slow voter still takes several terms: up to 56 s in simulation if each of its log operations takes 2 s, and 170 s at 5 s: `TestKnownIssueElectionWithSlowVoterOutlastsRequestTimeout`.

**Tests.** `TestSplitVoteEndsWaitForVotes`, `TestLostVoteIsRequestedAgain`.
