# The status page omitted lines of `status`, and cut long names

Found by a tester (a model). The page said "6+3 coding" while the command said that 63 of 69 stripes awaited a re-coding. It omitted the witnesses, and showed an outdated size for a down server. At 390 px two long names looked alike, and the result of Find was out of view. A pasted space made the search fail.

**Cause.** The command and the page each built their own text, so a line that was added to one was missing in the other. The rest are separate faults of the template.

**Fix.** `Status.ListSummary` builds the lines for both. A long name wraps. The form's target is the search's heading. The search trims the bucket's name, and the end of a key that does not exist as it is.

**Tests.** `TestPageHasEveryLineOfTheCommand`, `TestPageShowsNoSizeOfADownServer`, `TestLongNamesFitAPhone`, `TestResultOfFindIsInViewOnAPhone`, `TestFindIgnoresPastedSpaces`.

A reviewer (a model) compared the page in Chromium at 390 px with `status`, on real processes that were healthy, degraded and in an outage, and tried 15 searches. The lines agreed.
But the result of Find still cut long names of servers, which now wrap too. `TestLongNamesInResultOfFindFitAPhone` failed without that. A second model has read that change, and found no defect.
