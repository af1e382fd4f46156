# A key's history was empty after a leader change

- **Found by** the testers of data protection and of recorded histories, both models.
- **Symptom.** After an election, `ListKeyVersions` returned no entries and no error, so `download` called retained files deleted.
- **Cause.** A follower answers a listing with success and a redirect. `fetchKeyVersions` did not read the redirect.
- **Fix.** It calls through `Router.CallShards`, which follows redirects. Every other caller of a method whose reply has redirects already did.
- **Cost.** None.
- **Test.** `TestKeyHistoryIsCompleteAfterLeaderChange`.
