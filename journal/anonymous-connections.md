# What a peer can hold without finishing a request

## Problem

The gateway's own HTTP loop waited a minute for the body of a request that it had already refused, with the parsed query in
memory. Its connection limit counted idle anonymous connections, so they locked out signed ones. The operator's port had the
same flaw at 256 connections. On the native port, a frame prefix reserved its declared size with no deadline.

| 8,000 connections, peak resident size of the gateway, one run | `9c4cb00` | Now |
|---|---|---|
| an unsigned PUT with 6,000 query parameters and no body | 5,263 MiB | 89 MiB |
| then an unfinished header of 5,500 lines | 5,801 MiB | 574 MiB |

## Decisions

- **net/http serves the port.** It cannot limit header lines, and a 5-byte line costs it about 100 bytes. So a count of anonymous
  connections is no memory bound: 4,096 of them could hold 2.6 GB. They are charged by received bytes instead.
- **At the limit the oldest connection of the largest peer is closed**, not the new one. Refusing the new one is the lock-out.
- **Two framings.** The wrong guess was that net/http closes the connection after a request with both `Transfer-Encoding` and
  `Content-Length`. It drops the second header and keeps the connection. Closing after every chunked request is simplest, but
  boto3 sends every put that way under TLS. So a wrapper above TLS counts the header's name, and subtracts the parsed ones.
  Its first version looked only between two handlers, and so missed a pipelined header that arrived in two reads.
- **net/http closes 500 ms after an early error, without reading.** `TestRevocationStopsTransfersInProgress` then got a broken
  pipe instead of its 403, as would any client that sends its whole body first. The wrapper discards input for a second, as before.
- **Native requests** get a deadline only when their body is not already buffered, so small calls set no timer. A deadline alone
  lets a peer hold the budget by reconnecting, so one key's unfinished requests may also take only half of it.
  A minimum rate was rejected: an instrument on a slow link sends dozens of fragments at once, each at a few tens of KiB/s.

## Name resolution

The 5 s limit on a silent server ran while the resolver waited its own 5 s for a silent first DNS server, so the two raced. The
count now pauses during resolution. In a network namespace with such a resolver, a cluster of seven nodes formed, and `put` took
10 s: one wait for the metadata servers and one for the storage servers.
