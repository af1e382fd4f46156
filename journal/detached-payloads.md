# Payloads outside the TLS records

Since clients [encrypt spans](object-format.md#encryption), each byte of a get passes three times through AES-GCM: TLS at both ends, and the span.
Against v0.4.0 a large `verify` was 24% slower. The plan was to send ciphertext without the second encryption, for 0.6 of v0.4.0's CPU time.

**Decision.** Payloads leave the TLS records, but are still encrypted, by the same construction in larger segments. That removes four copies and keeps every
property of TLS. Sending ciphertext with only a MAC was built, gained little, and is [weaker](#why-a-mac-alone-is-weaker), so it was removed. **The target of 0.6 is missed.**

## Roofline

Go 1.26 on one idle AMD EPYC vCPU, in µs for 64 KiB that are in the cache. Medians of three runs of 0.1 s, which vary by up to 25%.

| AES-256-GCM seal; open | AES-128-GCM seal; open | GMAC | AES-256-CTR | SHA-256 | XXH3 | Copy |
|---|---|---|---|---|---|---|
| 18; 21 | 15; 15 | 12 | 12 | 42 | 1.3 | 1.5 |

| Design of a get | Cryptography, µs | Verdict |
|---|---|---|
| v0.4.0: TLS only | 30 | |
| TLS, or segments, and the span | 51 | Kept |
| GMAC at both ends, and the span | 45 | Built and removed |
| `sendfile`, and the span's tags | 21 | Unsound: each reader of the file can forge a reply |
| `sendfile`, a SHA-256 of each chunk in the row, and CTR | 54, all in the client | Not built. It is sound against forgery, but as weak as a MAC otherwise |

The wrong guess was that a MAC costs a small part of the cipher. Go's GMAC costs half of its GCM on busy cores, and more on idle ones.
A server that touches no byte can offer only a value that was computed in advance. All readers check that same value, so it must resist collisions, and no universal hash does once its key is known.

## Measurements

`scripts/bench-transfer-cpu.sh` with four files of 512 MiB, on an idle machine with 32 vCPUs. Seconds per GiB, as medians of three alternating runs.
The CPU time is the client's + the servers', and the range is that of their sum.

| Build | `verify`: elapsed | CPU | `get`: elapsed | CPU | `publish`: elapsed | CPU |
|---|---|---|---|---|---|---|
| v0.4.0 | 0.172 | 1.79 + 1.68 (3.41–3.93) | 0.367 | 1.54 + 1.28 (2.76–2.97) | 0.503 | 2.87 + 2.89 (5.74–12.05) |
| 1. Encrypted spans in TLS records | 0.203 | 2.30 + 1.75 (4.03–4.09) | 0.416 | 2.17 + 1.36 (3.53–3.57) | 0.535 | 3.17 + 2.88 (5.99–6.26) |
| 2. Segments | 0.192 | 2.15 + 1.57 (3.68–3.74) | 0.396 | 2.01 + 1.24 (3.21–3.35) | 0.512 | 2.91 + 2.59 (5.42–5.59) |
| 3. Also read each segment from the page cache just before it is sealed | 0.181 | 2.06 + 1.34 (3.37–3.42) | 0.396 | 2.03 + 1.13 (3.15–3.27) | 0.516 | 2.88 + 2.59 (5.42–5.63) |
| 4. Also huge pages in the client: **kept** | 0.169 | 1.97 + 1.37 (3.32–3.35) | 0.352 | 1.93 + 1.15 (3.06–3.13) | | |
| 3, with GMAC instead of encryption | 0.178 | 2.06 + 1.26 (3.27–3.36) | 0.395 | 1.97 + 1.03 (2.86–3.19) | | |
| 3, without any TLS, so with `sendfile` | 0.137 | 1.68 + 0.56 (2.22–2.25) | 0.310 | 1.55 + 0.41 (1.94–2.00) | 0.493 | 2.50 + 2.19 (4.53–4.70) |

The first run of v0.4.0 was slow throughout. In row 4 the servers and `publish` had huge pages too, gained nothing, and now have none.

- **The last row bounds every design of the transport** at 0.65 of v0.4.0 for `verify`, and 0.70 for `get`. The SHA-256 design would add 0.5 to its client, for about 0.8.
- **GMAC** saved 2% and 5%. Commit `023d4bc7` has it, for reads of clients only, and `b7fb6edf` removes it.
- **`peak` gains nothing measurable:** 794 (783–797) µs an operation in row 1, 787 (782–804) in row 3, and 733 (726–770) on v0.4.0, in runs of 5 s. On a loaded machine the segments' cipher was about 6% of its profile, so GMAC could save 3%.
  A call with a reply of 32 KiB on a busy connection took 52 instead of 59 µs there, and one of 8 KiB was unchanged. That set the threshold.
- **Huge pages** save about 20 ms a command, and add 5% to its resident set. On a loaded virtual machine one series had 15% less client CPU time for `verify`, and a second had no gain, and a `get` that was 7% slower.
  So only `get`, `download` and `verify` use them. `MADV_POPULATE_WRITE` gained nothing in the second series.
- **Row 3** gives TLS a property of [`sendfile`](large-transfers.md#changes): a fragment that is punched while its reply is queued arrives as zeros, which the reader's tags or checksums reject.

### What remains

In a loaded profile of `verify`, AES-GCM is 40% of all CPU time. The servers' `pread`, their `sendmsg` and the client's `recvfrom` are 10% each, and the copy inside `xxh3.Hasher` is 5%.

Go's AES-GCM uses 128-bit instructions only ([golang/go#42726](https://github.com/golang/go/issues/42726)). On the same busy cores, OpenSSL 4.0 with VAES sealed 9.2 GB/s, and Go 2.5.
Such a cipher would take `verify` to about 0.7 of v0.4.0, by calculation, with no change of any format: segments and spans each create theirs in one function.
It would mean cgo or our own assembly for cryptography, and neither was built. Kernel TLS has VAES too, but the test kernel lacks it.

## Security argument

[The wire format](../docs/internals/formats/wire.md#detached-payloads) has the construction, and `internal/rpc/payload_cipher.go` the code. The attacker controls the network, and may hold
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

**Review.** A model that had not written the code checked the key derivation, the nonces, the limits, the binding of lengths, cancelled and discarded frames, and that a failed read of a file stages no plaintext.
It found no weakness. The tag can move a receive buffer into the next size class, which is up to a quarter larger. This was a reading, without a formal analysis, fuzzing or a human cryptographer.

### Why a MAC alone is weaker

A GMAC under an exported key stops forgery by another reader. But the recorded ciphertext is then protected by the span's key alone, which lasts as long as the object and is in every backup.

- A recording and a metadata backup, even one stolen years later, give the content of everything that was transferred. With TLS they give nothing.
- A revoked reader that has only looked a file up can decrypt another client's download of it.
- Equal bytes show which clients read the same file, and which instrument wrote it.

So it could not be the default.
