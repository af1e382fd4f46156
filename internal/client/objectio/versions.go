package objectio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// VersionID identifies one version or delete marker of a key. Unlike ObjectInfo.Version, it stays the same when
// DeleteVersion makes a retained version current again. In options, the zero value selects no version.
type VersionID uint64

// NullVersionID is the ID of whatever is written while the bucket's versioning is not enabled.
// A key has at most one such version or delete marker, which the next one replaces.
const NullVersionID = VersionID(protocol.NullVersionID)

// ErrDeleteMarker is the ErrNotFound for a VersionID that selects a delete marker.
var ErrDeleteMarker = fmt.Errorf("%w: the version is a delete marker", ErrNotFound)

// ParseVersionID reverses VersionID.String, or fails with ErrInvalidArgument.
func ParseVersionID(text string) (VersionID, error) {
	if text == NullVersionID.String() {
		return NullVersionID, nil
	}
	id, err := strconv.ParseUint(text, 10, 63)
	if (err != nil) || (id == 0) {
		return 0, fmt.Errorf("%w: the version ID is %.40q, expected a positive number or %q",
			ErrInvalidArgument, text, NullVersionID)
	}
	return VersionID(id), nil
}

// String returns a decimal number or "null".
func (id VersionID) String() string { return protocol.FormatVersionID(uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id VersionID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *VersionID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseVersionID(string(text))
	return err
}

// HaveSameOrigin reports whether two versions of a key are the same one, or stem from the same one by undeletes.
func HaveSameOrigin(a, b ObjectInfo) bool {
	// The null version gets another Version when it becomes current again, and its ID is reused.
	isSameEntry := (a.VersionID == b.VersionID) && (a.Checksum == b.Checksum)
	return isSameEntry || (a.resolveOriginVersion() == b.resolveOriginVersion())
}

// resolveOriginVersion is protocol.Object.ResolveOriginVersion.
func (i ObjectInfo) resolveOriginVersion() uint64 {
	if i.VersionID == NullVersionID {
		return i.Version
	}
	return cmp.Or(i.originVersion, uint64(i.VersionID))
}

// UndeleteOptions are the options of Undelete. Condition applies to the current version.
type UndeleteOptions struct {
	Identity
	Condition
	// VersionID selects a retained version. If it is unset, the key must be absent, and gets its newest one.
	VersionID VersionID
}

// Undelete adds a current version with the content and metadata of a retained one, and retains the version that it
// replaces. It is a write like Put: it commits at most once, assigns a new Version, VersionID and ModifiedAt, and wakes
// Wait and Watch. The retained version stays until it expires. The two share their fragments, so no data is copied.
//
// It fails with ErrNotFound if no such version is retained, and with ErrPreconditionFailed if there is nothing to
// undo or the key's content is immutable and differs. It first reads a version that predates a recovery of its shard,
// and fails with ErrUnreadable if the fragments have been reclaimed.
func (c *Client) Undelete(ctx context.Context, bucket, key string, options UndeleteOptions) (Outcome, error) {
	err := c.RunWithKey(ctx, "undelete", bucket, key, func(t Target) error {
		return c.checkRetainedVersion(ctx, t, options.VersionID)
	})
	if (err != nil) && !errors.Is(err, ErrNotFound) {
		return Outcome{}, err
	}
	return c.runWrite(ctx, "undelete", bucket, key, options.Identity, func(write *protocol.Write) *protocol.Command {
		request := &protocol.Undelete{Write: write, Condition: options.encode(), VersionId: uint64(options.VersionID)}
		if (options.VersionID == NullVersionID) && (options.selectedChecksum != Checksum{}) {
			request.Checksum = options.selectedChecksum[:]
		}
		return &protocol.Command{Operation: &protocol.Command_Undelete{Undelete: request}}
	})
}

// DeleteVersionOptions are the options of DeleteVersion. Condition applies to the selected version, and
// takes a delete marker for absent.
type DeleteVersionOptions struct {
	Identity
	Condition
	// BypassesRetention allows the deletion in a bucket with a Retention. It needs an administrator key.
	BypassesRetention bool
}

// DeleteVersion permanently removes one version or delete marker. If that was the key's latest entry and the next
// one is a version, that becomes current under the Version of the outcome. Deleting an absent version succeeds.
//
// In a bucket with a Retention, deleting anything but a marker fails with ErrPermissionDenied; see BypassesRetention.
func (c *Client) DeleteVersion(
	ctx context.Context, bucket, key string, versionID VersionID, options DeleteVersionOptions,
) (Outcome, error) {
	if versionID == 0 {
		return Outcome{}, WrapError("delete", bucket, key, fmt.Errorf("%w: versionID is 0", ErrInvalidArgument))
	}
	buildCommand := func(write *protocol.Write) *protocol.Command {
		request := &protocol.DeleteVersion{
			Write: write, Condition: options.encode(),
			VersionId: uint64(versionID), BypassesRetention: options.BypassesRetention,
		}
		return &protocol.Command{Operation: &protocol.Command_DeleteVersion{DeleteVersion: request}}
	}
	outcome, err := c.runWrite(ctx, "delete", bucket, key, options.Identity, buildCommand)
	if err == nil {
		outcome.VersionID = versionID
	}
	return outcome, err
}

func getOutcomeVersionID(outcome *protocol.Outcome) VersionID {
	if outcome.GetKind() != protocol.OutcomeKind_OUTCOME_KIND_COMMITTED {
		return 0
	}
	return cmp.Or(VersionID(outcome.VersionId), NullVersionID)
}
