package rpc

import "github.com/curlew-genomics/cpstore/internal/base/buffer"

const (
	// maxStagedBatchBytes holds a message and the first segment of its payload.
	maxStagedBatchBytes = recordBytes + segmentBytes

	recordBytes         = 16 << 10
	recordOverheadBytes = 32
)

// stageBatch encrypts or copies the next batch into the socket's staged bytes.
func (s *sender) stageBatch() error {
	s.ioMutex.Lock()
	defer s.ioMutex.Unlock()
	s.refillLocked()
	s.reserveBatchLocked()
	for freeBytes := maxStagedBatchBytes; ; {
		byteCount, err := s.stageRecordsLocked(freeBytes)
		freeBytes -= byteCount
		f := s.active
		if (err != nil) || (f == nil) || (f.getAttachedBytes() > 0) {
			return err
		}
		byteCount = min(f.detachedBytes, segmentBytes)
		if byteCount > freeBytes {
			return nil
		}
		err = s.stageSegmentLocked(f, byteCount)
		if err != nil {
			return err
		}
		freeBytes -= byteCount
	}
}

// reserveBatchLocked allocates the staged bytes of the next batch at once.
func (s *sender) reserveBatchLocked() {
	byteCount, payloadCount := 0, 0
	for f := s.active; (f != nil) && (byteCount < maxStagedBatchBytes); f = f.next {
		byteCount += f.getRemainingBytes() + f.getFileBytes()
		payloadCount += min(f.detachedBytes, 1)
	}
	byteCount = min(byteCount, maxStagedBatchBytes)
	if byteCount > 0 {
		s.socket.reserveStaged(byteCount + (byteCount/recordBytes+1+2*payloadCount)*recordOverheadBytes)
	}
}

// stageRecordsLocked passes up to maxBytes to stream in full-size TLS records, and returns their number.
// The last record ends where a detached payload begins.
func (s *sender) stageRecordsLocked(maxBytes int) (byteCount int, err error) {
	byteCount = s.visitBatchLocked(maxBytes, func([]byte) bool { return true })
	defer s.advanceLocked(byteCount)
	if byteCount == 0 {
		return 0, nil
	}
	scratch := buffer.Get(min(byteCount, recordBytes))
	defer scratch.Release()
	record := scratch.Bytes[:0]
	s.visitBatchLocked(byteCount, func(piece []byte) bool {
		for len(piece) > 0 && err == nil {
			if len(record) == 0 && len(piece) >= recordBytes {
				_, err = s.stream.Write(piece[:recordBytes])
				piece = piece[recordBytes:]
				continue
			}
			copyCount := min(len(piece), recordBytes-len(record))
			record = append(record, piece[:copyCount]...)
			piece = piece[copyCount:]
			if len(record) == recordBytes {
				_, err = s.stream.Write(record)
				record = record[:0]
			}
		}
		return err == nil
	})
	if len(record) > 0 && err == nil {
		_, err = s.stream.Write(record)
	}
	return byteCount, err
}

// stageSegmentLocked stages the next byteCount bytes of f, the first active frame, as one segment.
func (s *sender) stageSegmentLocked(f *frame, byteCount int) error {
	err := s.socket.fillStaged(byteCount+segmentTagBytes, func(segment []byte) error {
		data := segment[:byteCount]
		switch {
		case f.file != nil:
			err := f.file.readNext(data)
			if err != nil {
				return err
			}
		case len(f.pieces[0]) >= byteCount:
			data = f.pieces[0][:byteCount]
		default:
			f.copyPieces(data)
		}
		return s.payloadCipher.sealSegment(segment, data)
	})
	if err != nil {
		return err
	}
	f.detachedBytes -= byteCount
	if f.file != nil {
		byteCount = 0 // readNext has advanced the file.
	}
	s.advanceLocked(byteCount)
	return nil
}
