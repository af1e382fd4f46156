package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func newBenchmarkReplica(b *testing.B) *replica {
	r := &replica{t: b, db: openDatabase(b, 64<<20), nowUnixMs: testStartUnixMs, cachedRowCount: 1 << 18}
	r.revision = protocol.LatestRevision
	r.reload()
	r.applyTick(0)
	return r
}

// encodePuts returns commits of 4+2 stripes to Zipf-distributed keys, at 20,000 a second of simulated time.
func (r *replica) encodePuts(count int) [][]byte {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 100_000)
	entries := make([][]byte, count)
	for index := range entries {
		r.nowUnixMs = testStartUnixMs + int64(index/20)
		put := r.newPut(fmt.Sprintf("runs/2027/sample-%08d.bai", zipf.Uint64()))
		commit := put.GetCommit()
		commit.Object.Checksum = r.newUUID()
		commit.Stripe.DataFragmentCount = 4
		commit.Stripe.DiskIds = []protocol.DiskID{1, 2, 3, 4, 5, 6}
		commit.Stripe.Checksums = []uint64{
			rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64(),
		}
		entries[index] = r.encodeCommand(put)
	}
	return entries
}

func (r *replica) applyInBatches(entries [][]byte) {
	r.nowUnixMs = testStartUnixMs
	for second := range slices.Chunk(entries, 20_000) {
		for batch := range slices.Chunk(second, 32) {
			r.applyEntries(batch...)
		}
		// The tick follows the wall clock without expiring a read lease.
		r.nowUnixMs += 1000
		r.shard.state.ClockUnixMs = r.nowUnixMs
		r.applyTick(0)
	}
}

// runWithAndWithoutRetention selects a retention that ends before a read lease does.
func runWithAndWithoutRetention(b *testing.B, benchmark func(*testing.B, *replica)) {
	b.Run("Default", func(b *testing.B) { benchmark(b, newBenchmarkReplica(b)) })
	b.Run("Retention", func(b *testing.B) {
		r := newBenchmarkReplica(b)
		r.setPolicy(versioningDisabled, shortRetentionMs)
		benchmark(b, r)
	})
}

func BenchmarkCommit(b *testing.B) { runWithAndWithoutRetention(b, measureCommits) }

func measureCommits(b *testing.B, r *replica) {
	entries := r.encodePuts(b.N)
	b.ReportAllocs()
	b.ResetTimer()
	r.applyInBatches(entries)
}

// BenchmarkReclaim measures garbage collection and acknowledgement per commit.
func BenchmarkReclaim(b *testing.B) { runWithAndWithoutRetention(b, measureReclamation) }

func measureReclamation(b *testing.B, r *replica) {
	r.applyInBatches(r.encodePuts(b.N))
	b.ReportAllocs()
	b.ResetTimer()
	r.advanceTime(2 * pastLeaseMs)
	r.drainDeletes()
}

func BenchmarkQueries(b *testing.B) {
	r := newBenchmarkReplica(b)
	entries := r.encodePuts(100_000)
	r.applyInBatches(entries)
	commands := make([]protocol.Command, len(entries))
	for index, entry := range entries {
		require.NoError(b, commands[index].UnmarshalVT(entry))
	}
	for name, query := range map[string]func(*protocol.Command) error{
		"Lookup": func(command *protocol.Command) error {
			_, err := r.shard.Lookup(r.db, &protocol.LookupRequest{
				BucketId: testBucketID, Key: command.Key, Length: wholeObject,
			})
			return err
		},
		"Verdict": func(command *protocol.Command) error {
			_, err := r.shard.GetVerdicts(r.db, 1, []protocol.FragmentID{command.GetCommit().Stripe.FragmentID(0)})
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				require.NoError(b, query(&commands[index%len(commands)]))
			}
		})
	}
}

// BenchmarkLargestObject commits 70,000 stripes in 10,000 parts, and looks up one byte.
func BenchmarkLargestObject(b *testing.B) {
	r := newBenchmarkReplica(b)
	uploadID := r.createUpload("key", true)
	parts := make([]*protocol.Part, protocol.MaxPartCount)
	for index := range parts {
		parts[index], _ = r.uploadPart(uploadID, uint32(index+1), 7)
	}
	completion := r.newCompletion("key", uploadID, parts...)
	start := time.Now()
	r.requireOutcome(kindCommitted, completion)
	commitTime := time.Since(start)
	for b.Loop() {
		request := &protocol.LookupRequest{
			BucketId: testBucketID, Key: "key", Offset: rand.N(completion.GetCommit().Object.Size), Length: 1,
		}
		_, err := r.shard.Lookup(r.db, request)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(commitTime.Milliseconds()), "ms/commit")
}

// measureTables returns the bytes that the tables occupy after a full compaction.
func (r *replica) measureTables(b *testing.B, tables ...table) (total float64) {
	require.NoError(b, r.db.Flush())
	require.NoError(b, r.db.Compact(b.Context(), testPrefix, rowKey(testPrefix).computeEnd(), false))
	for _, table := range tables {
		start := keyspace(testPrefix).makeKey(table)
		size, err := r.db.EstimateDiskUsage(start, start.computeEnd())
		require.NoError(b, err)
		total += float64(size)
	}
	return total
}

// BenchmarkStoredBytes measures one replica's disk space, with random IDs, checksums and disks, and 47-byte keys.
func BenchmarkStoredBytes(b *testing.B) {
	const rowCount, commitIntervalMs = 100_000, 6
	newStripe := func(r *replica, key string, dataCount, parityCount int) *protocol.Stripe {
		r.nowUnixMs += commitIntervalMs
		id := protocol.NewAttemptID(testBucketID, protocol.HashKey(testBucketID, key), time.UnixMilli(r.nowUnixMs))
		stripe := &protocol.Stripe{AttemptId: id[:], Size: 64 << 10}
		placeRandomly(stripe, dataCount, parityCount)
		return stripe
	}
	b.Run("small-2+3", func(b *testing.B) {
		r := newBenchmarkReplica(b)
		for index := range rowCount {
			key := fmt.Sprintf("runs/2027/run-%08d/sample-%08x.bam.bai", index, rand.Uint32())
			writeID := protocol.NewUUIDv7(time.UnixMilli(r.nowUnixMs))
			checksum := xxh3.HashString128(key).Bytes()
			r.requireOutcome(kindCommitted, newCommand(key, &protocol.Commit{
				Write: &protocol.Write{Id: writeID[:]}, Object: &protocol.Object{Size: 64 << 10, Checksum: checksum[:]},
				Stripe: newStripe(r, key, 2, 3),
			}))
		}
		b.ReportMetric(r.measureTables(b, tableVersions, tableAttempts)/rowCount, "B/object")
		b.ReportMetric(r.measureTables(b, tableOutcomesV7)/rowCount, "B/outcome")
	})
	b.Run("large-8+3", func(b *testing.B) {
		const stripesPerObject = 100
		r := newBenchmarkReplica(b)
		for index := range rowCount / stripesPerObject {
			key := fmt.Sprint(index)
			part := &protocol.Part{Number: 1, PartId: r.newUUID()}
			uploadID := r.createUpload(key, false)
			for range stripesPerObject {
				stripe := newStripe(r, key, 8, 3)
				stripe.Size, stripe.Offset = 32<<20, part.Size
				r.requireSuccess(newCommand(key, &protocol.AttachAttempt{
					UploadId: uploadID, PartId: part.PartId, Stripe: stripe,
				}))
				part.Size += uint64(stripe.Size)
			}
			r.requireSuccess(newFinishPart(key, uploadID, part))
			r.requireOutcome(kindCommitted, r.newCompletion(key, uploadID, part))
		}
		b.ReportMetric(r.measureTables(b, tableVersions, tableAttempts, tableContents)/rowCount, "B/stripe")
	})
}
