package segment

import (
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

// ListedFragment is a fragment with the checksum in the index.
type ListedFragment struct {
	ID protocol.FragmentID
	// Checksum is 0 if the fragment failed its latest Verify.
	Checksum uint64
}

// ScanChecksums is ScanFragments with each fragment's checksum. It reads only the index.
func (s *Store) ScanChecksums(cursor []byte, limit int) (fragments []ListedFragment, next []byte, err error) {
	rows, next, err := s.index.scanEntries(cursor, limit)
	fragments = make([]ListedFragment, len(rows))
	for index, scanned := range rows {
		fragments[index].ID = scanned.id
		if !scanned.value.isCorrupt {
			fragments[index].Checksum = checksum.HashTable(scanned.value.table)
		}
	}
	return fragments, next, err
}
