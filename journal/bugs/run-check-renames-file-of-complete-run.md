# A recovery that lost nothing broke a complete run

- **Found by** the backup tester, a model.
- **Symptom.** A run held another run's manifest and one of its files. After `aws s3 sync` had copied it, `recover` renamed that file, and then the run's own manifest.
- **Cause.** The check took every `manifest.json` of type `application/json` for a run, unless none of its files was present.
- **Fix.** It keeps a mutable manifest that an enclosing run lists without all of its files, which is the rule of `undelete`.
- **Safety.** The enclosing manifest proves that the file was published without them, so the recovery has not separated them. If it lists them all, or if
  `publish` wrote the nested manifest, the check is unchanged. While the enclosing manifest is unreadable, the check fails.
- **Cost.** One lookup per parent directory of each incomplete copy.
- **Test.** `TestRunCheckKeepsManifestThatIsAFileOfAnEnclosingRun`.
