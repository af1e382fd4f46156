# The manual's command for digests printed escaped keys

Found by a tester (a model). For a run with its own `manifest.json`, the command printed `manifest%2Ejson`, and `md5sum -c` failed for an intact download.

**Cause.** It printed `path` without decoding an escaped one.

**Fix.** It decodes those paths.

**Test.** `TestDigestRecipeOfTheManualNamesLocalFiles` runs the manual's text, and failed without the decoding.

A reviewer (a model) wrote that test, with `%` and invalid UTF-8 in names, and found no defect. The tester's script reads the page at its old path; a copy with only the new path passes.
