# A restarted whole GET bypassed the range guard

- **Found by** a model that read the gateway's code. It was reproduced in the simulated cluster only.
- **Symptom.** A GET stalls for a read lease before its status, and the key is overwritten. The gateway answered 200 with the new
  content, also to a retry of boto3, which the guard must refuse, and to mc, without marking its size as old.
- **Cause.** The restart used `READ_STEP_NONE`, so that an abandoned request moves no session. That also skipped the comparison.
- **Fix.** For `aws s3`, boto3's downloads and mc, the gateway compares the restart's checksum with the first attempt's. If they differ,
  the GET gets 503, and the client's retry is an ordinary request.
- **A first fix** made the restart a continuation. A tester of the range guard, a model, found that its refusal let a listing reopen
  the key for a reader that had received no 412, which then mixed two versions. It also gave 503 to every other reader.
- **Safety.** The restart neither reads nor changes a session. Those tools receive only the content that the guard admitted at the first
  attempt. Any other reader's whole GET may return any current version, and its later ranges are compared with the unchanged session.
- **Cost.** One more lookup and one retry for those tools, also in buckets without the guard.
- **Test.** `TestRestartOfWholeGetReturnsNoOtherContent`. `TestRestartOfAbandonedGetReopensNoSession` lists before its last range.

## A resumed range returned reverted content

- **Found by** the second reader, a model.
- **Cause.** For other readers the session stayed on the old content. If that was stored again, a resumed range returned it.
- **Fix.** Their restart uses `READ_STEP_RESTART`, from revision 3. It makes a session with other content [ambiguous](ignored-open-mixes-versions.md).
- **Safety.** The reader has either abandoned the GET or receives the new content, and an ambiguous session admits neither. The step asks a majority like a
  continuation, and a majority holds its result before the reply. It starts no session, leaves one of the same or a later version alone, and does not set
  `FollowsListings`, as the first fix did. So it only adds refusals.
- **Cost.** A reader that had abandoned the GET gets 412 in reverted content too.
- **Test.** `TestRestartedGetIsNotResumedInRevertedContent`.
