# A resumed watch reported an older version of a key after a newer one

- **Found by** the tester of the command line, a model.
- **Symptom:** A watch got SIGTERM within a scan's result, and resumed at another leader. Its last line for a key was a replaced version.
- **Cause:** A partial cursor has the position from before the batch, and had only the numbers of the printed versions. The scan had
  omitted their predecessors, and the other leader's change log still held those.
- **Fix:** `reported_versions` maps each key to its latest reported version, and the client omits every version up to that.
- **Safety:** An omitted version was reported, or precedes a committed version of its key, and so is not current. An entry is
  dropped only once `next_index` has passed it, after which no server sends an earlier version.
- **Cost:** A partial cursor holds the printed keys of its batch. No release has the earlier form of the field.
- **Test:** `TestPartialCursorOfAScanCoversTheEarlierVersionsOfAKey`.
