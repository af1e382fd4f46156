package objectio

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// The public package aliases this package's types, and so exposes their exported fields and methods.
// The functions in this file give cpstore's other packages access to the rest.

// GetRouter returns the client's connections and cluster map.
func (c *Client) GetRouter() *routing.Router { return c.router }

// GetLogger returns the logger of WithLogger, or one that discards.
func (c *Client) GetLogger() *slog.Logger { return c.logger }

// GetTimeout returns the effective Config.Timeout.
func (c *Client) GetTimeout() time.Duration { return c.timeout }

// IsClosed reports whether Close has been called.
func (c *Client) IsClosed() bool { return c.isClosed.Load() }

// NewIntentCondition holds while the intent with that index is open; see package runfence.
func NewIntentCondition(intentIndex, mapEpoch uint64) Condition {
	return Condition{intentIndex: intentIndex, intentMapEpoch: mapEpoch}
}

// RequireIntent adds intent, a result of NewIntentCondition, to condition.
func RequireIntent(condition *Condition, intent Condition) {
	condition.intentIndex = intent.intentIndex
	condition.intentMapEpoch = intent.intentMapEpoch
}

// RequireChecksum fails an Undelete of NullVersionID with ErrNotFound if other content has reused that ID.
func RequireChecksum(condition *Condition, checksum Checksum) { condition.selectedChecksum = checksum }

// RequireHistoryKept fails a Delete or an Undelete that would destroy a version.
func RequireHistoryKept(condition *Condition) { condition.keepsHistory = true }

// NewUnchangedCondition is runfence.Object.NewCondition.
func NewUnchangedCondition(object runfence.Object) Condition {
	return Condition{
		IfVersion: object.Version, renewalIndex: object.RenewalIndex, fenceMapEpoch: object.FenceMapEpoch,
		checksRenewal: true,
	}
}

// ReplaceCondition changes the condition of a put, from its BeforeCommit.
func ReplaceCondition(staged *StagedObject, condition Condition) {
	staged.options.Condition = condition
}

// IsMetIfAbsent reports whether an absent key satisfies condition.
func IsMetIfAbsent(condition Condition) bool { return condition.encode().IsMet(nil) }

// NewCompleteListOptions lists prefix, and fails with ErrPermissionDenied unless the read grant covers all of it.
func NewCompleteListOptions(prefix string) ListOptions {
	return ListOptions{Prefix: prefix, requiresAllKeys: true}
}

// SetResumable selects a resumable upload for the first attempt. It requires Size and a source that can seek.
func SetResumable(options *PutOptions, isResumable bool) { options.isResumable = isResumable }

// SkipProbe omits the lookup that precedes the staging of a conditional put, for a caller that has made its own.
func SkipProbe(options *PutOptions) { options.skipsProbe = true }

// NewObservedObject converts the entry of a current version.
func NewObservedObject(entry ListEntry) runfence.Object {
	return runfence.Object{Key: entry.Key, Version: entry.Version, RenewalIndex: entry.renewalIndex, Size: entry.Size}
}

// GetCommitTime returns the ModifiedAt that a version had before any undelete.
func GetCommitTime(info ObjectInfo) time.Time { return cmp.Or(info.committedAt, info.ModifiedAt) }

// SetReaderID sets the equivalent of CommitRequest.ReaderID.
func SetReaderID(options *CompleteOptions, readerID uint64) { options.readerID = readerID }
