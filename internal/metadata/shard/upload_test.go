package shard

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func newCreateUpload(key string, uploadID []byte, isMultipart bool) *protocol.Command {
	return newCommand(key, &protocol.CreateUpload{
		Upload: &protocol.Upload{UploadId: uploadID, IsMultipart: isMultipart},
	})
}

func (r *replica) createUpload(key string, isMultipart bool) []byte {
	uploadID := r.newUUID()
	r.requireSuccess(newCreateUpload(key, uploadID, isMultipart))
	return uploadID
}

func (r *replica) newAttach(key string, uploadID, partID []byte, offset uint64) *protocol.Command {
	stripe := r.newStripe(key)
	stripe.Offset = offset
	return newCommand(key, &protocol.AttachAttempt{UploadId: uploadID, PartId: partID, Stripe: stripe})
}

// attachPart attaches the stripes of a new part without finishing it.
func (r *replica) attachPart(uploadID []byte, number uint32, stripeCount int) (*protocol.Part, []*protocol.Stripe) {
	part := &protocol.Part{Number: number, PartId: r.newUUID()}
	var stripes []*protocol.Stripe
	for range stripeCount {
		attach := r.newAttach("key", uploadID, part.PartId, part.Size)
		r.requireSuccess(attach)
		stripes = append(stripes, attach.GetAttachAttempt().Stripe)
		part.Size += testStripeSize
	}
	return part, stripes
}

func newFinishPart(key string, uploadID []byte, part *protocol.Part) *protocol.Command {
	return newCommand(key, &protocol.FinishPart{UploadId: uploadID, Part: part})
}

func (r *replica) uploadPart(uploadID []byte, number uint32, stripeCount int) (*protocol.Part, []*protocol.Stripe) {
	part, stripes := r.attachPart(uploadID, number, stripeCount)
	r.requireSuccess(newFinishPart("key", uploadID, part))
	return part, stripes
}

func (r *replica) newCompletion(key string, uploadID []byte, parts ...*protocol.Part) *protocol.Command {
	object := &protocol.Object{Checksum: []byte("sum"), PartCount: uint32(len(parts))}
	for _, part := range parts {
		object.Size += part.Size
	}
	return newCommand(key, &protocol.Commit{Write: r.newWrite(), Object: object, UploadId: uploadID, Parts: parts})
}

func (r *replica) renewDuring(durationMs int, uploadID, partID []byte) {
	for ; durationMs > 0; durationMs -= testStageTimeoutMs {
		r.advanceTime(testStageTimeoutMs)
		r.requireSuccess(newCommand("key", &protocol.RenewUpload{UploadId: uploadID, PartId: partID}))
	}
}

func TestLookupReturnsExactlyOverlappingStripes(t *testing.T) {
	r := newReplica(t)
	uploadID := r.createUpload("key", true)
	var parts []*protocol.Part
	var stripes []*protocol.Stripe
	for index, stripeCount := range []int{0, 3, 0, 1, 2, 0} {
		part, partStripes := r.uploadPart(uploadID, uint32(2*index+1), stripeCount)
		parts = append(parts, part)
		stripes = append(stripes, partStripes...)
	}
	r.requireOutcome(kindCommitted, r.newCompletion("key", uploadID, parts...))
	require.Len(t, r.lookUpRange("key", 0, 0).Parts, len(parts))
	for _, offset := range []uint64{0, 1, 99, 100, 299, 300, 399, 400, 599, 600, wholeObject} {
		for _, length := range []uint64{0, 1, 100, 101, 201, wholeObject} {
			var expected []*protocol.Stripe
			for index, stripe := range stripes {
				start := uint64(index * testStripeSize)
				if length > 0 && offset < start+testStripeSize && (start <= offset || start-offset < length) {
					stripe.Offset = start
					expected = append(expected, stripe)
				}
			}
			actual := r.lookUpRange("key", offset, length).Stripes
			require.True(
				t, slices.EqualFunc(expected, actual, (*protocol.Stripe).EqualVT), "offset %d, length %d: %v", offset,
				length, actual,
			)
		}
	}
}

func TestLargeObjectIsPagedAndCollectedOverSeveralTicks(t *testing.T) {
	r := newReplica(t)
	uploadID := r.createUpload("key", false)
	part, stripes := r.uploadPart(uploadID, 1, 2*maxRowsPerQueue+1)
	r.requireOutcome(kindCommitted, r.newCompletion("key", uploadID, part))
	require.Len(t, r.lookUpRange("key", 0, wholeObject).Stripes, protocol.MaxLookupStripes)
	objects, _, err := r.shard.ScanObjects(r.db, nil, 1)
	require.NoError(t, err)
	require.Equal(t, listCopies(stripes...), listCopies(objects[0].Stripes...))

	r.requireOutcome(kindCommitted, r.newDelete("key"))
	for !r.shard.GetStats().HasMoreWork {
		r.applyTick(MaxTickElapsedMs)
	}
	require.EqualValues(t, maxRowsPerQueue, r.shard.GetStats().DeleteQueues[1].FragmentCount)
	r.reload()
	require.Equal(t, 3*len(stripes), len(r.requireNoLeak()))
}

func TestReplacedAndUnusedPartsAreCollectedWithoutLease(t *testing.T) {
	r := newReplica(t)
	uploadID := r.createUpload("key", true)
	replaced, replacedStripes := r.uploadPart(uploadID, 1, 2)
	used, usedStripes := r.uploadPart(uploadID, 1, 1)
	_, unusedStripes := r.uploadPart(uploadID, 2, 1)
	_, unfinishedStripes := r.attachPart(uploadID, 3, 1)

	r.requireSuccess(newFinishPart("key", uploadID, replaced))
	deadStripes := slices.Concat(replacedStripes, unusedStripes, unfinishedStripes)
	for _, partID := range [][]byte{replaced.PartId, used.PartId} {
		attach := r.newAttach("key", uploadID, partID, 0)
		r.requireRefusal(protocol.Code_INVALID_PART, attach)
		deadStripes = append(deadStripes, attach.GetAttachAttempt().Stripe)
	}
	r.requireRefusal(protocol.Code_INVALID_PART, r.newCompletion("key", uploadID, replaced))
	completion := r.newCompletion("key", uploadID, used)
	r.requireOutcome(kindCommitted, completion)

	r.requireOutcome(kindCommitted, completion)
	r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, newCommand("key", &protocol.AbortUpload{UploadId: uploadID}))
	r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, newCreateUpload("key", uploadID, true))
	r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, r.newCompletion("key", uploadID, used))
	r.applyTick(0)
	require.ElementsMatch(t, listCopies(deadStripes...), r.drainDeletes())
	r.advanceTime(pastRetentionMs)
	r.requireVerdict(verdictKeep, usedStripes...)
}

func TestFinishPartRequiresExactCover(t *testing.T) {
	r := newReplica(t)
	uploadID := r.createUpload("key", false)
	part := &protocol.Part{Number: 1, PartId: r.newUUID(), Size: testStripeSize}
	last := r.newAttach("key", uploadID, part.PartId, testStripeSize)
	r.requireSuccess(last)
	r.requireSuccess(last)
	r.requireRefusal(protocol.Code_INVALID_PART, newFinishPart("key", uploadID, part))
	part.Size *= 2
	r.requireRefusal(protocol.Code_INVALID_PART, newFinishPart("key", uploadID, part))
	r.requireRefusal(protocol.Code_INVALID_PART, r.newAttach("key", uploadID, part.PartId, 1))
	r.requireSuccess(r.newAttach("key", uploadID, part.PartId, 0))

	r.requireSuccess(r.newAttach("key", uploadID, part.PartId, testStripeSize))
	require.Equal(
		t, listCopies(last.GetAttachAttempt().Stripe), r.drainDeletes(), "the restaged stripe replaces the first",
	)
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, last)
	r.requireSuccess(newFinishPart("key", uploadID, part))
}

func TestAbortedUploadIsNeverCreatedAgain(t *testing.T) {
	r := newReplica(t)
	createdID := r.createUpload("key", true)
	delayedID := r.newUUID()
	for range 2 {
		r.requireSuccess(newCommand("key", &protocol.AbortUpload{UploadId: createdID}))
		r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, newCommand("key", &protocol.AbortUpload{UploadId: delayedID}))
	}
	for range 2 {
		r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, newCreateUpload("key", createdID, true))
		r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, newCreateUpload("key", delayedID, true))
		r.requireNoLeak()
	}
}

func TestIdleUploadsAndPartsExpire(t *testing.T) {
	r := newReplica(t)
	_, nativeStripes := r.uploadPart(r.createUpload("key", false), 1, 1)
	uploadID := r.createUpload("key", true)
	_, finishedStripes := r.uploadPart(uploadID, 1, 1)
	idle, idleStripes := r.attachPart(uploadID, 2, 1)
	renewed, renewedStripes := r.attachPart(uploadID, 3, 1)
	r.renewDuring(testStageTimeoutMs, uploadID, renewed.PartId)
	require.Empty(t, r.drainDeletes())
	r.renewDuring(2*testMultipartMs, uploadID, renewed.PartId)
	require.ElementsMatch(t, listCopies(nativeStripes[0], idleStripes[0]), r.drainDeletes())
	r.requireRefusal(protocol.Code_INVALID_PART, newFinishPart("key", uploadID, idle))

	r.advanceTime(testMultipartMs)
	require.Equal(t, listCopies(renewedStripes...), r.drainDeletes())
	require.Equal(t, listCopies(finishedStripes...), r.requireNoLeak())
}

func TestOnlyMultipartUploadSurvivesFailedPrecondition(t *testing.T) {
	for isMultipart, expected := range map[bool]protocol.Verdict{false: verdictDead, true: verdictKeep} {
		r := newReplica(t)
		uploadID := r.createUpload("key", isMultipart)
		part, stripes := r.uploadPart(uploadID, 1, 2)
		completion := r.newCompletion("key", uploadID, part)
		completion.GetCommit().Condition = &protocol.Condition{IfExists: true}
		r.requireOutcome(kindFailed, completion)
		r.applyTick(0)
		r.requireVerdict(expected, stripes...)
		require.Equal(
			t, isMultipart, r.apply(r.newCompletion("key", uploadID, part)).Outcome.GetKind() == kindCommitted,
		)
	}
}

func TestListUploadsPagesInKeyOrder(t *testing.T) {
	r := newReplica(t)
	keys := []string{"a", "a", "a\x00", "a\x00b", "a\x01", "ab"}
	for _, key := range append([]string{"A", "b"}, keys...) {
		r.createUpload(key, true)
		r.createUpload(key, false)
	}
	request := &protocol.ListUploadsRequest{BucketId: testBucketID, Prefix: "a", Limit: 1}
	for index, key := range keys {
		response, err := r.shard.ListUploads(r.db, request, allKeys{})
		require.NoError(t, err)
		require.Equal(t, key, response.Uploads[0].Key)
		require.Equal(t, index < len(keys)-1, response.IsTruncated)
		request.AfterKey = key
		request.AfterUploadId = response.Uploads[0].UploadId
	}
	request = &protocol.ListUploadsRequest{BucketId: testBucketID, AfterKey: "a", Limit: 1}
	response, err := r.shard.ListUploads(r.db, request, allKeys{})
	require.NoError(t, err)
	require.Equal(t, "a\x00", response.Uploads[0].Key)
}

func TestListPartsPagesFinishedParts(t *testing.T) {
	r := newReplica(t)
	uploadID := r.createUpload("key", true)
	for _, number := range []uint32{300, 255, 256} {
		r.uploadPart(uploadID, number, 1)
	}
	r.attachPart(uploadID, 400, 1)
	for afterNumber, expected := range map[uint32]uint32{0: 255, 255: 256, 256: 300} {
		response, err := r.shard.ListParts(r.db, &protocol.ListPartsRequest{
			BucketId: testBucketID, Key: "key", UploadId: uploadID, AfterNumber: afterNumber, Limit: 1,
		})
		require.NoError(t, err)
		require.Equal(t, expected, response.Parts[0].Number)
		require.Equal(t, expected != 300, response.IsTruncated)
	}
}

func TestLookupIsConsistentUnderConcurrentReclamation(t *testing.T) {
	const stripeCount = 20
	r := newReplica(t)
	overwriteObject := func() {
		uploadID := r.createUpload("key", false)
		part, _ := r.uploadPart(uploadID, 1, stripeCount)
		// One batch supersedes the previous version and removes its rows.
		entries := [][]byte{r.encodeCommand(r.newCompletion("key", uploadID, part))}
		for tickIndex := range uint64(pastLeaseMs / MaxTickElapsedMs) {
			tick := r.newTick(MaxTickElapsedMs)
			if tickIndex > 0 {
				tick.GetTick().PreviousIndex = r.index + 1 + tickIndex
			}
			entries = append(entries, r.encodeCommand(tick))
		}
		r.applyEntries(entries...)
	}
	overwriteObject()
	var isStopped atomic.Bool
	var readers errgroup.Group
	readers.Go(func() error {
		for !isStopped.Load() {
			response, err := r.shard.Lookup(r.db, &protocol.LookupRequest{
				BucketId: testBucketID, Key: "key", Length: wholeObject,
			})
			if len(response.GetStripes()) != stripeCount {
				return fmt.Errorf("lookup returned %d stripes: %w", len(response.GetStripes()), err)
			}
		}
		return nil
	})
	const overwriteCount = 100
	for range overwriteCount {
		overwriteObject()
	}
	isStopped.Store(true)
	require.NoError(t, readers.Wait())
	require.EqualValues(t, overwriteCount*stripeCount, r.shard.GetStats().DeleteQueues[1].FragmentCount)
}

type allKeys struct{ KeyScope }

func (allKeys) ContainsKey(string) bool { return true }
