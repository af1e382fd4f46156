package objectio

import "io"

// stream delivers a Reader's range in order, and verifies the checksum of a whole object.
type stream struct {
	extents extentReader
	// The bytes before offset have been delivered, and those before verifiedOffset have passed verifier.
	offset, verifiedOffset int64
	verifier               *objectVerifier
	// lentExtent is set from takePiece to returnPiece, unless the object is inline.
	lentExtent *extent
	// err is the first failure. It lasts until restart.
	err error
}

func (s *stream) restart(window readAheadWindow) {
	r := s.extents.reader
	s.extents.discardExtents()
	window.maxBytes = r.client.readAheadBytes
	s.extents.window = window
	s.offset = window.start
	s.verifiedOffset = window.start
	s.verifier = nil
	s.err = nil
	if (window.start == 0) && (window.end == r.info.Size) && !r.isInline {
		s.verifier = newObjectVerifier(r.info)
	}
}

// StartSpeculatively gives reader the read-ahead of an open-ended range. It must precede the first read.
func StartSpeculatively(reader *Reader) { reader.stream.extents.window.isSpeculative = true }

// read waits for at most one extent.
func (s *stream) read(destination []byte) (int, error) {
	readCount := 0
	for (readCount < len(destination)) && ((readCount == 0) || (s.offset < s.verifiedOffset)) {
		piece, err := s.takePiece()
		if err != nil {
			return readCount, err
		}
		copiedCount := copy(destination[readCount:], piece)
		readCount += copiedCount
		s.returnPiece(copiedCount)
	}
	return readCount, nil
}

// takePiece lends the next bytes to the caller until returnPiece. It returns io.EOF after the last.
func (s *stream) takePiece() ([]byte, error) {
	r := s.extents.reader
	if s.err == nil {
		s.err = r.ctx.Err()
	}
	switch {
	case s.err != nil:
	case s.offset == s.extents.window.end:
		return nil, io.EOF
	case r.isInline:
		return r.inlineData[s.offset:s.extents.window.end], nil
	default:
		s.lentExtent, s.err = s.acquireVerifiedExtent()
	}
	if s.err != nil {
		s.extents.discardExtents()
		return nil, s.err
	}
	return s.lentExtent.getBytes(s.offset), nil
}

// acquireVerifiedExtent passes a whole extent to verifier before any of its bytes is delivered.
func (s *stream) acquireVerifiedExtent() (*extent, error) {
	acquired, err := s.extents.acquireExtent(s.offset, 0)
	for (err == nil) && (s.verifiedOffset < acquired.end) {
		piece := acquired.getBytes(s.verifiedOffset)
		s.verifiedOffset += int64(len(piece))
		if s.verifier != nil {
			err = s.verifier.verifyNext(piece)
		}
		if err != nil {
			s.extents.releaseExtent(acquired, 0)
		}
	}
	return acquired, err
}

// returnPiece ends the loan of a piece, whose first consumedCount bytes have been delivered.
func (s *stream) returnPiece(consumedCount int) {
	s.offset += int64(consumedCount)
	if s.lentExtent != nil {
		s.extents.releaseExtent(s.lentExtent, int64(consumedCount))
		s.lentExtent = nil
	}
}
