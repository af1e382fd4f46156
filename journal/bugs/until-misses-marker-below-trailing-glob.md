# `publish --until` missed a marker below a trailing `**`

Found by a tester (a model). `--until 'Analysis/**'` waited without end for `Analysis/1/summary.csv`.

**Cause.** `mayMatchBelow` never tried a pattern's last element.

**Fix.** It tries a last `**`.

**Test.** `TestPublishUntilFindsAMarkerBelowATrailingGlob`.

A reviewer (a model) tried eleven patterns on the real program, three of which must not match, and found no defect.
