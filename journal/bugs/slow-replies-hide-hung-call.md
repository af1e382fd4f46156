# Slow replies to other calls postponed the timeout of a hung call

Found by a reviewer (a model), before the change was released. In a simulation, a call that its server never answered had not timed out after 10 minutes, with a timeout of 3 s.

**Cause.** [A slow frame counted as progress](slow-link-counts-as-no-progress.md) of every call on its connection, since any of their replies might be behind it. Nothing ever excluded that.

**Fix.** A server sends replies in the order of their completion. So the reply to a call sent at time t proves that the server had answered no still open call by t.
Once such a reply shows that the server has held a call for 30 s, only that call's own reply counts as its progress. A report, a partial reply or the arrival of its request restarts the 30 s.
Slow replies can only keep arriving if new calls are sent, so the proof always comes. It needs no message, and works with a server of v0.5.0.

A server dropped all reports behind a backlog of replies, which the link's progress had hidden. It now sends one in 10 s, so a call in a working queue is never taken for hung.

| Rejected | Why |
|---|---|
| Count only the call's own reply | A reply behind a backlog of more than one timeout would fail again. |
| The server names the calls whose replies are queued | That message waits behind the same backlog. |
| A ping as the proof | Unsolicited pongs look the same, and a reply proves it without a packet. |

**Cost.** Two atomic stores for each reply, and one allocation for a call with link progress. A hung call beside slow replies fails after its timeout, plus 30 s, plus the link's backlog.

**Tests.** `TestUnansweredCallTimesOutBesideSlowReplies` was seen to fail without the fix, and `TestQueuedCallWithReportsWaitsBesideSlowReplies` without the reports behind a backlog.
`TestReplyWaitsBehindLongBacklog` and `TestLateReplyHasProgressDuringItsOwnTransfer` cover the calls that must still wait.

With a timeout of 3 s, the second test failed 31 of 450 runs. The simulated link delivers a write each second, and a check that sees a frame's end reports nothing, so a pong between two replies left a gap of 3 s.
The tests' timeout is now 5 s, which is still below every wait that they must outlast.

**Review.** A model that had not written the change found no defect in it. With the timeout of 5 s, three of four mutants failed their tests, and 600 runs of each test passed.
The fourth, without the progress of a reply's own transfer, passed with either timeout, since no call had overtaken that reply yet. The reply is now 1.5 s later, and that mutant fails.
