# A single metadata server did not start after all addresses had changed

The operations tester, a model, found it on real processes with `replica_count = 1`.

**Cause.** A store without co-voters needs a majority of the witnesses for its rollback check. It asked them at the map's addresses, and they could register their new ones only after that check.

**Fix.** A starting metadata server still refuses registrations, but records the addresses of storage servers from them. It asks a witness there if the map's address does not answer.

**Safety argument.** An answer from such an address counts only if it has the node's name and a positive sync count for this very store. So it comes from the state of a member of this cluster,
and never from an empty server or another genesis. That is stricter than for the map's address. Each node still counts once, and the quorum is unchanged.

**Failed attempt.** Recording the address in the control service had no effect, because that service starts only after the check.

**Cost.** One more request per poll for each moved server. A server that has both moved and been emptied is no witness.

**Tests.** `TestAllServersChangeAddressesWithSingleReplica` fails without the fix, and `TestEmptyServersAtNewAddressesAreNoWitnesses` without the condition on the count.
