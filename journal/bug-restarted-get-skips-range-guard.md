# A restarted whole GET bypassed the range guard

- **Found by** a model that read the gateway's code. It was reproduced in the simulated cluster only.
- **Symptom.** A GET stalls for a read lease before its status, and the key is overwritten. The gateway answered 200 with the new
  content, also to a retry of boto3, which the guard must refuse, and to mc, without marking its size as old.
- **Cause.** The restart used `READ_STEP_NONE`, so that an abandoned request moves no session. That also skipped the comparison.
- **Fix.** The restart is a continuation. If the guard refuses it, the GET gets 503, and the client's retry is an ordinary request.
- **Safety.** A continuation returns only the session's content, and moves no session to other content.
- **Cost.** One retry by the client where the gateway used to return the new content. Buckets without the guard are unaffected.
- **Test.** `TestRestartOfWholeGetReturnsNoOtherContent`. The abandoned GET of `TestRestartOfAbandonedGetReopensNoSession` now gets 503.
