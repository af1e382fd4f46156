# Immutable content

Any writer could replace a file under a committed manifest, and S3 readers, which do not read the manifest, could not
tell. The [range guard](read-sessions.md) sees only overwrites in mid-read. So the commit now refuses other bytes.
It must accept the same bytes, because tools repeat uploads and change metadata by copying an object onto itself.

## Recognizing the same bytes

The XXH3 of a multipart object is a hash of its parts' hashes, and the parts arrive in any order at several gateways.
Only the last option was built. Since v0.4.0, [an equal CRC only starts a comparison](bugs/crc-collision-replaces-immutable.md).

| Option | Verdict |
|---|---|
| Hash the stored object again at the new part boundaries | Reads 20 GB inside one CompleteMultipartUpload, and is impossible after a delete |
| Read every multipart upload back at its completion | The same delay for every upload |
| Keep the old fragments and discard the new ones | Still needs the comparison, and the parts would not match the new ETag |
| Record a CRC only for immutable objects | The range guard needs it for all objects |
| Record a CRC-64 of every object and part, since CRCs can be combined without the data | Chosen |

The CRC adds 9 bytes to a row. It decides only if one of the two objects has parts; otherwise the 128-bit hash does.
It takes 1.4 to 1.8 µs for 64 KiB (`go test -bench . ./internal/base/crc`, AMD EPYC). Five alternating runs of
`cpstore put` with 512 MiB, on a local cluster in tmpfs with 8 cores of a shared machine:

| | Wall time, s | Client's user time, s | Client's system time, s |
|---|---|---|---|
| Without the CRC | 0.47–0.60 | 0.11–0.15 | 0.59–0.71 |
| With it | 0.44–0.52 | 0.17–0.22 | 0.56–0.63 |

Each stripe's goroutine computes its own CRC, so the serial read of the source is no slower.

## Scope

- The flag belongs to the version, not to the prefix. A run's keys are in many shards, and a commit reads only its own.
- Files are immutable from their own commit on, so nothing can replace one between the last check and the manifest's commit,
  except after a delete.
- The manifest is immutable too: replacing it changes the run as much as replacing a file.
- `publish` marks objects that it finds in place. Putting them again would cost the upload, and a new version of the
  manifest would start pipelines twice.
- The mark is a field of `SetTags`, which already changes a version in place. A v0.2.0 replica applies it as a change to the same tags.
- During an upgrade the flag is stored but not enforced, since v0.2.0 replicas would commit what newer ones refuse.
