# Commands exited with 130 although their change took effect

- **Found by** the tester of recorded histories, a model. A review of the other commands found the last two cases.
- **Symptom.** An interrupted `bucket update` exited with 130 after it had shortened a retention.

| Cause | Fix | Test |
|---|---|---|
| `bucket update` returned the error of the read that follows the change. | It warns, prints only the name, and exits with 0. | `TestInterruptedBucketUpdateReportsItsEffect` |
| Every command removed its signal handler before the process exited. | The handler stays. | `TestSignalAfterCommandDoesNotTerminateProcess` |
| `key create --output` returned the error of revoking a key that it could not save. | It names the key, and exits with 5. | `TestInterruptedKeyCreationReportsUnrevokedKey` |
| `publish`, `rm --recursive` and `undelete --recursive` dropped the errors of their writes in flight. | The context records every write with an unknown outcome, and the command resolves them. It exits with 5 if one stays undecided, or has added a manifest. | `TestInterruptedPublishDeniesNoCommittedManifest`, `TestInterruptedRemovalReportsDeletesThatMayStillCommit` |

- **Cost.** During an outage, those three commands end up to 2 s later. A Go program gets the same from `TrackAbandonedWrites` and `ResolveAbandonedWrites`.
- **Limit.** A second signal, and any signal during `put -`, still terminates the process at once.
