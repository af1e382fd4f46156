# A leader's crash lost the reopen by a reader's own put

- **Found by** a model that read the metadata server's code. It was reproduced in the simulated cluster only.
- **Symptom.** A reader overwrote a key that it had opened, and the leader crashed right after the reply. A later range of the
  new content got a needless 412. No bytes were mixed, since the outdated session admits only the content that the reader had read.
- **Cause.** That reopen was copied to the other replicas in the background.
- **Fix.** The reply waits for a majority, as for every other reopen. The background queue is gone.
- **Safety.** Only the reply is delayed. It reports the commit even if the exchange fails.
- **Cost.** One round trip for a put that moves a session.
- **Remains.** The 412 stays possible if that exchange fails, or if a new leader lacks the session at the commit. A HEAD ends it.
- **Test.** `TestReopenByOwnWriteSurvivesCrashRightAfterReply`.
