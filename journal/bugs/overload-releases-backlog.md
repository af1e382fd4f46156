# A client that detected an overload sent its old backlog at once

`TestOverloadIsRefusedAndEndsPromptly` had too few refusals in 19 of 1,200 runs.

**Cause.** An overload is detected after about 5 s, and a refusal may take 1.8 s. All older operations then started at once, beyond their window. In the test, 350 puts so shared a few packets and passed the limit on the packet rate.
In the limiter's model, one client at five times the capacity put seconds of work into the server's queue, ahead of every other client.

**Fix.** At most 32 start at once. The others stay first in the queue, within the window.

| Started at once | The model's tests | Refusals in the test, which needs over 1,440: lowest; median |
|---|---|---|
| all | the new one fails | 1,419; 1,500 (240 runs) |
| 64 | pass | 1,456; 1,530 (96 runs) |
| **32** | pass | 1,595; 1,670 (96 runs) |
| 16 | a slow client's operation takes 29 s | |
| none | 26 s, and the recovery is late | 1,720; 1,840 (96 runs) |

**What remains.** The old backlog is still served, which takes up to 20 s, and the bound is for each client. Only a refusal after more than 1.8 s, or an earlier detection, would remove that work.

**Test.** `TestStartOfOverloadDelaysNoOtherClient`.

**Review.** A model that had not written the change read it, and found no defect. It did not repeat the measurements.
