package stripeio

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
	"github.com/curlew-genomics/cpstore/internal/stripe/encryption"
)

// stagedSpan is a span with its expected plaintext.
type stagedSpan struct {
	*protocol.LocatedSpan
	plaintext []byte
}

func (s stagedSpan) selectAll() SpanRange { return SpanRange{s.LocatedSpan, 0, len(s.plaintext)} }

// stagePack stages spans of the given sizes, which sum to at least 128 KiB, in 4 fragments with headers.
func (f *fixture) stagePack(isEncrypted bool, headerSize int, sizes ...int) (spans []stagedSpan) {
	var pack []byte
	for index, size := range sizes {
		plaintext := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(plaintext)
		stored, span := plaintext, &protocol.Span{Size: uint32(size)}
		if isEncrypted {
			stored = make([]byte, protocol.ComputeEncryptedSize(size))
			copy(stored, plaintext)
			span = encryption.EncryptSpan(stored, size)
		}
		spans = append(spans, stagedSpan{&protocol.LocatedSpan{Span: span, StripeOffset: uint32(len(pack))}, plaintext})
		pack = append(pack, stored...)
	}
	var data []byte
	shareSize := protocol.ComputeFragmentSize(len(pack), 4)
	for share := range slices.Chunk(pack, shareSize) {
		data = slices.Concat(data, bytes.Repeat([]byte{'h'}, headerSize), share, make([]byte, shareSize-len(share)))
	}
	stripe, err := f.transfer.Stage(f.t.Context(), protocol.NewAttemptID(1, 1, time.Now()), data)
	require.NoError(f.t, err)
	require.EqualValues(f.t, 4, stripe.DataFragmentCount)
	stripe.Size, stripe.HeaderSize = uint32(len(pack)), uint32(headerSize)
	for _, span := range spans {
		span.Stripe = stripe
		require.NoError(f.t, span.Validate())
	}
	return spans
}

// requireSpanRange reads like a stream, in steps of at most maxBytes.
func (f *fixture) requireSpanRange(span stagedSpan, offset, end, maxBytes int) {
	var actual []byte
	for position := offset; position < end; {
		selected := PlanSpanRange(span.LocatedSpan, position, end, maxBytes)
		pieces, err := f.transfer.NewSpanRead(f.t.Context(), selected).ReadPieces(f.t.Context())
		require.NoError(f.t, err)
		for _, piece := range pieces {
			actual = append(actual, piece.Bytes...)
		}
		ReleaseAll(pieces)
		position = selected.End
	}
	require.True(f.t, bytes.Equal(span.plaintext[offset:end], actual), "bytes %d to %d differ", offset, end)
}

func (f *fixture) requireSpan(span stagedSpan) {
	f.requireSpanRange(span, 0, len(span.plaintext), 1<<20)
}

func TestSpanRangesAreReadWithAnyHeaderAndAFailedServer(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		for _, isEncrypted := range []bool{false, true} {
			for _, headerSize := range []int{0, 301, protocol.MaxStripeHeaderBytes} {
				for _, sizes := range [][]int{{128 << 10}, {1, 70_000, 8192, 700_001, 65536}} {
					spans := f.stagePack(isEncrypted, headerSize, sizes...)
					for round := range 12 {
						failedID := spans[0].Stripe.DiskIds[round%6]
						failure := protocol.Errorf(protocol.Code_DISK_OFFLINE, "offline")
						f.update(func() { f.failures[failedID] = failure })
						span := spans[round%len(spans)]
						offset := random.IntN(len(span.plaintext))
						end := offset + 1 + random.IntN(len(span.plaintext)-offset)
						f.requireSpanRange(span, offset, end, 128<<10<<(round%4))
						f.requireSpan(span)
						f.update(func() { f.failures[failedID] = nil })
					}
				}
			}
		}
	})
}

func TestMemberReadFetchesOnlyItsBytes(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		// The members 16, 32 and 48 are in two fragments.
		spans := f.stagePack(true, 0, slices.Repeat([]int{8192}, 65)...)
		for index, span := range spans {
			requestCount := f.countRequests(func() { f.requireSpan(span) })
			require.Equal(t, 8192, f.readBytes)
			expectedCount := 1
			if slices.Contains([]int{16, 32, 48}, index) {
				expectedCount = 2
			}
			require.Equal(t, expectedCount, requestCount, "member %d", index)
		}
	})
}

func TestNeighboursShareOneRead(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		spans := f.stagePack(true, 0, slices.Repeat([]int{8192}, 64)...)
		requestCount := f.countRequests(func() {
			plaintexts, err := f.transfer.NewSpanRead(f.t.Context(),
				spans[1].selectAll(), SpanRange{spans[2].LocatedSpan, 5, 9}, spans[4].selectAll(),
			).ReadPieces(f.t.Context())
			require.NoError(t, err)
			require.Len(t, plaintexts, 3)
			require.Equal(t, spans[1].plaintext, plaintexts[0].Bytes)
			require.Equal(t, spans[2].plaintext[5:9], plaintexts[1].Bytes)
			require.Equal(t, spans[4].plaintext, plaintexts[2].Bytes)
		})
		require.Equal(t, 1, requestCount)
		require.Equal(t, 4*8192, f.readBytes)
	})
}

func TestDamagedByteRangeIsDecodedAndReported(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		spans := f.stagePack(true, 0, slices.Repeat([]int{8192}, 64)...)
		stripe := spans[0].Stripe
		stored := f.getFragment(stripe, 1)
		f.update(func() { stored.data[8192+5] ^= 1 })
		f.requireSpan(spans[17])
		time.Sleep(time.Second)
		synctest.Wait()
		fragmentID := stripe.FragmentID(1)
		require.Len(t, f.reports, 1)
		require.Equal(t, fragmentID[:], f.reports[0].FragmentIds)
	})
}

func TestDamageThatPassesTheBlockChecksumsIsNeverDelivered(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		spans := f.stagePack(true, 0, slices.Repeat([]int{8192}, 64)...)
		stripe := spans[0].Stripe
		damageFragment := func(index int) {
			stored := f.getFragment(stripe, index)
			f.update(func() {
				stored.data[5] ^= 1
				seed := checksum.ComputeSeed(protocol.AttemptID(stripe.AttemptId), index)
				stored.table = checksum.AppendTable(nil, seed, stored.data)
				stripe.Checksums[index] = checksum.HashTable(stored.table)
			})
		}
		damageFragment(1)
		f.requireSpan(spans[16])

		damageFragment(4)
		damageFragment(5)
		_, err := f.transfer.NewSpanRead(f.t.Context(), spans[16].selectAll()).ReadPieces(f.t.Context())
		require.ErrorIs(t, err, encryption.ErrTagMismatch)
	})
}
