# A leader's crash let downloads mix versions

Found by the tester of the documented limits, a model. About 1 in 20 downloads that started just before the crash continued in
new content, since sessions were copied every 20 ms, after the reply.

The fix, its cost and its safety argument are those of [the lost pairs](range-guard-lost-pairs.md).

**Tests.** `TestReadSessionSurvivesCrashRightAfterOpen`.
