# Payloads outside the TLS records

Since clients [encrypt spans](object-format.md#encryption), each byte of a get passes three times through AES-GCM: TLS at both ends, and the span.
Against v0.4.0 a large `verify` was 24% slower. The plan was to send ciphertext without the second encryption, for 0.6 of v0.4.0's CPU time.

**Decision.** Payloads leave the TLS records, but are still encrypted, by the same construction in larger segments. That removes four copies and keeps every
property of TLS. Sending ciphertext with only a MAC was built, gained little, and is [weaker](#why-a-mac-alone-is-weaker), so it was removed. **The target of 0.6 is missed.**

## Security argument

[The wire format](../docs/formats/wire.md#detached-payloads) has the construction, and `internal/rpc/payload_cipher.go` the code. The attacker controls the network, and may hold
other access keys and any span's key. It does not hold the secrets of this TLS session.

| Property | Reason |
|---|---|
| Keys | The TLS exporter (RFC 8446, section 7.5) derives them from this handshake, with a label for each direction. The handshake's proofs cover another export of the same secret, so they authenticate these keys too. A resumed session has a new key exchange, and so new keys |
| Privacy | Every payload byte is encrypted. No caller classifies its payloads, so layout 1, parity, repair, rewrite headers and Raft need no rule of their own. Prefixes and messages, with their IDs, checksums and inline data, stay in TLS records |
| Forgery | A segment has a GCM tag under a key that only the two ends have. A span's key gives no advantage |
| Replay, reordering | The nonce is the segment's index in its direction, which both ends count and neither sends. Another connection or direction has another key |
| Truncation, extension | The prefix, in TLS, has the flag and the payload's length. TLS orders the prefixes, so the index and length of every segment are fixed before it is read. A frame is delivered only after its last tag. Segments have no length field that could be changed |
| Nonce reuse | `beginSegment` is the only source of nonces, and counts each. A connection creates one cipher for each label and end, and only the owner of the write side seals. A cancelled call's frame is dropped before its first byte or sent whole |
| Usage limits | A key protects at most 2¹⁶ segments of 256 KiB, which is 2³⁰ AES blocks. RFC 8446 allows 2³⁴·⁵ for a margin of 2⁻⁵⁷. The nonce has a secret mask as in TLS, against attacks on many keys. The first bad tag closes the connection, so an attacker has one try for each key, which succeeds with a probability of about 2⁻¹¹⁴ |
| Forward secrecy | As for TLS: the exporter's secret ends with the connection |
| Downgrade | ALPN is in the TLS transcript. The alternative is TLS for everything |
| Side channels | Segments are used only if TLS chose AES-128-GCM itself, which Go does only if both ends have AES instructions |
| Tunnels | The third handshake is end to end, and its keys too. The forwarder copies bytes |

Three things differ from TLS, and none gives an attacker content or influence.

- An observer sees where a payload begins, and so its exact size. TLS has no padding here, so a single frame's size was visible already.
- The segments of a refused request are counted and dropped without a check, so that it holds no more memory than before.
- A TLS record between two segments fails a tag. Go sends one unasked only as a fatal alert, or in answer to a key update, which it never requests.

`crypto/tls` must not read past the record that ends a message. `recordReader` already ensured that, and an error in it would fail a tag.
A proxy in `payload_cipher_test.go` records, changes, reorders, repeats, truncates, replays, reflects and transplants segments in both directions. Four mutants remove the tag check, the counter,
the separate labels and the change of keys.

### Why a MAC alone is weaker

A GMAC under an exported key stops forgery by another reader. But the recorded ciphertext is then protected by the span's key alone, which lasts as long as the object and is in every backup.

- A recording and a metadata backup, even one stolen years later, give the content of everything that was transferred. With TLS they give nothing.
- A revoked reader that has only looked a file up can decrypt another client's download of it.
- Equal bytes show which clients read the same file, and which instrument wrote it.

So it could not be the default.
