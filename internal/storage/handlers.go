package storage

import (
	"context"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

// maxInlineBlockCount bounds the cached reads that are copied on the connection's goroutine.
const maxInlineBlockCount = 4

func (s *Server) registerHandlers() {
	server := s.options.Server
	rpc.HandleAsync(server, protocol.Method_WRITE_FRAGMENT, rpc.AccessKey, s.writeFragment)
	rpc.HandleAsync(server, protocol.Method_READ_FRAGMENT, rpc.AccessKey, s.readFragment)
	handleOnDisk(s, protocol.Method_DELETE_FRAGMENTS, rpc.AccessNode, s.deleteFragments)
	handleOnDisk(s, protocol.Method_CHECK_FRAGMENTS, rpc.AccessNode, s.checkFragments)
	rpc.Handle(server, protocol.Method_REBUILD_FRAGMENTS, rpc.AccessNode, s.rebuilder.rebuildFragments)
	handleOnDisk(s, protocol.Method_LIST_FRAGMENTS, rpc.AccessNode, s.listFragments)
	handleOnDisk(s, protocol.Method_COUNT_ORPHANS, rpc.AccessAdmin, s.countOrphans)
	handleOnDisk(s, protocol.Method_COPY_FRAGMENTS, rpc.AccessNode, s.copyFragments)
	s.registerRewriteHandlers()
}

// authorizeFragment checks the caller's grant on the bucket of a fragment's attempt. A grant on any prefix suffices:
// the ID has 80 random bits, which only its writer knows and only an authorized lookup reveals.
func (s *Server) authorizeFragment(
	call *rpc.Call, encodedID []byte, permission clustermap.Permission,
) (protocol.FragmentID, error) {
	id, err := protocol.ParseFragmentID(encodedID)
	if err != nil {
		return id, err
	}
	bucketID := id.AttemptID().BucketID()
	_, err = s.options.Router.Authorize(call.KeyID(), bucketID, permission, clustermap.RequireAnyKey(""))
	return id, err
}

func (s *Server) writeFragment(call *rpc.Call, request *protocol.WriteFragmentRequest) {
	id, err := s.authorizeFragment(call, request.FragmentId, clustermap.Create)
	if err == nil {
		err = checkHeaderAuthority(call, id, request.IsBackground)
	}
	if err != nil {
		call.Fail(err)
		return
	}
	view := s.options.Router.View()
	d, err := s.findDisk(view, request.DiskId)
	if err == nil {
		err = view.Settings().CheckEncryption(request.IsPlaintext)
	}
	if err != nil {
		call.Fail(err)
		return
	}
	if !request.IsBackground {
		s.clientActivity.RecordRequest()
	}
	d.writeFragment(call, id, request)
}

func (d *disk) writeFragment(call *rpc.Call, id protocol.FragmentID, request *protocol.WriteFragmentRequest) {
	// The store may use the payload after a hang has answered the call.
	payload := call.TakePayload()
	claimAnswer := d.writeGate.admitCall(call)
	if claimAnswer == nil {
		payload.Release()
		return
	}
	fragment := segment.Fragment{
		ID: id, ChecksumSeed: request.ChecksumSeed, ChecksumTable: request.ChecksumTable, Data: payload.Bytes,
		KeyID: call.GetQueueKeyID(request.ClientKeyId), OnDequeue: call.RecordDequeue,
	}
	done := func(err error) {
		payload.Release()
		mustAnswer := claimAnswer()
		if mustAnswer {
			answerCall(call, nil, err)
		}
	}
	if request.IsBackground && (call.KeyID() == protocol.NodeKeyID) {
		ctx := call.Context()
		go func() { done(d.writeAboveReserve(ctx, fragment, request.ReservedRatio)) }()
		return
	}
	d.store.Write(fragment, done)
}

func (s *Server) readFragment(call *rpc.Call, request *protocol.ReadFragmentRequest) {
	id, err := s.authorizeFragment(call, request.FragmentId, clustermap.Read)
	if err != nil {
		call.Fail(err)
		return
	}
	if !request.IsBackground {
		s.clientActivity.RecordRequest()
	}
	blocks := segment.BlockRange{
		First: request.FirstBlock, Count: request.BlockCount,
		ByteOffset: request.ByteOffset, ByteCount: request.ByteCount,
	}
	key := readKey{diskID: request.DiskId, fragmentID: id, blocks: blocks, isStreamed: request.IsStreamed}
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
		go s.readFromOfflineDisk(call, key, response)
		return
	}
	if request.HasAlternative {
		response.QueueLength = d.getQueueLength()
	}
	if response.QueueLength > 0 {
		call.Reply(response)
		return
	}
	if d.isThrottled(call, request.IsBackground) {
		go d.readFromDevice(call, key, response, d.hardDiskLimiter)
		return
	}
	// Even a read that does not wait may queue I/O, and the queue of a hung device fills up.
	if (blocks.Count <= maxInlineBlockCount) && (d.readGate.getError() == nil) {
		table, data := d.store.ReadCached(id, blocks)
		if data != nil {
			response.ChecksumTable = table
			call.ReplyPayload(response, data)
			return
		}
	}
	d.startDeviceRead(call, key, response)
}

func (s *Server) readFromOfflineDisk(call *rpc.Call, key readKey, response *protocol.ReadFragmentResponse) {
	d, err := s.findReadableDisk(call.Context(), key.diskID)
	if err != nil {
		call.Fail(err)
		return
	}
	d.readFromDevice(call, key, response, nil)
}

// readFromDevice takes a nil limiter for a foreground read.
func (d *disk) readFromDevice(
	call *rpc.Call, key readKey, response *protocol.ReadFragmentResponse, limiter *admission.TimeLimiter,
) {
	claimAnswer := d.readGate.admitCall(call)
	if claimAnswer == nil {
		return
	}
	var cached *segment.CachedBlocks
	var data *buffer.Buffer
	enqueueTime := time.Now()
	read := func() (err error) {
		defer d.latencies.observeRead(enqueueTime, time.Now())
		d.readAheadIfStreamed(key)
		// The client verifies every block, so a large read need not pass through this process.
		if (key.blocks.Count > maxInlineBlockCount) && call.CanSendFile() {
			response.ChecksumTable, cached = d.store.Prefetch(key.fragmentID, key.blocks)
		}
		if cached == nil {
			response.ChecksumTable, data, err = d.store.Read(key.fragmentID, key.blocks)
		}
		return err
	}
	ctx := call.Context()
	err := limiter.Run(ctx, func() error { return d.reads.RunRequest(ctx, call, read) })
	switch {
	case !claimAnswer():
		data.Release()
		if cached != nil {
			cached.Release()
		}
	case err != nil:
		call.Fail(err)
	case cached != nil:
		call.ReplyFile(response, (*rpc.FileRange)(cached))
	default:
		call.ReplyPayload(response, data)
	}
}

func parseBatch(encodedIDs []byte) ([]protocol.FragmentID, error) {
	count := len(encodedIDs) / protocol.FragmentIDSize
	if count > protocol.MaxBatchFragments {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"request has %d fragment IDs, the limit is %d", count, protocol.MaxBatchFragments)
	}
	return protocol.ParseFragmentIDs(encodedIDs)
}

func (s *Server) deleteFragments(
	_ context.Context, _ *rpc.Call, d *disk, request *protocol.DeleteFragmentsRequest,
) (rpc.Message, error) {
	ids, err := parseBatch(request.FragmentIds)
	if err != nil {
		return nil, err
	}
	err = s.options.Router.View().CheckDeletionEpoch(request.MapEpoch)
	if err != nil {
		return nil, err
	}
	return nil, d.store.Delete(ids)
}

func (s *Server) checkFragments(
	ctx context.Context, call *rpc.Call, d *disk, request *protocol.CheckFragmentsRequest,
) (rpc.Message, error) {
	ids, err := parseBatch(request.FragmentIds)
	if err != nil {
		return nil, err
	}
	store := d.store
	checksums := make([]uint64, len(ids))
	for i, id := range ids {
		if request.VerifyData {
			err = d.reads.RunRequest(ctx, call, func() error {
				// Verify records its result, so it would wait for a disk whose writes hang.
				if d.writeGate.getError() != nil {
					return store.VerifyWithoutRecording(id)
				}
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

func (s *Server) countOrphans(
	ctx context.Context, _ *rpc.Call, d *disk, request *protocol.CountOrphansRequest,
) (rpc.Message, error) {
	err := validateCursor(request.Cursor)
	if err != nil {
		return nil, err
	}
	ids, cursor, err := d.store.ScanFragments(request.Cursor, protocol.MaxBatchFragments)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	var orphanIDs []protocol.FragmentID
	err = fetchVerdicts(ctx, s.options.Router, request.DiskId, d.store.ID(), ids, func(answers []answer) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, a := range answers {
			if a.verdict != protocol.Verdict_VERDICT_KEEP {
				orphanIDs = append(orphanIDs, a.id)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return &protocol.CountOrphansResponse{
		FragmentCount: uint64(len(ids)), OrphanFragmentCount: uint64(len(orphanIDs)), Cursor: cursor,
		OrphanFragmentIds: protocol.EncodeFragmentIDs(orphanIDs),
	}, nil
}
