# A gateway read from and wrote to an empty cluster

Found by the tester of recovery, a model. All metadata servers started empty and formed a second cluster, and someone created a
bucket there. A gateway with the original map then answered 404 for saved objects, let a condition win twice, and acknowledged
puts that vanished when the original disks returned.

## Cause

Two clusters under one cluster ID share their secrets, and assign the same node, replica and bucket IDs. Only maps carried the
genesis ID. A request named bucket 1, and the server looked that up in its own map.

## Fix

Both ends of a handshake send the genesis ID of their map. Every release since v0.1.0 has stored that ID, so no data is migrated.
A node that reaches only another genesis logs the cause and is not ready. `recover` surveys and dissolves through a pool without an ID.

## Safety argument

Claim: if a process has genesis G when it starts a request, no server of another genesis runs that request.

A process's ID changes once, from 0; a recovery that replaces it restarts the node. A connection may be older than either ID.

| Hello | Acceptance | Check |
|---|---|---|
| G | any | The server compares G with its present ID at the handshake, and again for each request. |
| 0 | H | The client compares H with its present ID before it starts the sender, and before it queues each request. Both happen under the connection's mutex, so no request falls between them. A resumed session sends nothing early. |
| 0 | 0 | The client drops the connection at those same points once it has an ID, and dials again. |

A server without a map may run a request, but has no replica, registered disk or access key. A metadata server registers its
handlers after it has a map, and the comparison follows the lookup of the handler. A process without a map knows no bucket or replica
ID, so it can only fetch a map; a refresh that returns a foreign one fails. The refusal is `UNAVAILABLE` and precedes the handler,
so the client tries other servers and reports no unknown outcome.

The ID is not in the signed transcript: both clusters hold every secret, and earlier releases must compute the same proof.

## Cost and limits

Nine bytes in two handshake messages, and one atomic load per request. An earlier release neither sends nor compares the ID, so the claim
needs v0.4.0 at both ends. A new client has no map, and still joins an empty cluster if all metadata servers have lost their state, but [does not use it](leftover-server-serves-empty-map.md).

A check at the handshake alone was rejected: clients dial all seeds before their first map arrives.

Tests: `TestClientWithOriginalMapIsRefusedByEmptyCluster`, `TestRequestNeverReachesAnotherGenesis`,
`TestRequestQueuedDuringHandshakeNeverReachesAnotherGenesis`.
