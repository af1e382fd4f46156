# A new client's first get

## Problem

A first get used up to three connections in sequence: for the map, the lookup and the fragments. Each took four round trips before its first request, so the get took 12 or 16.

## Decision

[The wire format](../docs/internals/formats/wire.md#short-handshake) has the protocol and its safety argument.

| Change | Round trips saved |
|---|---|
| The channel binding replaces the server's nonce | 1 for each connection |
| A resumed session verifies the server, so requests leave with the client's proof | 1 for each connection but the first |
| The first map follows the server's proof | 1 |
| Up to five seeds are dialed at once; with more, a connected server forwards the first lookup | 2; 1 |

With the provisional reply to a lookup, that leaves 7 round trips, or 8 with more than five metadata servers (`TestRoundTripsOfFirstGet`).

Median of 100 new clients in ms, behind a TUN relay that adds 3 ms to a round trip, in alternating runs on a shared machine:

| Metadata servers | `9c4cb00` | `67c5d67` |
|---|---|---|
| 3 | 65.4; 62.2; 57.9 | 36.6; 31.3; 30.7 |
| 9 | 64.8; 61.4; 61.8 | 31.6; 30.6; 30.1 |

The servers had no delay between them, which spares the old version one round trip, and a forwarded lookup one.

Resumption also saves a signature and two verifications. `go test ./internal/rpc -run '^$' -bench Connect -cpu 1` gave 900 to 1,107 µs for both ends (median 1,036),
against 954 to 1,464 (median 1,325) before, in six alternating runs. The largest remaining part is the key exchange.

## Dialing storage servers during the first lookup

In a cluster of up to 16 storage servers, a client's first get dials all of them before its lookup. That leaves 6 round trips. Medians as above, but with the delay between
the servers too, 3 metadata and 8 storage servers, and six cores for everything:

| `9c4cb00` | Without | With |
|---|---|---|
| 64.2; 63.5; 64.0 | 28.9; 30.2; 37.2 | 26.8; 28.7; 30.6 |

Two of the gains are below a round trip, probably because six more handshakes compete for the cores. Larger clusters gain nothing.

## Rejected

- Sending requests once the certificate is verified. A holder of a certificate without the key's secret would receive them.
- X25519 alone for resumed sessions. They would lose post-quantum forward secrecy.
- TLS early data, which can be replayed, and TCP Fast Open, which needs a sysctl and a cookie from each server.
- Dialing every server of a large cluster in advance: 272 handshakes on the fleet for a job that needs four.
