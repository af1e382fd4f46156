# An accepted maintenance stopped every request beside failed links

Found by the tester of the operator's tools, a model. Two metadata servers each lacked the links to one zone's storage servers. `status` said that the cluster survives the loss of a zone,
and the third zone's maintenance was accepted. Every get then failed, although the two servers reached each other.

**Cause.** The assessment counts a witness that any metadata server reaches. The counts and term starts make that true through tunnels, but the generation lease used none, so that a server without links would hand over.

**Fix.** The lease, and the poll that precedes deletes, use the tunnels. A server that has needed them for 5 s still hands its groups to a voter that does not.

**Safety.** The witnesses get the same request from the same process, authenticated end to end. The lease counts from the start of its poll, so a longer path only shortens it.

**Cost.** None while the links work. A tunnel opens after 2 s of silence, so the lease can lapse briefly first.

**Limit.** A control leader that needs the tunnels cannot change the witnesses, or acknowledge a change that they must save: `TestKnownIssueControlLeaderWithoutLinksToWitnessesConfirmsNoChange`.

**Test.** `TestLeaseIsRenewedThroughTunnels`, which a model saw fail without the fix.

**Review.** A model that had not written the change agrees with the safety argument. The tester's script passed, as did the earlier ones of failed links.
