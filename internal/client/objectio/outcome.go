package objectio

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Condition is evaluated inside the commit. Every field that is set must hold. ETags are unquoted.
type Condition struct {
	IfAbsent  bool
	IfVersion uint64
	IfExists  bool
	IfETag    string
	IfNotETag string

	// These are the conditions of package runfence. renewalIndex applies only with checksRenewal.
	intentIndex, intentMapEpoch, renewalIndex, fenceMapEpoch uint64
	checksRenewal                                            bool
	// keepsHistory fails a Delete or an Undelete that would destroy a version.
	keepsHistory bool
	// removalMark, if set, fails a put if a version of its key has been removed since. It needs fenceMapEpoch.
	removalMark *protocol.RemovalMark
	// selectedChecksum fails an Undelete of NullVersionID with ErrNotFound if other content has reused that ID.
	selectedChecksum Checksum
}

func (c Condition) encode() *protocol.Condition {
	if c == (Condition{}) {
		return nil
	}
	condition := &protocol.Condition{
		IfAbsent: c.IfAbsent, IfVersion: c.IfVersion, IfExists: c.IfExists, IfEtag: c.IfETag, IfNotEtag: c.IfNotETag,
		IfIntentIndex: c.intentIndex, IntentMapEpoch: c.intentMapEpoch, IfHistoryKept: c.keepsHistory,
		IfNotRemovedSince: c.removalMark, FenceMapEpoch: c.fenceMapEpoch,
	}
	if c.checksRenewal {
		condition.IfRenewalIndex = new(c.renewalIndex)
	}
	return condition
}

// OutcomeKind says what became of a write ID.
type OutcomeKind int

// The outcomes. Each is permanent, except OutcomeUnrecorded.
const (
	OutcomeUnrecorded         = OutcomeKind(protocol.OutcomeKind_OUTCOME_KIND_UNRECORDED)
	OutcomeCommitted          = OutcomeKind(protocol.OutcomeKind_OUTCOME_KIND_COMMITTED)
	OutcomeAborted            = OutcomeKind(protocol.OutcomeKind_OUTCOME_KIND_ABORTED)
	OutcomePreconditionFailed = OutcomeKind(protocol.OutcomeKind_OUTCOME_KIND_PRECONDITION_FAILED)
)

// String returns "unrecorded", "committed", "aborted" or "precondition_failed".
func (k OutcomeKind) String() string {
	return strings.ToLower(strings.TrimPrefix(protocol.OutcomeKind(k).String(), "OUTCOME_KIND_"))
}

// Outcome is the recorded result of a write.
type Outcome struct {
	Kind    OutcomeKind
	WriteID WriteID
	// Version is that of the committed put or delete. For a change of tags, no version of the key has it.
	Version uint64
	// PreviousVersion is the key's version before the write, or 0 if the key was absent.
	PreviousVersion uint64
	ModifiedAt      time.Time
	// Receipt is CommitOptions.Receipt of the commit that decided the write.
	Receipt string
	// VersionID identifies the version or delete marker that a committed write added, tagged or removed.
	VersionID VersionID
	// SourceVersionID identifies the retained version that an undelete has restored. It is 0 for any other write,
	// and while a metadata server runs v0.4.0, whose undelete keeps the VersionID.
	SourceVersionID VersionID
	IsDeleteMarker  bool

	// These are the fields of the same names in CommandResult.
	isReplayed, isImmutable bool
}

func newOutcome(write *protocol.Write, outcome *protocol.Outcome) Outcome {
	return Outcome{
		Kind:            OutcomeKind(outcome.GetKind()),
		WriteID:         WriteID(write.Id),
		Version:         outcome.GetVersion(),
		PreviousVersion: outcome.GetPreviousVersion(),
		ModifiedAt:      convertTime(outcome.GetModifiedUnixMs()),
		Receipt:         string(outcome.GetReceipt()),
		VersionID:       getOutcomeVersionID(outcome),
		SourceVersionID: VersionID(outcome.GetSourceVersionId()),
		IsDeleteMarker:  outcome.GetIsDeleteMarker(),
	}
}

// errOverwriteDenied is a recorded outcome, unlike any other ErrPermissionDenied.
var errOverwriteDenied = fmt.Errorf("%w: %w: the key exists, and a create grant allows no overwrite",
	ErrPermissionDenied, ErrPreconditionFailed)

// errOutcomeUnrecorded is the shard's answer to a probe whose condition holds.
var errOutcomeUnrecorded = fmt.Errorf("%w: the shard reported the outcome unrecorded", ErrOutcomeUnknown)

// proposeWrite proposes a command with a write ID. Any outcome but a commit is an *Error with the write ID.
func (c *Client) proposeWrite(
	ctx context.Context, operation string, t Target, write *protocol.Write, command *protocol.Command,
) (Outcome, error) {
	var result *protocol.CommandResult
	step, err := c.admitWrite(ctx, t, command)
	if err == nil {
		result, err = c.ProposeCommand(ctx, t, command, ErrOutcomeUnknown)
	}
	outcome := newOutcome(write, result.GetOutcome())
	// A leader delays contended conditional writes on purpose.
	condition := command.GetCommit().GetCondition()
	switch {
	case (outcome.Kind == OutcomeCommitted) && ((condition == nil) || condition.IfAbsent):
		step.RecordAnswer(0)
	case err == nil:
		step.RecordAnswerIfFast()
	default:
		step.ReleaseSlots()
	}
	var failure *Error
	if err == nil {
		outcome, failure = c.convertWriteResult(operation, t, write, result, command.GetSetTags() != nil)
	} else {
		failure = &Error{Operation: operation, Bucket: t.bucket, Key: t.Key, WriteID: outcome.WriteID, Err: err}
	}
	if failure == nil {
		return outcome, nil
	}
	if errors.Is(failure, ErrOutcomeUnknown) {
		c.recordAbandonedWrite(ctx, t, command, failure)
	}
	return Outcome{}, failure
}

// convertWriteResult returns the outcome of a committed write, or else its failure.
func (c *Client) convertWriteResult(
	operation string, t Target, write *protocol.Write, result *protocol.CommandResult, isTagsWrite bool,
) (Outcome, *Error) {
	outcome := newOutcome(write, result.GetOutcome())
	var err error
	switch {
	case outcome.Kind == OutcomeCommitted:
		outcome.isReplayed = result.IsReplayed
		outcome.isImmutable = result.IsImmutable
		return outcome, nil
	case outcome.Kind == OutcomeAborted:
		err = ErrWriteAborted
	case result.GetOutcome().GetRequiredContent() != nil:
		err = comparisonError{required: result.Outcome.RequiredContent}
	case outcome.Kind == OutcomeUnrecorded:
		err = errOutcomeUnrecorded
	case outcome.Kind != OutcomePreconditionFailed:
		err = fmt.Errorf("%w: the shard reported the outcome %s", ErrOutcomeUnknown, outcome.Kind)
	default:
		err = c.ConvertFailedOutcome(t, result.Outcome, isTagsWrite)
	}
	return Outcome{}, &Error{
		Operation: operation, Bucket: t.bucket, Key: t.Key, WriteID: outcome.WriteID,
		CurrentVersion: outcome.PreviousVersion, Err: err,
	}
}

// ConvertFailedOutcome returns the error for an outcome of kind OutcomePreconditionFailed.
func (c *Client) ConvertFailedOutcome(t Target, outcome *protocol.Outcome, isTagsWrite bool) error {
	switch {
	case outcome.LacksWriteGrant:
		return errOverwriteDenied
	case outcome.ViolatesImmutability:
		return c.newImmutableError(t)
	case outcome.ViolatesRetention:
		return fmt.Errorf("%w: the bucket has a retention, so only an administrator may delete a version permanently",
			ErrPermissionDenied)
	case outcome.IsVersionMissing && outcome.IsDeleteMarker:
		return ErrDeleteMarker
	case outcome.IsVersionMissing && isTagsWrite:
		return fmt.Errorf("%w: the key is absent, or has no version with that ID", ErrNotFound)
	case outcome.IsVersionMissing:
		return fmt.Errorf("%w: the key has no such retained version", ErrNotFound)
	case outcome.PreviousVersion == 0:
		return fmt.Errorf("%w: the key is absent", ErrPreconditionFailed)
	default:
		return fmt.Errorf("%w: the key has version %d", ErrPreconditionFailed, outcome.PreviousVersion)
	}
}

// runWithWrite is RunWithKey for one write. It encodes identity once, after the map has supplied the cluster's time.
func (c *Client) runWithWrite(
	ctx context.Context, operation, bucket, key string, identity Identity, use func(Target, *protocol.Write) error,
) error {
	var write *protocol.Write
	return c.RunWithKey(ctx, operation, bucket, key, func(t Target) error {
		if write == nil {
			write = c.newWrite(identity)
		}
		return use(t, write)
	})
}

// DeleteOptions are the options of Delete.
type DeleteOptions struct {
	Identity
	Condition
}

// Delete removes a key's current version. Without a condition, deleting an
// absent key succeeds with PreviousVersion 0. Reads in progress are not affected.
// A bucket that retains versions keeps the deleted one, and adds a delete marker even for an absent key.
func (c *Client) Delete(ctx context.Context, bucket, key string, options DeleteOptions) (Outcome, error) {
	return c.runWrite(ctx, "delete", bucket, key, options.Identity, func(write *protocol.Write) *protocol.Command {
		request := &protocol.Delete{Write: write, Condition: options.encode()}
		return &protocol.Command{Operation: &protocol.Command_Delete{Delete: request}}
	})
}

// runWrite performs a write that stages no data.
func (c *Client) runWrite(ctx context.Context, operation, bucket, key string, identity Identity,
	buildCommand func(*protocol.Write) *protocol.Command,
) (outcome Outcome, err error) {
	validateErr := identity.validate()
	if validateErr != nil {
		return Outcome{}, WrapError(operation, bucket, key, validateErr)
	}
	ctx, traced := c.startOperation(ctx, operation, bucket, key)
	defer func() { c.endOperation(traced, err) }()
	err = c.runWithWrite(ctx, operation, bucket, key, identity, func(t Target, write *protocol.Write) error {
		outcome, err = c.proposeWrite(ctx, operation, t, write, buildCommand(write))
		return err
	})
	return outcome, err
}

// Resolve returns the outcome of a write ID. If there is none, it records
// OutcomeAborted, so that a commit still in transit cannot take effect.
// If the shard is unreachable, the error is ErrOutcomeUnknown.
func (c *Client) Resolve(ctx context.Context, bucket, key string, writeID WriteID) (Outcome, error) {
	return c.ResolveIdentity(ctx, bucket, key, Identity{WriteID: writeID})
}

// ResolveIdentity is Resolve for a write ID or an idempotency key.
func (c *Client) ResolveIdentity(ctx context.Context, bucket, key string, identity Identity) (Outcome, error) {
	return c.ResolveWithReceipt(ctx, bucket, key, identity, "")
}

// ResolveWithReceipt is ResolveIdentity. If it aborts the write, it records receipt as in CommitOptions.
// With a receipt, it also aborts a write whose commit a recovery may have lost.
// Resolve still reports that write's outcome as unknown.
func (c *Client) ResolveWithReceipt(
	ctx context.Context, bucket, key string, identity Identity, receipt string,
) (Outcome, error) {
	outcome, err := c.FetchOutcome(ctx, "resolve", bucket, key, identity,
		func(t Target, write *protocol.Write) (*protocol.Outcome, error) {
			return c.resolveWrite(ctx, t, &protocol.ResolveWrite{Write: write, Receipt: []byte(receipt)})
		})
	err = convertWriteError(err, writeState{isResolving: true})
	failure, isWrapped := errors.AsType[*Error](err)
	if isWrapped {
		failure.WriteID = identity.WriteID
	}
	return outcome, err
}

func (c *Client) resolveWrite(
	ctx context.Context, t Target, request *protocol.ResolveWrite,
) (*protocol.Outcome, error) {
	operation := &protocol.Command_ResolveWrite{ResolveWrite: request}
	result, err := c.ProposeCommand(ctx, t, &protocol.Command{Operation: operation}, ErrOutcomeUnknown)
	return result.Outcome, err
}

// GetOutcome reads the outcome of a write without settling it, so OutcomeUnrecorded proves nothing.
func (c *Client) GetOutcome(ctx context.Context, bucket, key string, identity Identity) (Outcome, error) {
	return c.FetchOutcome(ctx, "get outcome", bucket, key, identity,
		func(t Target, write *protocol.Write) (*protocol.Outcome, error) {
			return c.QueryOutcome(ctx, t, write)
		})
}

// QueryOutcome returns the recorded outcome of write, and decides nothing.
func (c *Client) QueryOutcome(ctx context.Context, t Target, write *protocol.Write) (*protocol.Outcome, error) {
	outcome := &protocol.Outcome{}
	request := &protocol.GetOutcomeRequest{BucketId: t.bucketID, Key: t.Key, Write: write}
	return outcome, c.queryShard(ctx, t, protocol.Method_GET_OUTCOME, request, outcome)
}

// FetchOutcome resolves the key and the identity, and converts the result of fetch.
func (c *Client) FetchOutcome(ctx context.Context, operation, bucket, key string, identity Identity,
	fetch func(Target, *protocol.Write) (*protocol.Outcome, error),
) (outcome Outcome, err error) {
	err = identity.validate()
	if identity.isZero() {
		err = fmt.Errorf("%w: the write ID is unset", ErrInvalidArgument)
	}
	if err != nil {
		return Outcome{}, WrapError(operation, bucket, key, err)
	}
	err = c.runWithWrite(ctx, operation, bucket, key, identity, func(t Target, write *protocol.Write) error {
		recorded, err := fetch(t, write)
		if err == nil {
			outcome = newOutcome(write, recorded)
		}
		return err
	})
	return outcome, err
}
