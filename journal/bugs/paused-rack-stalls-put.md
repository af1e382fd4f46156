# A put waited 5 s for a paused rack

Found by pausing one of six racks of 1,000 servers. It repeats with 140 servers, and not with 30, where a client soon knows every paused server.

**Symptom.** A few puts took 5.1 s, in 2 of 2 pauses at 140 servers. No other fault took over 1.2 s.

**Cause.** The picker prefers a rack that is below its share of the stripe. The paused rack held no fragment, so half of the hedges of a
2+3 stripe went to another of its servers, which the client had not found unresponsive yet. A stripe had at most k+m hedges.
After five such draws, the put waited for its connections to fail, which takes 5 s.

**Fix.** A replacement avoids a rack in which two writes of the stripe are late and none has succeeded, unless no other disk is valid.
One late server is not enough, since every ordinary hedge would then narrow the spread. Beyond k+m hedges, a write is still hedged if its
server is unresponsive and another fragment is durable. That covers paused servers that share no label.

**Result.** At 140 servers the longest operation of three pauses took 485, 440 and 444 ms.

**Also.** While a rack was excluded but still up in the map, each stripe of 11 fragments scanned every disk for a rack below its share.
In a cluster of over 2,048 disks, the picker now takes the best of 256 draws.

**Tests.** `TestHedgesLeaveAPausedRack`, `TestHedgesContinueWhileTheirServersAreUnresponsive`, `TestPickBesideAnExcludedRackVisitsFewDisks`.

**Review.** A model that had not written the code read the fix, and found no defect: every pick still obeys the limits per machine and rack.
