package protocol

import (
	"cmp"
	"iter"
)

// The limits of a batch. batch.proto defines the term.
const (
	MaxBatchMembers = 1024
	MaxBatchBytes   = 1 << 20
)

// Member holds the fields of a Command in which the members of a batch differ.
type Member struct {
	Key          string
	IsCreateOnly bool
	Operation    isCommand_Operation
}

// SelectMember makes c the command of member, and returns what it has replaced.
func (c *Command) SelectMember(member Member) (previous Member) {
	previous = Member{Key: c.Key, IsCreateOnly: c.IsCreateOnly, Operation: c.Operation}
	c.Key = member.Key
	c.IsCreateOnly = member.IsCreateOnly
	c.Operation = member.Operation
	return previous
}

// IsBatch reports whether c has members.
func (c *Command) IsBatch() bool {
	switch c.GetOperation().(type) {
	case *Command_CommitPack, *Command_StagePack, *Command_CommitMembers,
		*Command_DeleteBatch, *Command_RenewBatch, *Command_FenceBatch, *Command_ResolveBatch:
		return true
	}
	return false
}

// GetPack returns the members of a CommitPack, a StagePack or a CommitMembers, or nil.
func (c *Command) GetPack() *CommitPack {
	return cmp.Or(c.GetCommitPack(), c.GetStagePack().GetPack(), c.GetCommitMembers().GetPack())
}

// CountMembers returns 0 unless c is a batch.
func (c *Command) CountMembers() int {
	return len(c.GetPack().GetMembers()) + len(c.GetDeleteBatch().GetMembers()) +
		len(c.GetRenewBatch().GetMembers()) + len(c.GetFenceBatch().GetMembers()) + len(c.GetResolveBatch().GetKeys())
}

// GetMemberKey returns GetMember(index).Key.
func (c *Command) GetMemberKey(index int) string {
	switch operation := c.Operation.(type) {
	case *Command_DeleteBatch:
		return operation.DeleteBatch.Members[index].Key
	case *Command_FenceBatch:
		return operation.FenceBatch.Members[index].Key
	case *Command_ResolveBatch:
		return operation.ResolveBatch.Keys[index]
	case *Command_RenewBatch:
		return operation.RenewBatch.Members[index].Key
	}
	return c.GetPack().Members[index].Key
}

// MemberBuffer holds the operation of one member at a time, so that the members of a large batch need no allocation.
type MemberBuffer struct {
	commitOperation Command_Commit
	commit          Commit
	comparison      Comparison
	deleteOperation Command_Delete
	deletion        Delete
}

// GetMember returns a member of a batch. Its operation shares the batch's messages, and lacks the span of a pack.
func (c *Command) GetMember(index int) Member { return c.LoadMember(index, &MemberBuffer{}) }

// LoadMember is GetMember for an operation that is valid only until the next use of buffer.
func (c *Command) LoadMember(index int, buffer *MemberBuffer) Member {
	switch operation := c.Operation.(type) {
	case *Command_CommitPack, *Command_StagePack, *Command_CommitMembers:
		member := c.GetPack().Members[index]
		// The empty comparison keeps a CRC from proving equal content.
		buffer.comparison = Comparison{}
		buffer.commit = Commit{
			Write: c.GetPack().Write, Condition: member.Condition, Object: member.Object,
			InlineData: member.InlineData, Comparison: &buffer.comparison,
		}
		buffer.commitOperation.Commit = &buffer.commit
		return Member{Key: member.Key, IsCreateOnly: member.IsCreateOnly, Operation: &buffer.commitOperation}
	case *Command_DeleteBatch:
		member := operation.DeleteBatch.Members[index]
		buffer.deletion = Delete{Write: operation.DeleteBatch.Write, Condition: member.Condition}
		buffer.deleteOperation.Delete = &buffer.deletion
		return Member{Key: member.Key, Operation: &buffer.deleteOperation}
	case *Command_FenceBatch:
		member := operation.FenceBatch.Members[index]
		if member.Fence == nil {
			member.Fence = &FenceManifest{}
		}
		return Member{Key: member.Key, Operation: &Command_FenceManifest{FenceManifest: member.Fence}}
	case *Command_ResolveBatch:
		resolve := &ResolveWrite{Write: operation.ResolveBatch.Write}
		return Member{Key: operation.ResolveBatch.Keys[index], Operation: &Command_ResolveWrite{ResolveWrite: resolve}}
	}
	batch := c.GetRenewBatch()
	member := batch.Members[index]
	renewal := &RenewVersion{
		Version: member.Version, MakesImmutable: batch.MakesImmutable, ContentChecksum: member.ContentChecksum,
		ManifestWait: member.ManifestWait,
	}
	return Member{Key: member.Key, Operation: &Command_RenewVersion{RenewVersion: renewal}}
}

// NewMemberResult converts the result of a member's command.
func NewMemberResult(result *CommandResult) *MemberResult {
	return &MemberResult{
		Error: result.Error, Outcome: result.Outcome, IsReplayed: result.IsReplayed, IsImmutable: result.IsImmutable,
		Fence: result.Fence,
	}
}

// SelectMembers makes c the command of each of its members in turn, and yields the member's index.
// A member's operation is valid during its iteration only. c is the batch again when the loop ends.
func (c *Command) SelectMembers() iter.Seq[int] {
	return func(yield func(int) bool) {
		memberCount := c.CountMembers()
		if memberCount == 0 {
			return
		}
		buffer := &MemberBuffer{}
		for index := range memberCount {
			batch := c.SelectMember(c.LoadMember(index, buffer))
			continues := yield(index)
			c.SelectMember(batch)
			if !continues {
				return
			}
		}
	}
}
