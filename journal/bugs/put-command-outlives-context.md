# PutCommand did not end with its context

- **Found by** the tester of runs, a model.
- **Symptom:** With a deadline of 2 s, `bash -c 'sleep 25 | cat'` and a buffer as `Stderr`, it returned after 25 s.
- **Cause:** `Cmd.Wait` waited until the shell's children had closed their copy of that pipe.
- **Fix:** `WaitDelay` is 5 s unless the caller has set it. `Wait` starts only after the last read of the output, so the delay
  cannot end a child that still produces. A process group was rejected: it would take the terminal from commands such as `ssh`.
- **Cost:** The children get no signal; they end at their next write. A put fails if a child keeps a `Stderr` that is no file open
  for 5 s after the output has ended, where it used to wait.
- **Test:** `TestPutCommandEndsWhileTheCommandIsSilent` in `test/process`.
