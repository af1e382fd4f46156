# At the descriptor limit, dials to servers that were down delayed all others

Found from a reviewer's lead (a model), before the change was released. Behind 10,240 dials to silent servers, a call to a healthy one waited 23 s.

**Cause.** A process with a full cache runs [128 handshakes at a time](descriptor-limit-stalls-process.md), in arrival order, and a silent server holds a slot for 300 ms. So the queue passes 427 such dials a second.
But each client dials a server that is down about every 6 s, to notice its return, and such a dial has no call that could abandon it. With 3,000 clients, one silent server demands more than that rate.

**Fix.** A dial to a server that its client has marked as down waits for one of 128 separate slots.

**Cost.** Up to 256 handshakes at a time instead of 128. A process below three quarters of its limit uses neither queue.

**Limits.** A client marks a server only after one dial has failed, so its first dial to each silent server still takes an ordinary slot.
Many silent servers still delay the dial that notices another one's return. A process without processor time still starts handshakes faster than it ends them.

**Test.** `TestProbesOfDownServersDelayNoOtherDial` was seen to fail without the fix.

**Review.** A model that had not written the change read it, and found no defect.
