package storage

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

// maxListedPageCount bounds the index pages that one LIST_FRAGMENTS reads.
const maxListedPageCount = 32

func validateCursor(cursor []byte) error {
	if len(cursor) != 0 && len(cursor) != protocol.FragmentIDSize {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"cursor has %d bytes, expected 0 or %d", len(cursor), protocol.FragmentIDSize)
	}
	return nil
}

func (s *Server) listFragments(
	_ context.Context, _ *rpc.Call, d *disk, request *protocol.ListFragmentsRequest,
) (rpc.Message, error) {
	err := validateCursor(request.Cursor)
	if err != nil {
		return nil, err
	}
	response := &protocol.ListFragmentsResponse{Cursor: request.Cursor}
	for range maxListedPageCount {
		err = s.appendFragmentPage(response, d.store, request.ShardId)
		if err != nil {
			return nil, err
		}
		if len(response.Cursor) == 0 || len(response.Checksums) >= protocol.MaxBatchFragments {
			break
		}
	}
	return response, nil
}

// appendFragmentPage adds the fragments of shardID in the index page at response.Cursor, and advances that cursor.
func (s *Server) appendFragmentPage(
	response *protocol.ListFragmentsResponse, store *segment.Store, shardID protocol.ShardID,
) error {
	ids, cursor, err := store.ScanFragments(response.Cursor, protocol.MaxBatchFragments)
	if err != nil {
		return err
	}
	response.Cursor = cursor
	for _, id := range groupByShard(ids, s.options.Router.View().Settings().ShardCount)[shardID] {
		checksum, err := store.GetChecksum(id)
		if isMissingOrCorrupt(err) {
			continue
		}
		if err != nil {
			return err
		}
		response.FragmentIds = append(response.FragmentIds, id[:]...)
		response.Checksums = append(response.Checksums, checksum)
	}
	return nil
}

// isMissingOrCorrupt reports whether err is a finding about a fragment, and not a failure of its disk.
func isMissingOrCorrupt(err error) bool {
	code := protocol.GetCode(err)
	return code == protocol.Code_NOT_FOUND || code == protocol.Code_CORRUPT
}
