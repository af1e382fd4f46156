package objectio

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A large member is an upload whose parts keep their boundaries, so an append adds parts, and a rewrite in place
// replaces only those that it touches. These limits keep a file of MaxObjectBytes below MaxPartCount parts.
const (
	// A full part at offset o holds o / partGrowthDivisor bytes, rounded up to whole stripes.
	partGrowthDivisor = 256
	// After maxShortPartNumber parts, an append replaces a last part below that quotient or minGrowingPartBytes.
	maxShortPartNumber  = 1000
	minGrowingPartBytes = 1 << 20
	// maxConcurrentParts bounds the parts of one file that are in flight.
	maxConcurrentParts = 4
)

// PartsRequest is the argument of StageParts.
type PartsRequest struct {
	Key string
	// Source must hold at least Size bytes.
	Source io.ReaderAt
	Size   int64
	// IsGrowing stages only the full parts that follow the stored ones, and leaves the member's content unknown.
	IsGrowing bool
	// Observer receives the bytes of the content, in order, unless IsGrowing is set.
	Observer io.Writer
	// Progress receives the size of each part that was uploaded or found.
	Progress func(byteCount int64)
}

// PartsResult is the result of StageParts.
type PartsResult struct {
	// Checksum is that of the content, unless IsGrowing was set.
	Checksum   Checksum
	IsUploaded bool
	// ReadDuration is the time that it took to hash the file.
	ReadDuration time.Duration
}

// partRange is the position of a part in its file.
type partRange struct {
	number       uint32
	offset, size int64
	// isFull is false for a new last part that an append would extend.
	isFull bool
}

func computeFullPartBytes(offset, stripeBytes int64) int64 {
	return stripeBytes * (1 + offset/partGrowthDivisor/stripeBytes)
}

// planParts divides a file of fileSize bytes. It keeps the size of each stored part that fits.
func planParts(stored map[uint32]*protocol.Part, fileSize, stripeBytes int64) (plan []partRange) {
	for offset := int64(0); offset < fileSize; {
		number := uint32(len(plan) + 1)
		size := int64(stored[number].GetSize())
		isTooShort := (number > maxShortPartNumber) && (size < max(minGrowingPartBytes, offset/partGrowthDivisor))
		if (size == 0) || isTooShort {
			size = computeFullPartBytes(offset, stripeBytes)
		}
		part := partRange{number: number, offset: offset, size: min(size, fileSize-offset)}
		part.isFull = part.size == size
		plan = append(plan, part)
		offset += part.size
	}
	return plan
}

// StageParts makes a file that is not empty the member of its key, and uploads only the parts that differ.
// The member's content is exactly the bytes that the observer has received. If the source changes meanwhile, those
// may be a mixture, or the call fails with ErrFileChanged. After ErrUploadNotFound, the next call continues the upload
// that has replaced the lost one, so that two processes do not keep replacing each other's.
func (u *RunUpload) StageParts(ctx context.Context, request PartsRequest) (result PartsResult, _ error) {
	member, err := u.openMemberUpload(ctx, request.Key)
	if err == nil {
		result, err = u.stageChangedParts(ctx, request, &member)
		u.setMember(request.Key, member)
	}
	if errors.Is(err, ErrUploadNotFound) {
		err = cmp.Or(u.reloadMember(ctx, request.Key), err)
	}
	return result, u.makeTarget(request.Key).wrapError("stage", err)
}

// openMemberUpload returns the member of key with its parts. It replaces a member that is no upload.
func (u *RunUpload) openMemberUpload(ctx context.Context, key string) (member stagedMember, err error) {
	member, _ = u.getMember(key)
	if (member.uploadID != nil) && (member.parts == nil) {
		member.parts, err = u.client.listFinishedParts(ctx, u.makeTarget(key), member.uploadID, "")
	}
	if (member.uploadID != nil) && !errors.Is(err, ErrUploadNotFound) {
		return member, err
	}
	u.forgetMember(key)
	uploadID := protocol.NewUUIDv7(u.client.wallClock())
	creation := &protocol.CreateUpload{Upload: &protocol.Upload{UploadId: uploadID[:]}}
	member = stagedMember{memberUpload: memberUpload{uploadID: uploadID[:], parts: map[uint32]*protocol.Part{}}}
	member.runUploadID, err = u.proposeCommand(ctx, u.getShardID(key), key,
		&protocol.Command{Operation: &protocol.Command_CreateUpload{CreateUpload: creation}})
	return member, err
}

// stageChangedParts updates member, also if it fails.
func (u *RunUpload) stageChangedParts(
	parent context.Context, request PartsRequest, member *stagedMember,
) (result PartsResult, _ error) {
	plan := planParts(member.parts, request.Size, int64(u.client.GetSettings().ComputeMaxSpanBytes()))
	parts := make([]*protocol.Part, len(plan))
	hasher := xxh3.New()
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(maxConcurrentParts)
	for index, planned := range plan {
		stored := member.parts[planned.number]
		if request.IsGrowing && (!planned.isFull || (int64(stored.GetSize()) == planned.size)) {
			continue
		}
		var checksum []byte
		if !request.IsGrowing {
			startTime := time.Now()
			source := io.NewSectionReader(request.Source, planned.offset, planned.size)
			sum, err := ComputeChecksum(ctx, io.TeeReader(source, io.MultiWriter(hasher, request.Observer)))
			if err != nil {
				group.Go(func() error { return err })
				break
			}
			checksum = sum[:]
			result.ReadDuration += time.Since(startTime)
		}
		if (int64(stored.GetSize()) == planned.size) && (string(stored.Checksum) == string(checksum)) {
			parts[index] = stored
			reportProgress(request.Progress, int(planned.size))
			continue
		}
		result.IsUploaded = true
		group.Go(func() (err error) {
			parts[index], err = u.uploadPart(ctx, request, member.uploadID, planned, checksum)
			return err
		})
	}
	err := group.Wait()
	member.content = Content{}
	member.contentParts = nil
	if err != nil {
		// A part whose reply was lost may have replaced the stored one.
		member.parts = nil
		return result, err
	}
	for _, part := range parts {
		if part != nil {
			member.parts[part.Number] = part
		}
	}
	if !request.IsGrowing {
		result.Checksum = hasher.Sum128().Bytes()
		member.content = Content{Size: request.Size, Checksum: result.Checksum}
		member.contentParts = parts
	}
	return result, nil
}

// uploadPart fails with ErrFileChanged unless the part has expectedChecksum, if that is set.
func (u *RunUpload) uploadPart(
	ctx context.Context, request PartsRequest, uploadID []byte, planned partRange, expectedChecksum []byte,
) (*protocol.Part, error) {
	source := io.NewSectionReader(request.Source, planned.offset, planned.size)
	reader, err := u.client.newSourceReader(source, planned.size)
	if err != nil {
		return nil, err
	}
	t := u.makeTarget(request.Key)
	part, err := u.client.newPartPipeline(t, uploadID, reader, request.Progress).run(ctx, stripeData{})
	switch {
	case errors.Is(err, ErrSourceSize):
		return nil, ErrFileChanged
	case err != nil:
		return nil, err
	case (expectedChecksum != nil) && (string(part.Checksum) != string(expectedChecksum)):
		return nil, ErrFileChanged
	}
	part.Number = planned.number
	err = u.client.finishPart(ctx, t, uploadID, part, ErrUnavailable)
	return part, convertWriteError(err, writeState{ownsPart: true})
}
