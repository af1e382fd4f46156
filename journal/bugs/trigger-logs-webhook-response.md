# The log of a trigger quoted a malformed response

Found by a tester (a model). A header line without a colon appeared in the log, against the manual.

**Cause.** The transport's error quotes the line that it cannot parse.

**Fix.** Once a byte of the response has arrived, a fixed text replaces the transport's error. The transport had also logged the stray body of an idle connection, and there is none since each try has its own.

**Test.** `TestWebhookErrorQuotesNoMalformedResponse`.

A reviewer (a model) has read the fix, and found no defect.
