package protocol

import (
	"fmt"

	"github.com/dustin/go-humanize"
)

// SumBytes returns what a quota counts.
func (u *BucketUsage) SumBytes() uint64 {
	return u.GetObjectBytes() + u.GetRetainedBytes() + u.GetStagedBytes()
}

// CountAddedBytes returns the room in its bucket's quota that a valid command needs. Content is counted by the command
// that first names its bytes, so the commit of an upload or of members needs none.
func (c *Command) CountAddedBytes() (addedBytes uint64) {
	switch operation := c.Operation.(type) {
	case *Command_Commit:
		if (operation.Commit.Stripe != nil) || (len(operation.Commit.InlineData) > 0) {
			return operation.Commit.Object.Size
		}
	case *Command_AttachAttempt:
		return uint64(ResolveStagedSpan(operation.AttachAttempt.Stripe, operation.AttachAttempt.Span).Size)
	case *Command_CreateUpload:
		return operation.CreateUpload.ExpectedBytes
	case *Command_CommitPack, *Command_StagePack:
		for _, member := range c.GetPack().Members {
			addedBytes += member.Object.Size
		}
	}
	return addedBytes
}

// Describe returns the reason of a refusal.
func (e *QuotaExcess) Describe() string {
	return fmt.Sprintf("the bucket uses %s of its quota of %s, and the write needs %s; "+
		"delete objects or have the quota raised",
		humanize.IBytes(e.UsedBytes), humanize.IBytes(e.QuotaBytes), humanize.IBytes(e.AddedBytes))
}
