# The check of the runs waited for each unreadable run

- **Found by** the tester of the latest fixes, a model. No release has the check.
- **Symptom.** With 3 restored runs that each had a reclaimed multipart file, `recover` withheld every manifest for 92 s before it failed.
- **Cause.** Each read waited a whole request timeout for its fragments, although the first unreadable run had already decided the result.
- **Fix.** The reads of one check share that wait. Once one has timed out with `ErrUnreadable`, the others fail with that error from their second try on.
- **Safety argument.** Only the time at which a read fails changes, and only in a check that fails anyway. An unreadable run is not renamed, and the manifests stay withheld.
- **Cost.** A failing check still takes one timeout, in which servers may return. After it, a run that is only briefly unreadable is reported too.
- **Test.** `TestRunCheckWaitsOnceForAllUnreadableRuns` fails without the fix.
