package storage

import (
	"cmp"
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

// Limits of the COPY_FRAGMENTS requests of one server. An active one holds its fragments in memory.
const (
	maxActiveCopyCount = 8
	maxQueuedCopyCount = 256
	maxCopyDelay       = 10 * time.Second
)

func newCopyQueue() *admission.Queue {
	return &admission.Queue{
		Description: "copies", MaxActiveCount: maxActiveCopyCount,
		MaxQueuedCount: maxQueuedCopyCount, MaxDelay: maxCopyDelay,
	}
}

func validateCopies(copies []*protocol.FragmentCopy) error {
	totalBytes := 0
	for _, copied := range copies {
		err := copied.GetStripe().Validate()
		if err != nil {
			return err
		}
		_, err = protocol.ParseAttemptID(copied.AttemptId)
		if err != nil {
			return err
		}
		if int(copied.FragmentIndex) >= len(copied.Stripe.DiskIds) {
			return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
				"fragment_index is %d, expected less than %d", copied.FragmentIndex, len(copied.Stripe.DiskIds))
		}
		totalBytes += copied.ComputeCostBytes()
	}
	if len(copies) == 0 || totalBytes > protocol.MaxCopyBytes {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"the copies have %d bytes, expected 1 to %d", totalBytes, protocol.MaxCopyBytes)
	}
	return nil
}

func (s *Server) copyFragments(
	ctx context.Context, call *rpc.Call, target *disk, request *protocol.CopyFragmentsRequest,
) (rpc.Message, error) {
	err := validateCopies(request.Copies)
	if err != nil {
		return nil, err
	}
	var response rpc.Message
	err = s.copies.RunRequest(ctx, call, func() (err error) {
		response, err = runAtGate(&target.writeGate, func() (rpc.Message, error) {
			return s.stageCopies(ctx, target, request.Copies)
		})
		return markRefusal(ctx, err, request.DiskId)
	})
	return response, err
}

func (s *Server) stageCopies(ctx context.Context, target *disk, copies []*protocol.FragmentCopy) (rpc.Message, error) {
	response := &protocol.CopyFragmentsResponse{IsStaged: make([]bool, len(copies))}
	var fragments []segment.Fragment
	for index, copied := range copies {
		fragment, data := s.readSource(ctx, copied)
		if data != nil {
			defer data.Release()
			fragments = append(fragments, fragment)
			response.IsStaged[index] = true
		}
	}
	return response, target.writeInBackground(ctx, fragments)
}

// readSource returns a copy that matches the stripe's checksum, and its buffer, which is nil if the stripe is
// unreadable. It uses the network only if this server has no intact source.
func (s *Server) readSource(ctx context.Context, copied *protocol.FragmentCopy) (segment.Fragment, *buffer.Buffer) {
	stripe := copied.Stripe
	index := int(copied.FragmentIndex)
	source := s.findLocalDisk(stripe.DiskIds[index])
	if source != nil {
		blocks := segment.BlockRange{Count: uint32(checksum.CountBlocks(stripe.FragmentSize()))}
		data, err := runAtGate(&source.readGate, func() (*buffer.Buffer, error) {
			_, data, err := source.store.Read(stripe.FragmentID(index), blocks)
			return data, err
		})
		fragment := newReplacement(stripe, copied.AttemptId, index, data.GetBytes())
		if err == nil && checksum.HashTable(fragment.ChecksumTable) == stripe.Checksums[index] {
			return fragment, data
		}
		data.Release()
	}
	buffers, err := s.rebuilder.transfer.ReadFragments(ctx, stripe, []int{index})
	if err != nil {
		return segment.Fragment{}, nil
	}
	return newReplacement(stripe, copied.AttemptId, index, buffers[0].Bytes), buffers[0]
}

// findLocalDisk is findDisk for a disk that may belong to another server. It returns nil in place of an error.
func (s *Server) findLocalDisk(diskID protocol.DiskID) *disk {
	view := s.options.Router.View()
	if view.NodeByDisk(diskID).GetName() != s.options.Node.Name {
		return nil
	}
	found, _ := s.findDisk(view, diskID)
	return found
}

// newReplacement returns a fragment of stripe under another attempt. Its checksums keep the original seed.
func newReplacement(stripe *protocol.Stripe, attemptID []byte, fragmentIndex int, data []byte) segment.Fragment {
	seed := checksum.ComputeSeed(protocol.AttemptID(stripe.AttemptId), fragmentIndex)
	return segment.Fragment{
		ID:           protocol.NewFragmentID(protocol.AttemptID(attemptID), fragmentIndex),
		ChecksumSeed: seed, ChecksumTable: checksum.AppendTable(nil, seed, data), Data: data,
	}
}

// writeInBackground queues fragments together, so that they share a commit, and waits until all are answered.
func (d *disk) writeInBackground(ctx context.Context, fragments []segment.Fragment) error {
	return d.getBackgroundLimiter().Run(ctx, func() error {
		results := make(chan error, len(fragments))
		d.store.WriteBatch(fragments, func(err error) { results <- err })
		var firstErr error
		for range fragments {
			firstErr = cmp.Or(firstErr, <-results)
		}
		return firstErr
	})
}
