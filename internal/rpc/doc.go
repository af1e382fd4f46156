// Package rpc multiplexes authenticated calls over TCP or TLS connections. A frame holds a protobuf message and a
// raw payload; docs/internals/formats/wire.md specifies the format. The package never retries a call, and knows nothing
// about leaders or the cluster map.
//
// # Layers
//
//	Pool > peer > clientConnection > Pending      outbound: per process, address, connection and call
//	Server > serverConnection > Call              inbound
//	sender, frameReader                           the frames of one connection, in each direction
//	crypto/tls and payloadCipher (optional)       records, and the segments of large payloads between them
//	socket                                        buffered reads and non-blocking writes
//
// A peer has one regular connection and up to maxBulkConnections for large payloads, all dialed on first use.
// Its address may name a tunnel through another server; see tunnel.go.
//
// # Goroutines
//
// Waking a thread costs more than handling a small frame, so a small request runs to completion on the goroutine
// that has it, and an idle connection normally has no goroutine.
//
//   - The handshake of each connection has a goroutine. Requests queue in the sender meanwhile.
//   - A poller reads many sockets on one goroutine: replyPoller those of all pools, and Server.poller those of one
//     server's clients. After timeSlice it passes its backlog to new goroutines.
//   - A connection is read by a goroutine of its own if it is a bulk connection, was accepted from a node, receives
//     many frames or has had to block (errMustBlock). So is every connection without a Linux file descriptor,
//     which includes the simulated ones.
//   - The goroutine that queues a frame in an idle sender owns the write side. It tries one non-blocking write, or
//     starts a goroutine that writes until the queue is empty; see flushMode. Only that goroutine waits for the peer.
//   - A timer checks the server's liveness while a connection expects data; see monitor.
//
// Handlers of HandleAsync, the done function of Pool.Start, OnProvisional and OnAnnouncement run on the reading
// goroutine, so they must not block. They may start calls and answer calls. Handle starts a goroutine per request.
//
// # Ownership
//
//   - A Message is encoded before the function that takes it returns.
//   - Request.Payload and Request.Response stay the caller's. The pool uses them until the call ends, and never
//     afterwards: ending a call drops its unsent frame, or copies the rest of a partly written one.
//   - The caller releases the payload of a reply.
//   - A Call releases the payload of its request when it is answered, unless TakePayload took it. The payload of
//     the answer passes to the sender, which releases it once it is written or dropped.
//
// # Lock order
//
// A lock is acquired only after those to its left.
//
//	socketCache.mutex > clientConnection.mutex > peer.mutex, sender.mutex
//	Pending.mutex > sender.ioMutex > sender.mutex, socket.stagedMutex
//	clientConnection.mutex > sender.ioMutex
//
// Server.mutex and poller.mutex precede none of these. None is held while waiting for the network, or during a
// handler or a done function.
//
// # Invariants
//
//   - Each Pending ends exactly once, and each Call is answered exactly once.
//   - A call that fails in transit returns UNAVAILABLE only if the server cannot have acted on it, and otherwise
//     OUTCOME_UNKNOWN. Exactly-once writes depend on that distinction.
//   - A connection's frames are written in the order of their queueing, and never interleaved. Answers may come in
//     any order. Different connections have no order.
//   - At most one goroutine at a time reads a socket (polledReader.eventCount), and one writes it
//     (sender.isFlushing).
//   - No handler runs before its connection is authenticated.
//   - A request is charged to a memory budget before its body is read. A server refuses requests beyond the budget
//     with OVERLOADED, and stops reading from a peer that does not read its replies.
package rpc
