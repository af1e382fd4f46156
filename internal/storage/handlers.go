package storage

import (
	"context"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/segment"
)

// maxInlineBlockCount bounds the cached reads that are copied on the connection's goroutine.
const maxInlineBlockCount = 4

func (s *Server) registerHandlers() {
	server := s.options.Server
	rpc.HandleAsync(server, protocol.Method_WRITE_FRAGMENT, rpc.AccessKey, s.writeFragment)
	rpc.HandleAsync(server, protocol.Method_READ_FRAGMENT, rpc.AccessKey, s.readFragment)
	rpc.Handle(server, protocol.Method_DELETE_FRAGMENTS, rpc.AccessNode, s.deleteFragments)
	rpc.Handle(server, protocol.Method_CHECK_FRAGMENTS, rpc.AccessNode, s.checkFragments)
	rpc.Handle(server, protocol.Method_REBUILD_FRAGMENTS, rpc.AccessNode, s.rebuilder.rebuildFragments)
	rpc.Handle(server, protocol.Method_LIST_FRAGMENTS, rpc.AccessNode, s.listFragments)
	rpc.Handle(server, protocol.Method_COUNT_ORPHANS, rpc.AccessAdmin, s.countOrphans)
}

// authorizeFragment checks the caller's grant on the bucket of a fragment's attempt.
func (s *Server) authorizeFragment(
	call *rpc.Call, encodedID []byte, permission clustermap.Permission,
) (protocol.FragmentID, error) {
	id, err := protocol.ParseFragmentID(encodedID)
	if err != nil {
		return id, err
	}
	return id, s.options.Router.Authorize(call.KeyID(), id.AttemptID().BucketID(), permission)
}

func (s *Server) writeFragment(call *rpc.Call, request *protocol.WriteFragmentRequest) {
	id, err := s.authorizeFragment(call, request.FragmentId, clustermap.Write)
	if err != nil {
		call.Fail(err)
		return
	}
	d, err := s.findDisk(s.options.Router.View(), request.DiskId)
	if err != nil {
		call.Fail(err)
		return
	}
	fragment := segment.Fragment{ID: id, ChecksumSeed: request.ChecksumSeed, ChecksumTable: request.ChecksumTable, Data: call.Payload().Bytes}
	call.RunThrottled(request.DiskId, func() {
		d.store.Load().Write(fragment, func(err error) {
			if err != nil {
				call.Fail(err)
			} else {
				call.Reply(nil)
			}
		})
	})
}

func (s *Server) readFragment(call *rpc.Call, request *protocol.ReadFragmentRequest) {
	id, err := s.authorizeFragment(call, request.FragmentId, clustermap.Read)
	if err != nil {
		call.Fail(err)
		return
	}
	call.RecordLoad()
	blocks := segment.BlockRange{First: request.FirstBlock, Count: request.BlockCount}
	key := readKey{diskID: request.DiskId, fragmentID: id, blocks: blocks}
	response := s.readRates.recordRead(key, request.CopyCount)
	if response.IsRedirect {
		call.Reply(response)
		return
	}
	if request.UseCache {
		s.cache.serveRead(call, key, response)
		return
	}
	d, err := s.findDisk(s.options.Router.View(), request.DiskId)
	if err != nil {
		call.Fail(err)
		return
	}
	store := d.store.Load()
	if blocks.Count <= maxInlineBlockCount {
		if table, data := store.ReadCached(id, blocks); data != nil {
			response.ChecksumTable = table
			call.ReplyPayload(response, data)
			return
		}
	}
	go func() {
		err := d.reads.RunRequest(call.Context(), call, func(*admission.Slot) error {
			// The client verifies every block, so a large read need not pass through this process.
			if blocks.Count > maxInlineBlockCount && call.CanSendFile() {
				if table, cached := store.Prefetch(id, blocks); cached != nil {
					response.ChecksumTable = table
					call.ReplyFile(response, (*rpc.FileRange)(cached))
					return nil
				}
			}
			table, data, err := store.Read(id, blocks)
			if err == nil {
				response.ChecksumTable = table
				call.ReplyPayload(response, data)
			}
			return err
		})
		if err != nil {
			call.Fail(err)
		}
	}()
}

func (s *Server) parseBatch(diskID uint32, encodedIDs []byte) (*disk, []protocol.FragmentID, error) {
	if count := len(encodedIDs) / protocol.FragmentIDSize; count > protocol.MaxBatchFragments {
		return nil, nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "request has %d fragment IDs, the limit is %d", count, protocol.MaxBatchFragments)
	}
	ids, err := protocol.ParseFragmentIDs(encodedIDs)
	if err != nil {
		return nil, nil, err
	}
	d, err := s.findDisk(s.options.Router.View(), diskID)
	return d, ids, err
}

func (s *Server) deleteFragments(_ context.Context, _ *rpc.Call, request *protocol.DeleteFragmentsRequest) (rpc.Message, error) {
	d, ids, err := s.parseBatch(request.DiskId, request.FragmentIds)
	if err != nil {
		return nil, err
	}
	return nil, d.store.Load().Delete(ids)
}

func (s *Server) checkFragments(
	ctx context.Context, call *rpc.Call, request *protocol.CheckFragmentsRequest,
) (rpc.Message, error) {
	d, ids, err := s.parseBatch(request.DiskId, request.FragmentIds)
	if err != nil {
		return nil, err
	}
	store, checksums := d.store.Load(), make([]uint64, len(ids))
	for i, id := range ids {
		if request.VerifyData {
			err = d.reads.RunRequest(ctx, call, func(*admission.Slot) error {
				_, err := store.Verify(id)
				return err
			})
		}
		if err == nil {
			checksums[i], err = store.GetChecksum(id)
		}
		if err != nil && !isMissingOrCorrupt(err) {
			return nil, err
		}
		err = nil
	}
	return &protocol.CheckFragmentsResponse{Checksums: checksums}, nil
}

func (s *Server) countOrphans(ctx context.Context, _ *rpc.Call, request *protocol.CountOrphansRequest) (rpc.Message, error) {
	d, err := s.parseScan(request.DiskId, request.Cursor)
	if err != nil {
		return nil, err
	}
	ids, cursor, err := d.store.Load().ScanFragments(request.Cursor, protocol.MaxBatchFragments)
	if err != nil {
		return nil, err
	}
	var orphanCount atomic.Uint64
	err = fetchVerdicts(ctx, s.options.Router, request.DiskId, d.storeID.Load(), ids, func(answers []answer) {
		for _, a := range answers {
			if a.verdict != protocol.Verdict_VERDICT_KEEP {
				orphanCount.Add(1)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return &protocol.CountOrphansResponse{FragmentCount: uint64(len(ids)), OrphanFragmentCount: orphanCount.Load(), Cursor: cursor}, nil
}
