package objectio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/crc"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// committedLookupTimeout bounds the delay of a write that has already succeeded.
const committedLookupTimeout = 2 * time.Second

// PutOptions are the options of Put, PutFile, PutCommand and Stage.
type PutOptions struct {
	Identity
	Condition
	// Size, if positive, is the exact length of the source. Otherwise the length
	// is taken from the source's Len method, or is unknown.
	Size int64
	// HasSize makes a Size of 0 exact too, so that only an empty source is accepted.
	HasSize bool
	// SystemMetadata holds HTTP headers and S3 checksums.
	UserMetadata, SystemMetadata, Tags map[string]string
	// TagsSourceVersion, if it is the version that the put replaces, supplies its latest tags instead of Tags.
	// The returned ObjectInfo shows Tags.
	TagsSourceVersion uint64
	// ETag replaces the default, which is derived from the checksum.
	ETag string
	// IsImmutable makes every later put of other bytes fail with ErrPreconditionFailed, until the key is deleted.
	IsImmutable bool
	// Progress receives the size of each newly staged piece, possibly from several goroutines.
	Progress func(byteCount int64)
	// BeforeCommit is called once the whole source is staged. If it returns an error,
	// nothing is committed. Stage does not call it.
	BeforeCommit func(*StagedObject) error

	// isResumable selects a resumableUpload for the first attempt. It requires Size and a source that can seek.
	isResumable bool
	// skipsProbe is set by SkipProbe.
	skipsProbe bool
	// mirrorStamp replaces the entry MirrorStampName of SystemMetadata.
	mirrorStamp string
}

// CommitOptions hold what a caller knows only after it has read the source.
type CommitOptions struct {
	// ETag replaces PutOptions.ETag.
	ETag string
	// SystemMetadata is merged over PutOptions.SystemMetadata.
	SystemMetadata map[string]string
	// Receipt is up to 512 bytes that are kept with the write's outcome, as Outcome.Receipt. A part has none.
	Receipt string
}

// Put stores the source, up to its io.EOF, as a new version of the key. After an
// error nothing is visible, unless the error is ErrOutcomeUnknown or ErrWriteIDExpired.
//
// If source is an *os.File of a regular file that changes while it is read, Put fails with ErrFileChanged.
// If the staged data expires and source is an io.Seeker, Put stages it again.
func (c *Client) Put(
	ctx context.Context, bucket, key string, source io.Reader, options PutOptions,
) (ObjectInfo, error) {
	ctx, traced := c.startOperation(ctx, "put", bucket, key)
	info, err := c.stageAndCommit(ctx, bucket, key, source, options)
	c.endOperation(traced, err)
	return info, err
}

func (c *Client) stageAndCommit(
	ctx context.Context, bucket, key string, source io.Reader, options PutOptions,
) (ObjectInfo, error) {
	// Every attempt compares a file with its state before the first.
	file, err := newFileSource(source)
	if err != nil {
		return ObjectInfo{}, WrapError("put", bucket, key, err)
	}
	if file != nil {
		source = file
	}
	seeker, isSeekable := source.(io.Seeker)
	var startOffset int64
	if isSeekable {
		startOffset, err = seeker.Seek(0, io.SeekCurrent)
		isSeekable = err == nil
	}
	for stageCount := 1; ; stageCount++ {
		var result CommitResult
		staged, err := (&StagedObject{client: c, options: options, mayProbe: true}).stage(ctx, bucket, key, source)
		if err == nil && options.BeforeCommit != nil {
			err := options.BeforeCommit(staged)
			if err != nil {
				return ObjectInfo{}, WrapError("put", bucket, key, err)
			}
		}
		if err == nil {
			result, err = staged.commitContent(ctx, CommitRequest{})
		}
		// An expired attempt can never commit, so the next one starts with no unknown outcome.
		if !errors.Is(err, ErrAttemptExpired) || !isSeekable || stageCount == maxStageCount {
			return result.ObjectInfo, err
		}
		_, seekErr := seeker.Seek(startOffset, io.SeekStart)
		if seekErr != nil {
			return ObjectInfo{}, err
		}
		if staged != nil && options.isZero() {
			options.WriteID = staged.WriteID()
		}
		options.Progress = nil
		options.isResumable = false
		// This put has been admitted, and is too old for a prompt refusal.
		ctx = admission.WithoutQueueBound(ctx)
		c.logger.Info("staging again", "write_id", options.WriteID, "error", err)
		c.refreshAfterExpiry(ctx)
	}
}

// StagedObject is content that is durable but invisible. Unless it is committed
// within the cluster's stage_timeout, the cluster reclaims it. It holds no local resources.
type StagedObject struct {
	client   *Client
	target   Target
	options  PutOptions
	write    *protocol.Write
	size     int64
	checksum Checksum
	crc64    uint64
	// mayProbe is set if the commit follows at once, so that its condition may be evaluated early.
	mayProbe bool

	// The content is one of these three.
	inlineData []byte
	// stageDuration is the part of the reported latency that precedes the commit.
	stageDuration time.Duration
	stripe        *protocol.Stripe
	// span belongs to stripe, if that is encrypted.
	span     *protocol.Span
	uploadID []byte
	// parts belongs to uploadID.
	parts []*protocol.Part

	isAbandoned atomic.Bool
	// wasCommitSent is set by the first Commit.
	wasCommitSent atomic.Bool
	// isOutcomeUnknown is set once a Commit has ended with ErrOutcomeUnknown.
	isOutcomeUnknown atomic.Bool
}

// Stage is the first half of Put: it makes the source durable, but not visible.
func (c *Client) Stage(
	ctx context.Context, bucket, key string, source io.Reader, options PutOptions,
) (*StagedObject, error) {
	ctx, traced := c.startOperation(ctx, "stage", bucket, key)
	// The caller may change its maps before Commit encodes them.
	options.UserMetadata = maps.Clone(options.UserMetadata)
	options.SystemMetadata = maps.Clone(options.SystemMetadata)
	options.Tags = maps.Clone(options.Tags)
	staged, err := (&StagedObject{client: c, options: options}).stage(ctx, bucket, key, source)
	c.endOperation(traced, err)
	if err == nil {
		c.activity.stagedCount.Add(1)
	}
	return staged, err
}

func (s *StagedObject) stage(ctx context.Context, bucket, key string, source io.Reader) (*StagedObject, error) {
	startTime := time.Now()
	err := s.stageVerifiedSource(ctx, bucket, key, source)
	s.stageDuration = time.Since(startTime)
	if err != nil {
		return nil, WrapError("put", bucket, key, s.convertError(ctx, err))
	}
	// A generated write ID is issued only now, so that a long upload does not age it.
	if s.write == nil {
		s.write = s.client.newWrite(s.options.Identity)
	}
	return s, nil
}

// stageVerifiedSource is stageSource, and checks that a regular file did not change meanwhile.
func (s *StagedObject) stageVerifiedSource(ctx context.Context, bucket, key string, source io.Reader) error {
	file, err := newFileSource(source)
	if err != nil {
		return err
	}
	if file != nil {
		source = file
	}
	err = s.stageSource(ctx, bucket, key, source)
	switch {
	case file != nil && err == nil:
		AddDigestMetadata(&s.options, file.GetDigests())
		span := tracing.StartSpan(ctx, "verify_source")
		defer span.End()
		return file.VerifyUnchanged(ctx, s.checksum)
	case file != nil && errors.Is(err, ErrSourceSize):
		_, stateErr := file.checkState()
		return cmp.Or(stateErr, err)
	}
	return err
}

func (s *StagedObject) stageSource(ctx context.Context, bucket, key string, source io.Reader) (err error) {
	validateErr := s.options.validate()
	if validateErr != nil {
		return validateErr
	}
	_, buildErr := s.buildObject(CommitOptions{})
	if buildErr != nil {
		return buildErr
	}
	s.target, err = s.client.resolveTarget(ctx, bucket, key)
	if err != nil {
		return err
	}
	if s.options.isResumable {
		return s.stageResumable(ctx, source)
	}
	reader, err := s.client.newSourceReader(source, s.options.Size)
	if err != nil {
		return err
	}
	if s.options.HasSize {
		if s.options.Size < 0 {
			return fmt.Errorf("%w: size is %d bytes", ErrInvalidArgument, s.options.Size)
		}
		reader.expectedSize = s.options.Size
	}
	return s.stageReader(ctx, reader)
}

// stageReader stages the content of reader inline, as one stripe or as an upload.
func (s *StagedObject) stageReader(ctx context.Context, reader *sourceReader) error {
	data, err := reader.readFirstStripe(ctx)
	if err != nil {
		return err
	}
	if !reader.isAtEnd {
		return s.stageUpload(ctx, reader, data)
	}
	defer reader.releaseStripe(data)
	s.size = int64(len(data.Bytes))
	s.checksum = xxh3.Hash128(data.Bytes).Bytes()
	s.crc64 = crc.Compute64(data.Bytes)
	if len(data.Bytes) <= int(reader.settings.InlineLimitBytes) {
		s.inlineData = append(s.inlineData, data.Bytes...)
		reportProgress(s.options.Progress, len(data.Bytes))
		return nil
	}
	return s.stageOnlyStripe(ctx, data)
}

// stageOnlyStripe starts again with the content of data if the coding or the object layout has changed meanwhile.
func (s *StagedObject) stageOnlyStripe(ctx context.Context, data stripeData) error {
	pack, span := data.encodePack(ctx)
	err := s.probeAndStage(ctx, pack, countSpans(span))
	if err == nil {
		s.span = span
		reportProgress(s.options.Progress, len(data.Bytes))
	}
	if !errors.Is(err, ErrAttemptExpired) {
		return err
	}
	s.client.refreshAfterExpiry(ctx)
	if !s.client.isEncodingOutdated(data, pack) {
		return err
	}
	reader, err := s.client.rereadStripe(data, pack, span)
	if err != nil {
		return err
	}
	return s.stageReader(admission.WithoutQueueBound(ctx), reader)
}

// stageUpload stages an object of several stripes as an upload with one part.
func (s *StagedObject) stageUpload(ctx context.Context, reader *sourceReader, firstStripe stripeData) error {
	err := s.createUpload(ctx)
	if err != nil {
		reader.releaseStripe(firstStripe)
		return err
	}
	// The stripes hold no slot, but their caller counts in the queue bound.
	defer s.client.limiter.StartStep(ctx, noResource).ReleaseSlots()
	part, err := s.client.newPartPipeline(s.target, s.uploadID, reader, s.options.Progress).run(ctx, firstStripe)
	if err != nil {
		return err
	}
	part.Number = 1
	s.parts = []*protocol.Part{part}
	s.size = int64(part.Size)
	s.checksum = Checksum(part.Checksum)
	s.crc64 = part.Crc64
	return s.client.finishPart(ctx, s.target, s.uploadID, part, ErrUnavailable)
}

// createUpload sets uploadID.
func (s *StagedObject) createUpload(ctx context.Context) error {
	// The memory limit bounds the stripes in flight, so they hold no slot.
	step, err := s.client.admitOperation(ctx, fragmentWrites, s.client.getLeaderResource(s.target, admission.Commits))
	step.ReleaseSlots()
	if err != nil {
		return err
	}
	upload := &protocol.Upload{}
	err = s.client.createUpload(ctx, s.target, upload)
	s.uploadID = upload.UploadId
	return err
}

// ConvertError classifies the error of a staging or a commit by what is known about s.
func (s *StagedObject) convertError(ctx context.Context, err error) error {
	state := writeState{hasUnansweredTry: s.isOutcomeUnknown.Load(), ownsUpload: true, ownsPart: true}
	if (s.target.bucketID != 0) && errors.Is(err, ErrBucketNotFound) {
		current, resolveErr := s.client.ResolveBucket(ctx, s.target.bucket, s.target.Incarnation)
		state.isBucketRecreated = (resolveErr == nil) && (current != s.target.Incarnation)
	}
	return convertWriteError(err, state)
}

// Size returns the length of the content.
func (s *StagedObject) Size() int64 { return s.size }

// Checksum returns the checksum of the content.
func (s *StagedObject) Checksum() Checksum { return s.checksum }

// WriteID returns the ID under which Commit writes.
func (s *StagedObject) WriteID() WriteID { return WriteID(s.write.Id) }

// Abandon makes later calls of Commit fail. It sends nothing: the cluster
// reclaims the content as it would after a crash of this process.
func (s *StagedObject) Abandon() { s.isAbandoned.Store(true) }

// Commit makes the content the key's current version, if the condition holds.
// It may be repeated, and then returns the same outcome. It does not stage again after ErrAttemptExpired.
func (s *StagedObject) Commit(ctx context.Context, options CommitOptions) (ObjectInfo, error) {
	result, err := s.client.CommitStaged(ctx, s, CommitRequest{CommitOptions: options})
	return result.ObjectInfo, err
}

// CommitRequest is the argument of CommitStaged.
type CommitRequest struct {
	CommitOptions
	// ReaderID, if set, lets that reader continue in the new version; see package rangeguard.
	ReaderID uint64
	// IssuedAt, if set, replaces that of an Identity with an IdempotencyKey.
	IssuedAt time.Time
}

// CommitResult describes a committed version.
type CommitResult struct {
	ObjectInfo
	// Receipt is that of the try that committed.
	Receipt string
}

// CommitStaged is StagedObject.Commit with the arguments and results that only the gateway needs.
func (c *Client) CommitStaged(ctx context.Context, s *StagedObject, request CommitRequest) (CommitResult, error) {
	ctx, traced := c.startOperation(ctx, "commit", s.target.bucket, s.target.Key)
	result, err := s.commitContent(ctx, request)
	c.endOperation(traced, err)
	return result, err
}

func (s *StagedObject) commitContent(ctx context.Context, request CommitRequest) (CommitResult, error) {
	object, err := s.buildObject(request.CommitOptions)
	if s.isAbandoned.Load() {
		err = fmt.Errorf("%w: the staged object was abandoned", ErrInvalidArgument)
	}
	if err != nil {
		return CommitResult{}, s.target.wrapError("put", err)
	}
	commit := &protocol.Commit{
		Write: s.write, Condition: s.options.encode(), Object: object, InlineData: s.inlineData, Stripe: s.stripe,
		Span: s.span, UploadId: s.uploadID,
	}
	if !request.IssuedAt.IsZero() {
		commit.Write = &protocol.Write{Id: s.write.Id, IssuedUnixMs: request.IssuedAt.UnixMilli()}
	}
	commit.Receipt = []byte(request.Receipt)
	commit.Parts = s.parts
	commit.TagsSourceVersion = s.options.TagsSourceVersion
	t := s.target
	t.readerID = request.ReaderID
	startTime := time.Now()
	wasCommitSent := s.wasCommitSent.Swap(true)
	result, err := s.client.commitObject(ctx, "put", t, commit, wasCommitSent || !s.options.isZero())
	switch {
	case err == nil:
		s.recordCommit(time.Since(startTime))
		return result, nil
	case errors.Is(err, ErrOutcomeUnknown):
		s.isOutcomeUnknown.Store(true)
	}
	return CommitResult{}, s.convertError(ctx, err)
}

func (s *StagedObject) buildObject(options CommitOptions) (*protocol.Object, error) {
	systemMetadata := s.options.SystemMetadata
	if len(options.SystemMetadata) > 0 {
		systemMetadata = map[string]string{}
		maps.Copy(systemMetadata, s.options.SystemMetadata)
		maps.Copy(systemMetadata, options.SystemMetadata)
	}
	// A slice of s.checksum would move all of s to the heap, for each member of a pack.
	checksum := s.checksum
	object := &protocol.Object{
		Size: uint64(s.size), Checksum: checksum[:], Etag: cmp.Or(options.ETag, s.options.ETag),
	}
	object.Crc64 = s.crc64
	object.IsImmutable = s.options.IsImmutable
	var err error
	systemMetadata = replaceMirrorStamp(systemMetadata, s.options.mirrorStamp)
	object.Attributes, object.Tags, err = encodeMetadata(s.options.UserMetadata, systemMetadata, s.options.Tags)
	return object, err
}

// commitObject describes the committed version. mayBeRepeated means that an earlier call may have used the write ID.
func (c *Client) commitObject(
	ctx context.Context, operation string, t Target, commit *protocol.Commit, mayBeRepeated bool,
) (CommitResult, error) {
	outcome, err := c.proposeCommit(ctx, operation, t, commit)
	if err != nil {
		return CommitResult{}, err
	}
	object := commit.Object
	if outcome.isReplayed && mayBeRepeated {
		object = c.fetchCommittedObject(ctx, t, outcome, object)
	}
	info, err := NewObjectInfo(t.bucket, t.Key, object)
	info.Version = outcome.Version
	info.ModifiedAt = outcome.ModifiedAt
	info.WriteID = outcome.WriteID
	info.VersionID = outcome.VersionID
	info.IsImmutable = info.IsImmutable || outcome.isImmutable
	if runfence.IsManifestKey(t.Key) && (c.router.View().Settings().Revision >= protocol.Revision4) {
		// As the shard has set them, unless the version has inherited its mark.
		info.hasRunCommitMark = true
		info.isRunCommit = info.isRunCommit || (commit.Condition.GetIfIntentIndex() != 0)
	}
	return CommitResult{info, outcome.Receipt}, t.wrapError(operation, err)
}

// fetchCommittedObject returns the stored version of outcome or, if that is unreadable, requested without its
// metadata and tags. Those do not identify a write, so the call that committed may have had others.
func (c *Client) fetchCommittedObject(
	ctx context.Context, t Target, outcome Outcome, requested *protocol.Object,
) *protocol.Object {
	ctx, cancel := context.WithTimeout(ctx, committedLookupTimeout)
	defer cancel()
	response, err := c.LookUpKey(ctx, t, &protocol.LookupRequest{VersionId: uint64(outcome.VersionID)}, nil)
	if (err == nil) && (response.Object.GetVersion() == outcome.Version) {
		return response.Object
	}
	object := requested.CloneVT()
	object.Attributes = nil
	object.Tags = nil
	return object
}
