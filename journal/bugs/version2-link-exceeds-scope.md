# A Version 2 link lasted ten years, and listed other prefixes

**Found by** the tester of known issues, a model. The holder of a link for `prefix=public/` edited it, and listed `patients/`.

**Cause.** Signature Version 2 states only an expiry, which had no limit, and does not sign `prefix`.

**Fix.** A link is refused while its expiry is more than 7 days and the allowed clock skew ahead. A link is refused for every operation that takes `prefix`.

**What remains.** The link does not state when it was signed, so a longer one works during its last 7 days.

**Cost.** Such links, which boto3 makes by default, now get 403. Version 4 signs listings.

**Tests.** `TestVersion2LinkLastsAtMostSevenDays`, `TestVersion2LinkCannotList`.
