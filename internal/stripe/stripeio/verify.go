package stripeio

import (
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

// verifyBlocks checks a fragment's table against the stripe's descriptor, and
// data, which starts at firstBlock, against the table. Every byte read passes through it,
// except for byte ranges of encrypted spans, which their tags verify.
func verifyBlocks(stripe *protocol.Stripe, fragmentIndex, firstBlock int, table, data []byte) error {
	if checksum.HashTable(table) != stripe.Checksums[fragmentIndex] {
		return protocol.Errorf(protocol.Code_CORRUPT, "checksum table differs from the stripe descriptor")
	}
	return checksum.VerifyBlocks(
		table, checksum.ComputeSeed(protocol.AttemptID(stripe.AttemptId), fragmentIndex), firstBlock, data,
	)
}
