# `publish --until` missed a marker below a trailing `**`

Found by a tester (a model). `--until 'Analysis/**'` waited without end for `Analysis/1/summary.csv`.

**Cause.** `mayMatchBelow` never tried a pattern's last element.

**Fix.** It tries a last `**`.

**Test.** `TestPublishUntilFindsAMarkerBelowATrailingGlob`.
