# RPC transport and routing

## Problem

A 64 KiB operation is three to five messages, and one framed TCP round trip costs 30 µs or more of CPU, against 1.4 µs for the erasure coding. Two shapes matter: a gateway or load generator with many calls on one connection, and the fleet, with 720,000 connections that each carry one call every few seconds.

## Who writes a frame

`go test ./internal/rpc -run '^$' -bench Call -benchtime 12000x`, pinned to 4 cores of a shared 32-core AMD EPYC VM, loopback, no TLS. Figures are CPU µs per call for both ends: the median of three runs, and the worst in parentheses. Each variant was a few lines in `sender.flush` of a scratch copy. Other jobs ran at the same time, and code paths that are identical differ by up to 25% between columns, so only larger differences mean anything.

- *single*: one caller. *shared*: 128 callers on one connection. *sparse*: 4 callers in rotation over 2,000 connections.
- *async*: another goroutine replies, as a group commit does.

| Shape, reply size | Chosen | Always inline | Goroutine per burst | Dedicated writer | Chosen, no yield | Chosen, ordinary syscalls |
|---|---|---|---|---|---|---|
| single, 128 B | 48 (60) | 62 (63) | 69 (74) | 67 (75) | 52 (56) | 70 (77) |
| single, 32 KiB | 58 (67) | 77 (86) | 90 (90) | 93 (97) | 52 (73) | 92 (97) |
| single, async, 128 B | 68 (74) | 69 (74) | 68 (76) | 75 (83) | 62 (65) | 100 (102) |
| shared, 128 B | 8.5 (9.4) | 9.2 (9.3) | 12.8 (13.3) | 11.7 (14.3) | 11.5 (11.6) | 10.3 (12.9) |
| shared, async, 128 B | 5.3 (9.2) | 23.4 (24.7) | 13.0 (13.0) | 12.4 (12.9) | 12.7 (12.8) | 9.4 (12.3) |
| shared, 32 KiB | 54 (55) | 53 (54) | 54 (55) | 57 (57) | 54 (57) | 49 (67) |
| shared, async, 32 KiB | 44 (44) | 52 (56) | 53 (53) | 52 (56) | 52 (55) | 54 (60) |
| sparse, 128 B | 52 (55) | 53 (54) | 54 (55) | 50 (55) | 53 (54) | 55 (56) |
| sparse, 32 KiB | 61 (67) | 62 (68) | 59 (63) | 60 (61) | 58 (66) | 62 (68) |

The chosen design mixes them:

- A call on an otherwise idle connection is written inline, without blocking.
- Replies produced on the read goroutine are held until its buffered requests are used up, then written inline in one batch.
- Everything else starts a goroutine that lives until the queue is empty. If the connection has other open calls, it yields once first. Without the yield it runs as soon as its creator blocks, and finds a single frame.

Always writing inline is the worst choice for async replies: it cannot batch, and it would put one system call per reply on the Raft apply loop or the group commit. A dedicated writer is no faster than a goroutine per burst, and keeps a stack per connection. Writing an async reply inline when it is the connection's only call showed no gain (sparse, 128 B: 63 against 55).

Wrong guess: inline writes were expected to win on sparse connections. No variant is distinguishable there.

Transfers up to 256 KiB use `RawSyscall`, which is safe because the descriptor is non-blocking. It saves about 30% for a lone caller, probably because the runtime's monitor thread is no longer woken; on a busy process the gain is within the noise.

In a profile of *shared, 32 KiB* with and without TLS, system calls take 52%, AES-GCM 17% and copies 9%. With TLS the chosen design measured 14 µs (shared, 128 B), 116 (shared, 32 KiB), 60 (sparse, 128 B) and 95 (sparse, 32 KiB).

## Memory of an idle connection

The read buffer comes from the pool inside the `RawConn.Read` callback and goes back on `EAGAIN`, and the read loop runs on a fresh goroutine after the handshake. Heap and stacks of both ends together:

| Connection | kB |
|---|---|
| Plain | 13 |
| TLS, after 128 B replies | 31 |
| TLS, after a 32 KiB reply | 70 |
| The same with `recordReader` | 47 |

`crypto/tls` grows its input buffer when it reads ahead and never shrinks it. Ending each read at a record boundary keeps it at one record. That adds two small allocations per record; CPU was 91, 92, 94 µs before and 75, 92, 105 after on sparse connections, and 96, 101, 106 before and 101, 111, 121 after on a shared one. The latter may be a real cost of up to 10%. It was kept because a load generator holds 250 connections per client.

## Cancellation without blocking

`Cancel` must end all use of the caller's payload, but a blocking `writev` could hold it for as long as the peer stalls. So the sender touches frames only under a mutex and never waits while holding it: on plain TCP it writes without blocking and waits for writability outside the lock, and under TLS it encrypts a batch into a pooled buffer first, which also gives one system call per batch. `Cancel` takes that mutex, drops an unstarted frame, and copies the rest of a started one. The same state tells exactly whether the server can have received the request.

## Backpressure and pings

A server that stops reading cannot answer pings, so it would look dead exactly when it is busy. Small requests above the memory limit are therefore refused, not delayed. Large ones wait, and the server sends unsolicited pongs meanwhile; it does the same while a large frame arrives slowly, since the client's ping is queued behind that frame. Reading stops only when the client has replies to read. Node-only methods have their own budget. Splitting by key would not protect Raft, because gateways use the node key too.

## Following a leader

Failing a call when its server turns silent would repeat the work on a server that is merely slow, and never finish on a slow link. So the first try stays open while other replicas are asked, and the first success wins. Hints that name an unresponsive server are ignored. All of a process's calls to one group share 20 probes a second, and wake together when one learns the leader.

In the simulated test (1 ms one-way delay, a 500 ms election, 200 calls), the last call finished 4 to 48 ms after the election, with 208 to 214 requests reaching the servers, for a killed, paused, partitioned or powered-off leader.

Found while writing the tests: choosing each map long-poll's server at random could pick a stale server several times in a row, so a revocation had no time bound. The server that answered last now goes behind the other responsive ones.

## Cluster map

A view keeps one sorted slice per record type and copies only the slices that a delta touches: 60 µs for one node and one disk in a map of 1,000 nodes and 12,000 disks. It remembers each slice's last change, so the delta for an up-to-date watcher takes 0.24 µs without a scan.
