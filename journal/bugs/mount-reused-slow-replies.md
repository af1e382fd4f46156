# The mount reused slow replies beyond its guarantees

Found by a reviewer, a model, before the release of [the change](../mount-round-trips.md) that caused it. With replies that took 0.5 s, a listing omitted an object for 0.55 s after its put,
and a mount of one run showed that run for 0.52 s after its removal. The guarantees are 0.3 and 0.2 s, and v0.5.0 met them in the same tests.

**Cause.** `allowAge` accepted each observation until 0.1 s after its arrival, and each one in flight, whatever its start. In v0.5.0, only the kernel's cache had such a period,
and it holds neither listings nor the entries of a mounted or copied run. The change's test delayed only requests, whose replies describe a recent state.

**Fix.** `allowAge` counts only from the start of a request. `allowOuterDirectoryAge` keeps the 0.1 s for the directories outside runs and at their roots, which the kernel of v0.5.0 cached that long.
Like the kernel, it requires that the reply has arrived before the call.
That excess was [removed later](mount-cached-slow-lookups.md), although each system call with an absolute path then waits for a request once those take over 0.2 s.
v0.5.0 showed a removed run for 0.5 s through a path of one directory. A longer path was current there, since its entries expired during each other's lookups.

**Cost.** If listings take over 0.3 s, each listing of a run's directory waits for at least the excess. If lookups take over 0.175 s, so does each path in a mounted or copied run. In v0.5.0, both waited for a whole request.

**Tests.** `TestSlowRepliesDelayNoObjectBelowARun`, `TestSlowRepliesDelayNoRemovalOfTheMountedRun`.
