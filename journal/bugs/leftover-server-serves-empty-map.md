# A server that missed `recover` answered "bucket not found"

Found by the tester of recovery, a model. One server of an empty cluster was down while `recover` dissolved that cluster. After its start,
about half of all new clients reported saved objects as missing, and a repeated `recover` changed nothing.

**Cause.** The server took the restored servers for its witnesses, and served its cached map. A client with that map then counted a
refresh from the restored control group as successful, although it ignored the reply. `recover` stopped as soon as no group was lost.

**Fix.** [Connections compare the genesis](gateway-uses-empty-cluster.md), so a minority of such servers never passes its rollback check,
and serves no map. A server whose map has no disk also stays out if, at its start, a configured peer has a foreign map with disks; that covers
a majority. A refresh that returns a foreign map fails. `recover --backup` dissolves the remainder even if no group is lost.

**Cost.** A restart in a cluster without disks waits up to 1 s for silent peers.

**Limit.** A majority of the empty cluster that keeps running, or restarts while no restored server answers, serves its map to new clients until
`recover` is repeated. Nothing that those servers or clients hold distinguishes it from a new cluster.

Test: `TestRemainderOfEmptyClusterServesNoMap`.
