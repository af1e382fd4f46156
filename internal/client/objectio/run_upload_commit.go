package objectio

import (
	"context"
	"errors"

	"github.com/curlew-genomics/cpstore/internal/base/crc"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// These count the elements of an encoded part, and of an object with only a checksum; see rpc.ComputeElementLimit.
const partElementCount, minObjectElementCount = 3, 2

// countContentElements counts the elements that a member of a batch has besides its key and its condition.
func countContentElements(member keyMember) int {
	packMember, isPackMember := member.(*protocol.PackMember)
	if !isPackMember {
		return 0
	}
	elementCount := minObjectElementCount + partElementCount*len(packMember.Parts)
	object := packMember.Object
	for _, length := range []int{len(object.Attributes), len(object.Tags), len(object.Etag)} {
		elementCount += min(length, 1)
	}
	return elementCount
}

// FitsPack reports whether StagePlan accepts an object. In object layout 1, it accepts only inline ones.
func (c *Client) FitsPack(size int64) bool {
	if c.SupportsPacks() {
		return size < MaxMemberBytes
	}
	return size <= int64(min(c.GetSettings().InlineLimitBytes, maxInlineMemberBytes))
}

// GetPackWindow returns the window of StagePlan.
func (u *RunUpload) GetPackWindow() *PackWindow { return &u.window }

// StagePlan is PutPlan, but makes the objects members, in place of the earlier ones of their keys.
func (u *RunUpload) StagePlan(
	ctx context.Context, plan PackPlan, maxMemberCount int, read MemberReader, onStaged func([]PackEntry),
) error {
	send := func(ctx context.Context, pack *Pack) ([]MemberResult, error) { return nil, u.stagePack(ctx, pack) }
	consume := func(entries []PackEntry, _ []MemberResult) error {
		onStaged(entries)
		return nil
	}
	return u.window.sendPlan(ctx, u.client, plan, maxMemberCount, read, send, consume)
}

func (u *RunUpload) stagePack(ctx context.Context, pack *Pack) error {
	t := pack.Target
	for _, member := range pack.Members {
		// After an error, the shard may hold either content.
		u.forgetMember(member.Key)
	}
	request := &protocol.CommitPack{Write: u.client.newWrite(Identity{}), Members: pack.Members}
	command := &protocol.Command{Operation: &protocol.Command_StagePack{StagePack: &protocol.StagePack{Pack: request}}}
	var runUploadID uint64
	for stageCount := 1; runUploadID == 0; stageCount++ {
		var err error
		request.Stripe, err = u.client.StagePackContent(ctx, pack)
		if err == nil {
			runUploadID, err = u.proposeCommand(ctx, u.getShardID(t.Key), t.Key, command)
		}
		if errors.Is(err, ErrAttemptExpired) && (stageCount < maxStageCount) {
			u.client.refreshAfterExpiry(ctx)
		} else if err != nil {
			return t.wrapError("stage", err)
		}
	}
	for _, member := range pack.Members {
		content := Content{Size: int64(member.Object.Size), Checksum: Checksum(member.Object.Checksum)}
		u.setMember(member.Key, stagedMember{memberContent: memberContent{runUploadID, content}})
	}
	return nil
}

// MemberCommit is one key of CommitMembers.
type MemberCommit struct {
	Key string
	// Content must be the result of GetContent.
	Content
	// Options supplies the condition, the immutability and the metadata.
	Options PutOptions
}

// CommitMembers is a Put for each of some members, with one log entry for up to 1,024 of a shard. The results are as
// those of DeleteBatch. That of a member that the shard has lost or replaced is ErrNotFound.
func (u *RunUpload) CommitMembers(ctx context.Context, commits []MemberCommit) ([]MemberResult, error) {
	members := make([]*protocol.PackMember, len(commits))
	for index, commit := range commits {
		var err error
		members[index], err = u.encodeCommit(commit)
		if err != nil {
			return nil, u.makeTarget(commit.Key).wrapError("put", err)
		}
	}
	buildCommand := func(batch []*protocol.PackMember, write *protocol.Write) *protocol.Command {
		request := &protocol.CommitMembers{Pack: &protocol.CommitPack{Write: write, Members: batch}}
		return &protocol.Command{
			RunUpload: u.makeName(), Operation: &protocol.Command_CommitMembers{CommitMembers: request},
		}
	}
	results, err := runBatches(ctx, u.client, "put", u.target.bucket, members, buildCommand)
	for index, result := range results {
		if (result.Err == nil) || errors.Is(result.Err, ErrNotFound) {
			u.forgetMember(commits[index].Key)
		}
		if result.runUploadID != 0 {
			u.recordClosing(u.getShardID(commits[index].Key), result.runUploadID)
		}
	}
	return results, err
}

func (u *RunUpload) encodeCommit(commit MemberCommit) (*protocol.PackMember, error) {
	staged := StagedObject{size: commit.Size, checksum: commit.Checksum, options: commit.Options}
	encoded := &protocol.PackMember{Key: commit.Key, Condition: commit.Options.encode()}
	member, _ := u.getMember(commit.Key)
	// The shard cannot check the checksum of a whole upload.
	if member.content == commit.Content {
		for _, part := range member.contentParts {
			staged.crc64 = crc.Combine64(staged.crc64, part.Crc64, int64(part.Size))
			encoded.Parts = append(encoded.Parts,
				&protocol.Part{Number: part.Number, PartId: part.PartId, Size: part.Size, Checksum: part.Checksum})
		}
	}
	var err error
	encoded.Object, err = staged.buildObject(CommitOptions{})
	return encoded, err
}
