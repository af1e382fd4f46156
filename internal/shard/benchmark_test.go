package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func newBenchmarkReplica(b *testing.B) *replica {
	r := &replica{t: b, db: openDatabase(b, 64<<20), nowUnixMs: testStartUnixMs, cachedRowCount: 1 << 18}
	r.reload()
	r.applyTick(0)
	return r
}

// encodePuts returns commits of 4+2 stripes to Zipf-distributed keys, at 20,000 a second of simulated time.
func (r *replica) encodePuts(count int) [][]byte {
	zipf, entries := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 100_000), make([][]byte, count)
	for index := range entries {
		r.nowUnixMs = testStartUnixMs + int64(index/20)
		put := r.newPut(fmt.Sprintf("runs/2027/sample-%08d.bai", zipf.Uint64()))
		commit := put.GetCommit()
		commit.Object.Checksum = r.newUUID()
		commit.Stripe.DataFragmentCount, commit.Stripe.DiskIds = 4, []uint32{1, 2, 3, 4, 5, 6}
		commit.Stripe.Checksums = []uint64{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()}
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

func BenchmarkCommit(b *testing.B) {
	r := newBenchmarkReplica(b)
	entries := r.encodePuts(b.N)
	b.ReportAllocs()
	b.ResetTimer()
	r.applyInBatches(entries)
}

// BenchmarkReclaim measures condemnation and acknowledgement per commit.
func BenchmarkReclaim(b *testing.B) {
	r := newBenchmarkReplica(b)
	r.applyInBatches(r.encodePuts(b.N))
	b.ReportAllocs()
	b.ResetTimer()
	r.advanceTime(pastLeaseMs)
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
			_, err := r.shard.Lookup(r.db, &protocol.LookupRequest{BucketId: testBucketID, Key: command.Key, Length: wholeObject})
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
	uploadID, parts := r.createUpload("key", true), make([]*protocol.Part, protocol.MaxPartCount)
	for index := range parts {
		parts[index], _ = r.uploadPart(uploadID, uint32(index+1), 7)
	}
	completion := r.newCompletion("key", uploadID, parts...)
	start := time.Now()
	r.requireOutcome(kindCommitted, completion)
	commitTime := time.Since(start)
	for b.Loop() {
		request := &protocol.LookupRequest{BucketId: testBucketID, Key: "key", Offset: rand.N(completion.GetCommit().Object.Size), Length: 1}
		_, err := r.shard.Lookup(r.db, request)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(commitTime.Milliseconds()), "ms/commit")
}
