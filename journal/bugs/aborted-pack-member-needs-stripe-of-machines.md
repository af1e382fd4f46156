# A packed file that never committed keeps its space while too few machines are up (open)

Found by a reviewer (a model). With 4+2 on six machines and one of them down, none of eight such packs was rewritten in 10 minutes. So the other five kept that space beyond the 15 minutes of P6.

**Cause.** The file shares its fragments with committed ones, so only a new stripe frees it. That needs k + m machines, like a put.

**Why it is open.** Fewer parity fragments would weaken saved files. Fewer data fragments keep them safe, but 3+2 is larger than the 4+2 stripe unless a tenth of the pack is dead, and it would stay so. That was not tried. Puts of full stripes are refused during the same outage, and the space returns when it ends.

**Test.** `TestKnownIssueAbortedFileOfPackWaitsForAStripeOfMachines`.
