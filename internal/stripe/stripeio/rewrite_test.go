package stripeio

import (
	"crypto/sha256"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/rangeset"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

const testPackSize = 700_001

// testRanges begin and end within blocks, and cross the boundaries of fragments.
var testRanges = rangeset.Set{3, 4, 70_000, 400_003, 500_000, 500_010, 524_999, testPackSize}

func selectRanges(pack []byte, ranges rangeset.Set) (payload []byte) {
	for start, end := range ranges.IterateRanges() {
		payload = append(payload, pack[start:end]...)
	}
	return payload
}

// stageSource returns a new pack's bytes, and its stripe as a source.
func (f *fixture) stageSource() ([]byte, *protocol.RewriteSource) {
	stripe, pack := f.stageData(testPackSize)
	return pack, &protocol.RewriteSource{Stripe: stripe, Ranges: rangeset.New(0, testPackSize)}
}

func newTestHeader(
	source *protocol.RewriteSource, pack []byte, ranges rangeset.Set, dataCount uint32,
) *protocol.StripeHeader {
	sourceID := protocol.AttemptID(source.Stripe.AttemptId)
	attemptID := protocol.NewAttemptID(sourceID.BucketID(), sourceID.KeyHash(), time.Now())
	digest := sha256.Sum256(selectRanges(pack, ranges))
	return &protocol.StripeHeader{
		PackId: sourceID[:], AttemptId: attemptID[:], Ranges: ranges, PayloadSha256: digest[:],
		DataFragmentCount: dataCount, ParityFragmentCount: 3,
	}
}

func (f *fixture) stageRewrite(source *protocol.RewriteSource, header *protocol.StripeHeader) *protocol.RewriteSource {
	stripe, err := f.transfer.StageRewrite(f.t.Context(), &protocol.StageRewriteRequest{Source: source, Header: header})
	require.NoError(f.t, err)
	return &protocol.RewriteSource{Stripe: stripe, Ranges: header.Ranges}
}

func (f *fixture) checkRewrite(stripe *protocol.Stripe, header *protocol.StripeHeader) error {
	_, err := f.transfer.CheckRewrite(f.t.Context(), &protocol.CheckRewriteRequest{Stripe: stripe, Header: header})
	return err
}

func (f *fixture) requireRanges(source *protocol.RewriteSource, pack []byte, ranges rangeset.Set) {
	f.t.Helper()
	payload, err := f.transfer.ReadRanges(f.t.Context(), source, ranges)
	require.NoError(f.t, err)
	require.True(f.t, slices.Equal(selectRanges(pack, ranges), payload.Bytes), "ranges are %v", ranges)
}

func TestRewrittenStripeHoldsItsRangesBehindAHeaderInEveryFragment(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		pack, source := f.stageSource()
		ranges := testRanges
		// The last stripe has data fragments that hold only padding.
		for index, dataCount := range []uint32{5, 1, 3, 4} {
			ranges = ranges[:len(testRanges)-2*index]
			header := newTestHeader(source, pack, ranges, dataCount)
			source = f.stageRewrite(source, header)
			stripe := source.Stripe
			require.NoError(f.t, f.checkRewrite(stripe, header))
			f.requireRanges(source, pack, ranges)
			f.requireRange(stripe, selectRanges(pack, ranges), 0, int(stripe.Size))
			for index := range stripe.DiskIds {
				stored := protocol.ParseStripeHeader(stripe.FragmentID(index), f.getFragment(stripe, index).data)
				require.True(f.t, header.EqualVT(stored), "fragment %d has header %v", index, stored)
			}
		}
	})
}

func TestCheckRefusesStripeThatItsOwnChecksumsCover(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		pack, source := f.stageSource()
		header := newTestHeader(source, pack, testRanges, 4)
		fragmentSize := header.NewStripe().FragmentSize()
		for name, position := range map[string]struct{ fragmentIndex, offset int }{
			"header": {1, 40}, "payload": {2, fragmentSize / 2}, "padding": {3, fragmentSize - 1}, "parity": {6, 9999},
		} {
			header = newTestHeader(source, pack, testRanges, 4)
			stripe := f.stageRewrite(source, header).Stripe
			stored := f.getFragment(stripe, position.fragmentIndex)
			stored.data[position.offset] ^= 1
			seed := checksum.ComputeSeed(protocol.AttemptID(stripe.AttemptId), position.fragmentIndex)
			stored.table = checksum.AppendTable(nil, seed, stored.data)
			stripe.Checksums[position.fragmentIndex] = checksum.HashTable(stored.table)
			err := f.checkRewrite(stripe, header)
			require.Equal(f.t, protocol.Code_CORRUPT, protocol.GetCode(err), "%s: %v", name, err)
		}
	})
}

func TestCheckRefusesStripeOfOtherBytes(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		pack, source := f.stageSource()
		_, otherSource := f.stageSource()
		header := newTestHeader(source, pack, testRanges, 4)
		err := f.checkRewrite(f.stageRewrite(otherSource, header).Stripe, header)
		require.ErrorContains(f.t, err, "SHA-256")
	})
}

func TestSourceWithMissingFragmentsIsDecodedAndVerifiedWhole(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		pack, source := f.stageSource()
		header := newTestHeader(source, pack, testRanges, 4)
		source = f.stageRewrite(source, header)
		source.PayloadSha256 = header.PayloadSha256
		for _, index := range []int{0, 2, 5} {
			source.MissingFragments |= 1 << index
			source.Stripe.DiskIds[index] = math.MaxUint32 - protocol.DiskID(index)
			source.Stripe.Checksums[index] = 0
		}
		f.requireRanges(source, pack, testRanges[4:6])

		source.PayloadSha256[0] ^= 1
		_, err := f.transfer.ReadRanges(f.t.Context(), source, testRanges[4:6])
		require.Equal(f.t, protocol.Code_CORRUPT, protocol.GetCode(err), err)
	})
}

func TestRepairDecodesNoHeaderFromStripeOfAClient(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		pack, source := f.stageSource()
		header := newTestHeader(source, pack, testRanges, 1)
		stripe, err := f.transfer.Stage(f.t.Context(), protocol.AttemptID(header.AttemptId), header.Encode())
		require.NoError(f.t, err)
		_, err = f.transfer.ReadFragments(f.t.Context(), stripe, []int{0})
		require.Equal(f.t, protocol.Code_CORRUPT, protocol.GetCode(err), err)
	})
}
