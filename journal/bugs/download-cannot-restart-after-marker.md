# A download that was killed during its moves could not be repeated on another host

- **Found by** the tester of runs, a model.
- **Symptom:** Every repeat under another host name exited with 1, "is not empty", and the partial run stayed.
- **Cause:** Only a staging directory with the same host name could reverse the moves.
- **Fix:** A download takes over the staging directory ([or several](download-cannot-restart-after-two-kills.md)) of a marked destination, whatever its host: it locks it, renames it,
  checks the marker again and reverses the moves. Where it cannot, the error names the marker and the remedy.
- **Cost:** Two downloads into one NFS directory still give one success, but the later one may now be the winner.
- **Test:** `TestInterruptedMovesOfAnotherHostAreReversed`.

## Why the takeover is safe

The earlier writer may still run, with a lock that this host does not see. Once it has created the marker, each of its changes to the
destination is a rename from or to the path of its staging directory: a move, the reversal of one, and the removal of the marker. After
the takeover all of these fail. So either it removed the marker first, and the second check leaves its complete result alone, or it can
no longer succeed or move anything. Two steps are no renames: it may still change the write permission of a top-level directory,
and a writer that had not yet created its marker may leave one in the complete result. A running download of v0.3.0 on another host removes the marker directly, and is not covered.
