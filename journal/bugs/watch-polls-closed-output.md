# A watch could poll its output after the command had returned

Found by a reviewer (a model), before the change was released: the race detector failed `TestWatchAppendsAfterAPartialLineOnANewLine`. The program never closes its standard output, so only tests were affected.

**Cause.** The goroutine that detects a broken pipe now runs during the whole watch, and the command did not wait for it. A check that coincided with the end of the command raced with the caller's `Close`.

**Fix.** The checks and the cancellation share a mutex, and no check starts after the cancellation.

**Test.** `TestCancelEndsTheChecksOfTheOutput`, with the race detector.
