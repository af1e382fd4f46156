# `key revoke` confirmed a revocation that a recovery had lost

- **Found by** the tester of backup and recovery, a model. No release has the wait.
- **Symptom.** The only servers with a revocation were lost while the command waited. After `recover` it exited with 0, and the key stayed valid.
- **Cause.** It compared only epochs, and a recovered map has a higher epoch without the change.
- **Fix.** After each status it refreshes the map, and fails if the key is valid.
- **Safety argument.** The refresh follows the status, so it sees every recovery whose epoch a node has confirmed. Once all nodes have saved the revocation, every later survey finds it.
- **Cost.** One more request per poll.
- **Test.** `TestRevocationThatRecoveryHasLostIsNotConfirmed` fails without the fix.

The first fix also took a higher epoch of a revoked key for a loss. Its tester showed that a recovery restamps every key, so a kept revocation was reported as lost.
The command now waits for that epoch instead: `TestRevocationThatRecoveryHasKeptIsConfirmed`.
