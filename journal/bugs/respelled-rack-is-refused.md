# The spelling of a rack or machine cannot be corrected

Found by the tester of operations, a model.

**Symptom.** After `Rack_1` became `rack-1` in the inventory, each restarted server of that rack was refused for good.

**Cause.** The control group refuses a label that resembles another node's, and the rack's other servers still had the old one.

**Fix.** A node that registers with an unused spelling of its own label renames that label on every node, in the same
entry. The rack is never two failure domains, so no stripe needs a scan. A server that restarts with the old file renames
it back, which is as harmless. A node from outside the rack is still refused.

**Cost.** The entry's effect changes, so it needs revision 3.

**Tests.** `TestNewSpellingRenamesWholeFailureDomain`.
