# The test of a busy Raft link's packets was flaky

**Found by** CI: `TestPacketsOfBusyRaftLinkDoNotGrowWithRequests` counted 2,296 packets, with a limit of 2,250.

It is no regression. In 36 runs each, the count was 1,967 to 2,228 on c4ae0f4, 1,956 to 2,211 on 76a04944 and 1,919 to 2,186 on e9e0e5d4. Each median was about 2,070.

**Cause.** The limit assumes that every proposal waits in a window, but a host opens one only while 8 proposals are pending. The test's 120 clients keep each host near that threshold, so a varying share of the proposals leaves at once, as designed. With a threshold of 1, the same load takes 1,172 to 1,290 packets. Twice the clients take 1,314 to 1,490.

**Fix.** Only the test changed. The same limit applies to the mean of four clusters with the old load, and to one cluster with 240 clients. It costs five simulations instead of one.

**Failed attempt.** 240 clients alone are less strict: they pass with half the delay between confirmation rounds (at most 1,596 packets) and with a window of 0.75 ms (1,866). The old load detects both (at least 2,324 and 2,435).
