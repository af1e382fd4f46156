# A size with a decimal comma was read as ten times its value

Found by a tester (a model). `--cache-size 1,5MiB` gave 15 MiB.

**Cause.** `humanize.ParseBytes` drops every comma.

**Fix.** A size with a comma is refused. Accepting groups of three digits would leave `1,500MiB` ambiguous.

**Test.** `TestSizeWithCommaIsRefused`.

A reviewer (a model) has read the fix, and found no defect.
