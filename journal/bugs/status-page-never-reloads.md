# A status page whose URL had a fragment never reloaded

Found by the tester of the status page, a model.

**Symptom.** After a click on a server, the page stayed "Healthy" through an outage in Chromium.

**Cause.** `Refresh: 15` navigates to the present URL, and with a fragment that only scrolls. The form had the same target.

**Fix.** The header and the form name the URL without the fragment.

**Cost.** The first reload after such a click returns to the top of the page.

**Tests.** `TestPageWithFragmentReloadsInChromium`.
