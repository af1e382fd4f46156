# The commit and reclamation protocol

## Problem

Data and metadata are written separately, so three things can go wrong: cleanup can delete what a late
commit makes visible, an overwrite can delete what a reader is using, and a client can lose the reply to
its commit. In a survey of fourteen public bug reports from Ceph, SeaweedFS, Storj, MinIO, Ozone, etcd and
the AWS SDK, nine were cleanup removing live data. (The survey looked for that class, so it is not a base
rate.) That made reclamation, not the commit, the centre of the design.

## Taken from production systems

| From | What | Why |
|---|---|---|
| TernFS, Ozone | A fence in the metadata log decides between a late commit and cleanup | The only guard that does not depend on timing. SeaweedFS and Garage use a timer alone, and SeaweedFS had to grow its cutoff from 5 minutes to 5 hours. |
| TernFS | The leader puts time into the log entry | Replicas reach the same decision. |
| TernFS, Storj, Garage | Tiny objects live in their metadata row | A manifest should not cost k+m fsyncs. |
| Tectonic, Ozone | Clients code and write fragments themselves | No server on the path copies the data twice. |
| RIFL | The outcome is stored atomically with the mutation, and a stale retry gets an error | A retry can then never execute twice. |
| FoundationDB | Resolving an unknown commit first kills it | "Not found" says nothing about a commit still in transit. |
| Storj | Slow uploads are replaced | One slow server of k+m would otherwise set the p99. |
| Ozone's bug 6779 | Checksums are bound to attempt, index and position | A server that holds the wrong fragment otherwise passes its own check. |
| ShardStore, CubeFS | Fragments are packed into large files, outside the LSM tree | One fsync serves many fragments. |

## Rejected

| From | What | Why not |
|---|---|---|
| TernFS, Ozone, Storj | A metadata entry before the data is written | It costs up to four log entries per small file. Here the storage server remembers what is unconfirmed and asks, so a put is one entry. The price is the verdict traffic, which batches well. |
| TernFS | Storage servers refuse late writes by the ID's timestamp | It makes wall clocks part of safety. A late write here is simply unconfirmed again, and collected again. |
| MinIO | A read lock for the length of the stream | A slow reader blocks every writer of the key. |
| MinIO | A quorum of renames as the commit | There is no single decision point, so healing must guess. |
| Ceph, Garage, 3FS | A fixed delay before deleting old versions | A read longer than the delay breaks. A renewable lease costs nothing for short reads and one entry per renewal for long reads of replaced versions. |
| Ceph | Keeping the data after an ambiguous commit | It leaks without bound; space must return within 15 minutes. |
| CubeFS, Storj | Acknowledging a write at a quorum of fragments | The object would then survive fewer than m losses. |
| Storj | Keep-filters built by scanning metadata | An incomplete scan deleted live data. Verdicts are per fragment, and no answer means keep. |
| Giza | Data and metadata written in parallel | Readers would meet versions whose data never arrived. |
| etcd's lease reads | Reading without a quorum round | A paused leader serves stale reads. |
| Ambry, Storj | A trash period after deletion | It would hold aborted space past the 15 minutes. |

## One attempt is one stripe

The first design let an attempt cover several stripes, with a stripe number in the fragment ID. A slow pipe
breaks that: the first stripe would pass `stage_timeout` while the second is still being read, so the client
needed uploads anyway, and two ways to commit a multi-stripe object. Now every object of two or more stripes
is an upload. It costs one log entry per 16 to 32 MiB, and the attempt row, the verdict and repair all have
one shape.

## Only UUIDv7 write IDs from callers

Accepting any UUID would be friendlier, but `Resolve` must tell "never committed" from "forgotten", which needs
the ID's own age. With a UUIDv4 it would answer `aborted` for a write that committed 25 hours ago. So other
versions are refused, and `cpstore write-id` generates one.

## The read lease is fixed at cluster creation

Lowering it while a lookup granted under the old value is in flight would reclaim under a reader, and the
servers learn of a settings change at different times. The other timers have no role in safety and can change.
