package shard

import (
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	maxChecksumBytes = 16
	// maxPartAttributesBytes keeps a lookup that returns all MaxPartCount parts within one RPC message.
	maxPartAttributesBytes = 160
	// maxUnixMs bounds every time and duration, so that their sums fit the 48 bits of an ID.
	maxUnixMs = 1 << 46
)

func newInvalidError(format string, arguments ...any) *protocol.Error {
	return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, format, arguments...)
}

// ValidateCommand checks everything that does not depend on the shard's state.
// The leader calls it before proposing; Apply calls it again.
func ValidateCommand(command *protocol.Command) error {
	err := checkRevision(command)
	if err != nil {
		return err
	}
	switch operation := command.GetOperation().(type) {
	case *protocol.Command_AbortAttempts:
		return validateAttemptIDs(operation.AbortAttempts.GetAttemptIds())
	case *protocol.Command_ReplaceFragments:
		return validateReplacement(operation.ReplaceFragments)
	case *protocol.Command_ReplaceStripe:
		return validateReplaceStripe(command, operation.ReplaceStripe)
	case *protocol.Command_AdoptStripe:
		return validateAdoptStripe(command, operation.AdoptStripe)
	case *protocol.Command_SealBucket, *protocol.Command_UnsealBucket, *protocol.Command_SyncBucket,
		*protocol.Command_FenceDisks:
		return nil
	case *protocol.Command_IndexAttempts, *protocol.Command_CompactIndex, *protocol.Command_RecordAudits:
		return validateIndexCommand(command)
	case *protocol.Command_MarkStripes:
		return validateMarkStripes(command)
	case *protocol.Command_Tick:
		return validateTick(operation.Tick)
	case *protocol.Command_RecordBackup:
		return validateRecordBackup(command)
	case *protocol.Command_AcknowledgeDeletes:
		diskCount, sequenceCount := len(operation.AcknowledgeDeletes.GetDiskIds()), len(
			operation.AcknowledgeDeletes.GetSequences(),
		)
		if diskCount != sequenceCount {
			return newInvalidError("acknowledgement has %d disks and %d sequences", diskCount, sequenceCount)
		}
		return nil
	}
	return cmp.Or(validateKeyOperation(command), protocol.ValidateKey(command.GetKey()), validateRunUpload(command))
}

func validateIndexCommand(command *protocol.Command) error {
	if command.Revision < protocol.Revision1 {
		return newInvalidError("command has revision %d, expected at least %d", command.Revision, protocol.Revision1)
	}
	return cmp.Or(
		protocol.ValidateIssueTime("end_unix_ms", command.GetIndexAttempts().GetEndUnixMs()),
		protocol.ValidateIssueTime("first_unix_ms", command.GetCompactIndex().GetFirstUnixMs()),
	)
}

func validateKeyOperation(command *protocol.Command) error {
	if command.IsBatch() {
		return validateBatch(command)
	}
	switch operation := command.GetOperation().(type) {
	case *protocol.Command_Commit:
		return validateCommit(command, operation.Commit)
	case *protocol.Command_Delete:
		return cmp.Or(validateWrite(operation.Delete.GetWrite()), validateCondition(operation.Delete.GetCondition()))
	case *protocol.Command_Undelete:
		return validateVersionCommand(command, operation.Undelete.GetCondition())
	case *protocol.Command_DeleteVersion:
		return validateVersionCommand(command, operation.DeleteVersion.GetCondition())
	case *protocol.Command_ResolveWrite:
		return validateResolveWrite(command, operation.ResolveWrite)
	case *protocol.Command_CreateUpload:
		upload := operation.CreateUpload.GetUpload()
		return cmp.Or(
			validateUploadID(upload.GetUploadId()), validateMetadata(upload.GetAttributes(), upload.GetTags()),
		)
	case *protocol.Command_AttachAttempt:
		attach := operation.AttachAttempt
		return cmp.Or(
			validateUploadID(attach.GetUploadId()), validatePartID(attach.GetPartId()),
			validateStagedStripe(command, attach.GetStripe(), attach.GetSpan()),
		)
	case *protocol.Command_FinishPart:
		return cmp.Or(
			validateUploadID(operation.FinishPart.GetUploadId()), validatePart(operation.FinishPart.GetPart()),
		)
	case *protocol.Command_RenewUpload:
		return cmp.Or(
			validateUploadID(operation.RenewUpload.GetUploadId()),
			validateLength("part ID", len(operation.RenewUpload.GetPartId()), protocol.UUIDSize),
		)
	case *protocol.Command_AbortUpload:
		return validateUploadID(operation.AbortUpload.GetUploadId())
	case *protocol.Command_SetTags:
		return cmp.Or(validateTagsWrite(command), validateMetadata(nil, operation.SetTags.GetTags()))
	case *protocol.Command_OpenIntent, *protocol.Command_RenewVersion, *protocol.Command_FenceManifest:
		return validateRunCommand(command)
	case *protocol.Command_ExtendRead, *protocol.Command_RenewRunUpload, *protocol.Command_AbortRunUpload:
		return nil
	}
	return newInvalidError("command has no known operation")
}

func validateResolveWrite(command *protocol.Command, resolve *protocol.ResolveWrite) error {
	err := validateWrite(resolve.GetWrite())
	// Earlier replicas ignore the receipt.
	if (err != nil) || (command.Revision < protocol.Revision3) {
		return err
	}
	return validateLength("receipt", len(resolve.Receipt), protocol.MaxReceiptBytes)
}

func validateVersionCommand(command *protocol.Command, condition *protocol.Condition) error {
	if command.Revision < protocol.Revision2 {
		return newInvalidError("operations on retained versions need v0.3.0 on every metadata server")
	}
	return cmp.Or(validateWrite(command.GetWrite()), validateCondition(condition))
}

func validateTagsWrite(command *protocol.Command) error {
	if !isTagsWrite(command) {
		return nil
	}
	// makes_immutable needs only a create grant, which must not change tags.
	if command.GetSetTags().MakesImmutable {
		return newInvalidError("set_tags has both write and makes_immutable")
	}
	return validateWrite(command.GetWrite())
}

func validateLength(name string, length, limit int) error {
	if length > limit {
		return newInvalidError("%s has length %d, the limit is %d", name, length, limit)
	}
	return nil
}

func validateMetadata(attributes, tags []byte) error {
	return cmp.Or(
		validateLength("attributes field", len(attributes), protocol.MaxAttributesBytes),
		validateLength("tags field", len(tags), protocol.MaxAttributesBytes),
	)
}

func validateDigests(checksum []byte, etag string) error {
	return cmp.Or(
		validateLength("checksum", len(checksum), maxChecksumBytes),
		validateLength("ETag", len(etag), protocol.MaxETagBytes),
	)
}

func validateCondition(condition *protocol.Condition) error {
	return validateLength(
		"ETag condition", max(len(condition.GetIfEtag()), len(condition.GetIfNotEtag())), protocol.MaxETagBytes,
	)
}

func validateWrite(write *protocol.Write) error {
	id := write.GetId()
	_, isV7 := protocol.ParseUUIDv7Time(id)
	if isV7 {
		return nil
	}
	if len(id) != protocol.UUIDSize || id[6]>>4 != 8 {
		return newInvalidError("write ID %.32x is neither a UUIDv7 nor a UUIDv8", id)
	}
	if write.IssuedUnixMs <= 0 || write.IssuedUnixMs > maxUnixMs {
		return newInvalidError(
			"write ID %x is a UUIDv8 with issued_unix_ms %d, expected its issue time", id, write.IssuedUnixMs,
		)
	}
	return nil
}

func validateUploadID(id []byte) error {
	_, isV7 := protocol.ParseUUIDv7Time(id)
	if !isV7 {
		return newInvalidError("upload ID %.32x is not a UUIDv7", id)
	}
	return nil
}

func validatePartID(id []byte) error {
	if len(id) != protocol.UUIDSize {
		return newInvalidError("part ID has %d bytes, expected %d", len(id), protocol.UUIDSize)
	}
	return nil
}

func validatePart(part *protocol.Part) error {
	if part.GetNumber() < 1 || part.Number > protocol.MaxPartCount || part.Size > protocol.MaxObjectBytes {
		return newInvalidError("part has number %d and size %d, expected a number from 1 to %d and at most %d bytes",
			part.GetNumber(), part.GetSize(), protocol.MaxPartCount, protocol.MaxObjectBytes)
	}
	return cmp.Or(validatePartID(part.PartId), validateDigests(part.Checksum, part.Etag),
		validateLength("part attributes field", len(part.Attributes), maxPartAttributesBytes))
}

// validateNewStripe also binds the attempt to the command's key, so that a
// client can neither accept nor abort an attempt of another key.
func validateNewStripe(command *protocol.Command, stripe *protocol.Stripe) error {
	err := stripe.Validate()
	if err != nil {
		return err
	}
	if len(stripe.Replacements) > 0 {
		return newInvalidError("a new stripe has %d replacements, expected none", len(stripe.Replacements))
	}
	if (stripe.HeaderSize > 0) || (stripe.SpanCount > 0) {
		return newInvalidError(
			"a new stripe has header_size %d and span_count %d, expected 0", stripe.HeaderSize, stripe.SpanCount,
		)
	}
	id := protocol.AttemptID(stripe.AttemptId)
	if id.BucketID() != command.BucketId || id.KeyHash() != protocol.HashKey(command.BucketId, command.Key) {
		return newInvalidError(
			"attempt %s was not created for key %.100q of bucket %d", id, command.Key, command.BucketId,
		)
	}
	return nil
}

func validateCommit(command *protocol.Command, commit *protocol.Commit) error {
	object := commit.GetObject()
	if object == nil || object.Size > protocol.MaxObjectBytes {
		return newInvalidError(
			"commit has no object, or its size %d exceeds %d", object.GetSize(), protocol.MaxObjectBytes,
		)
	}
	// Replicas of revision 0 ignore the receipt.
	if command.Revision >= protocol.Revision1 && len(commit.Receipt) > protocol.MaxReceiptBytes {
		return validateLength("receipt", len(commit.Receipt), protocol.MaxReceiptBytes)
	}
	return cmp.Or(validateWrite(commit.Write), validateCondition(commit.Condition),
		validateDigests(object.Checksum, object.Etag),
		validateMetadata(object.Attributes, object.Tags), validateContent(command, commit))
}

func validateContent(command *protocol.Command, commit *protocol.Commit) error {
	object := commit.Object
	hasUpload := len(commit.UploadId) > 0
	hasInlineData := len(commit.InlineData) > 0
	switch {
	case hasUpload && (commit.Stripe != nil || hasInlineData), commit.Stripe != nil && hasInlineData:
		return newInvalidError("commit has more than one of inline_data, stripe and upload_id")
	case (commit.Span != nil) && (commit.Stripe == nil):
		return newInvalidError("commit has a span and no stripe")
	case hasUpload:
		return cmp.Or(validateUploadID(commit.UploadId), validateCommitParts(commit))
	case len(commit.Parts) > 0 || (object.PartCount > 0 && !isProbe(commit)):
		return newInvalidError("commit has parts and no upload_id")
	case commit.Stripe != nil:
		size := protocol.ResolveStagedSpan(commit.Stripe, commit.Span).Size
		if uint64(size) != object.Size || commit.Stripe.Offset != 0 {
			return newInvalidError(
				"stripe holds %d bytes at offset %d in an object of size %d", size, commit.Stripe.Offset, object.Size,
			)
		}
		return validateStagedStripe(command, commit.Stripe, commit.Span)
	case hasInlineData && uint64(len(commit.InlineData)) != object.Size:
		return newInvalidError("inline_data has %d bytes in an object of size %d", len(commit.InlineData), object.Size)
	}
	return validateLength("inline_data", len(commit.InlineData), protocol.MaxInlineBytes)
}

func validateCommitParts(commit *protocol.Commit) error {
	partCount := int(commit.Object.PartCount)
	if len(commit.Parts) == 0 || (partCount != 0 && partCount != len(commit.Parts)) {
		return newInvalidError("commit names %d parts and has part_count %d", len(commit.Parts), partCount)
	}
	for index, part := range commit.Parts {
		err := validatePart(part)
		if err != nil {
			return err
		}
		if index > 0 && part.Number <= commit.Parts[index-1].Number {
			return newInvalidError(
				"part %d follows part %d, expected ascending numbers", part.Number, commit.Parts[index-1].Number,
			)
		}
	}
	return nil
}

func validateAttemptIDs(ids [][]byte) error {
	for _, id := range ids {
		_, err := protocol.ParseAttemptID(id)
		if err != nil {
			return err
		}
	}
	return validateLength("attempt ID list", len(ids), protocol.MaxBatchFragments)
}

func validateReplacement(replace *protocol.ReplaceFragments) error {
	expected := replace.GetExpected()
	err := cmp.Or(expected.Validate(), protocol.ValidateSuccessor(expected.GetAttemptId(), replace.GetAttemptId()))
	if err != nil {
		return err
	}
	if len(replace.FragmentIndexes) == 0 || len(replace.FragmentIndexes) != len(replace.DiskIds) {
		return newInvalidError(
			"replacement has %d fragment indexes and %d disks", len(replace.FragmentIndexes), len(replace.DiskIds),
		)
	}
	var isReplaced [protocol.MaxStripeFragments]bool
	for _, fragmentIndex := range replace.FragmentIndexes {
		if int(fragmentIndex) >= len(replace.Expected.DiskIds) || isReplaced[fragmentIndex] {
			return newInvalidError(
				"fragment index %d is repeated or not below %d", fragmentIndex, len(replace.Expected.DiskIds),
			)
		}
		isReplaced[fragmentIndex] = true
	}
	return RelocateFragments(replace.Expected, replace).Validate()
}

func validateTick(tick *protocol.Tick) error {
	for _, durationMs := range []uint64{
		tick.GetReadLeaseMs(), tick.GetStageTimeoutMs(), tick.GetMultipartTimeoutMs(), tick.GetWriteIdRetentionMs(),
	} {
		if durationMs == 0 || durationMs > maxUnixMs {
			return newInvalidError("tick has a timer of %d ms, expected 1 to %d", durationMs, maxUnixMs)
		}
	}
	return nil
}

func checkRevision(command *protocol.Command) error {
	if command.GetRevision() > protocol.LatestRevision {
		return newInvalidError("command has revision %d, expected at most %d; it needs a newer release",
			command.Revision, protocol.LatestRevision)
	}
	return nil
}
