package stripeio

import (
	"iter"
	"slices"
)

// maxReadPreconnectCount bounds the servers of one PreconnectForReads. Their handshakes take 3 s at 60 KB/s.
const maxReadPreconnectCount = 32

// PreconnectForReads dials the servers that hold the first of ranges, which belong to valid spans. A caller that will
// read them in several rounds then waits for handshakes only once. It does not block.
func (t *Transfer) PreconnectForReads(ranges iter.Seq[SpanRange]) {
	view := t.router.View()
	addresses := make([]string, 0, maxReadPreconnectCount)
	for selected := range ranges {
		stripe := selected.Located.Stripe
		// A smaller stripe is read from any k servers.
		if stripe.Size <= bulkBytes {
			continue
		}
		offset, end := selected.ComputeStripeBounds()
		shareBytes := stripe.FragmentSize() - int(stripe.HeaderSize)
		for _, diskID := range stripe.DiskIds[offset/shareBytes : (end-1)/shareBytes+1] {
			address := view.NodeByDisk(diskID).GetAddress()
			if slices.Contains(addresses, address) || (t.getHealth(view, &t.reads, diskID) == down) {
				continue
			}
			t.router.Pool().Connect(address)
			addresses = append(addresses, address)
			if len(addresses) == maxReadPreconnectCount {
				return
			}
		}
	}
}
