package objectio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// maxConcurrentBatches bounds the batches in flight of one call.
	maxConcurrentBatches = 256
	// maxConcurrentSingles replaces it below Revision4, where each member is sent as a command of its own.
	maxConcurrentSingles = 512
	// maxServerMemberCount bounds the members that a client has in flight at one metadata server. Admission counts
	// requests, but a server applies each member, and the commits of all other clients wait behind them.
	maxServerMemberCount = 2 * protocol.MaxBatchMembers
	// memberFramingBytes covers the tag and the length of a member, and the fields that the leader adds.
	memberFramingBytes = 16
	// batchElementCount covers the elements of a request besides its members; see rpc.ComputeElementLimit.
	batchElementCount = 32
	// keyMemberElementCount covers a member with a key, and a condition with two ETags.
	keyMemberElementCount = 5
)

// MemberResult is what a batch did to one key. Err is what the operation on that key alone would have returned.
type MemberResult struct {
	Outcome Outcome
	Err     error
	// Fence is set by FenceBatch.
	Fence *protocol.FenceResult
	// runUploadID is that of the whole batch's CommandResult.
	runUploadID uint64
}

// batchBudget counts the members of a batch against the limits of a request. Its zero value is an empty batch.
type batchBudget struct {
	memberCount, encodedBytes, elementCount int
	// extraMemberBytes is how much larger than announced the encoding of each member may be.
	extraMemberBytes int
}

// tryAddMember reports whether the batch has room for a member. The first one always fits.
func (b *batchBudget) tryAddMember(encodedBytes, elementCount int) bool {
	next := *b
	next.memberCount++
	next.encodedBytes += encodedBytes
	next.elementCount += elementCount
	fits := (next.memberCount <= protocol.MaxBatchMembers) &&
		(next.encodedBytes+next.memberCount*(memberFramingBytes+b.extraMemberBytes) <= protocol.MaxBatchBytes) &&
		(next.elementCount+batchElementCount <= rpc.ComputeElementLimit(next.encodedBytes))
	if !fits && (b.memberCount > 0) {
		return false
	}
	*b = next
	return true
}

// supportsBatches requires that a bucket has been resolved.
func (c *Client) supportsBatches() bool {
	return c.GetSettings().GetEffectiveRevision() >= protocol.Revision4
}

// sortByShard returns the indexes of keyCount distinct keys for each shard that has any, in ascending order of key.
func (c *Client) sortByShard(bucketID protocol.BucketID, keyCount int, getKey func(int) string) ([][]int, error) {
	shardCount := c.GetSettings().ShardCount
	groups := make([][]int, shardCount)
	for index := range keyCount {
		key := getKey(index)
		err := protocol.ValidateKey(key)
		if err != nil {
			return nil, ConvertInvalid(err)
		}
		shardID := protocol.ComputeShardID(bucketID, key, shardCount)
		groups[shardID] = append(groups[shardID], index)
	}
	for _, group := range groups {
		slices.SortFunc(group, func(a, b int) int { return cmp.Compare(getKey(a), getKey(b)) })
		for position := 1; position < len(group); position++ {
			key := getKey(group[position])
			if key == getKey(group[position-1]) {
				return nil, fmt.Errorf("%w: key %q occurs twice in a batch", ErrInvalidArgument, key)
			}
		}
	}
	return slices.DeleteFunc(groups, func(group []int) bool { return len(group) == 0 }), nil
}

// batchRequest describes the members of the batches of one call. They have distinct keys, and no content.
type batchRequest struct {
	operation, bucket string
	// elementCount bounds the elements of one member; see rpc.ComputeElementLimit.
	memberCount, elementCount int
	getKey                    func(index int) string
	getEncodedBytes           func(index int) int
	// countExtraElements, if set, adds to elementCount.
	countExtraElements func(index int) int
	// send is called concurrently, with the indexes of one batch in ascending order of key.
	send func(ctx context.Context, indexes []int) error
}

// forEachBatch calls request.send for all members, also after it has failed. Its context then has ended.
func (c *Client) forEachBatch(ctx context.Context, request batchRequest) error {
	incarnation, err := c.ResolveBucket(ctx, request.bucket, Incarnation{})
	if err != nil {
		return WrapError(request.operation, request.bucket, "", err)
	}
	shards, err := c.sortByShard(incarnation.bucketID, request.memberCount, request.getKey)
	if err != nil {
		return WrapError(request.operation, request.bucket, "", err)
	}
	maxMemberCount, concurrency := 1, maxConcurrentSingles
	if c.supportsBatches() {
		maxMemberCount, concurrency = protocol.MaxBatchMembers, maxConcurrentBatches
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	// Each round takes one batch of each shard, so that no shard gets all requests in flight.
	for len(shards) > 0 {
		for shardIndex, indexes := range shards {
			var budget batchBudget
			for _, index := range indexes[:min(len(indexes), maxMemberCount)] {
				elementCount := request.elementCount
				if request.countExtraElements != nil {
					elementCount += request.countExtraElements(index)
				}
				if !budget.tryAddMember(request.getEncodedBytes(index), elementCount) {
					break
				}
			}
			shards[shardIndex] = indexes[budget.memberCount:]
			group.Go(func() error { return request.send(ctx, indexes[:budget.memberCount]) })
		}
		shards = slices.DeleteFunc(shards, func(indexes []int) bool { return len(indexes) == 0 })
	}
	return group.Wait()
}

// keyMember is the encoded member of a batch without content.
type keyMember interface {
	GetKey() string
	SizeVT() int
}

// runBatches divides members into batches, and proposes them concurrently. It returns a result for each member,
// and the first error of a whole batch, after which it sends no other. If it sends none, there are no results.
func runBatches[Member keyMember](
	ctx context.Context, c *Client, operation, bucket string, members []Member,
	buildCommand func([]Member, *protocol.Write) *protocol.Command,
) ([]MemberResult, error) {
	var results []MemberResult
	var allocation sync.Once
	proposeMembers := func(ctx context.Context, indexes []int) error {
		allocation.Do(func() { results = make([]MemberResult, len(members)) })
		batch := make([]Member, len(indexes))
		for position, index := range indexes {
			batch[position] = members[index]
		}
		propose := func(t Target, write *protocol.Write) error {
			batchResults, err := c.proposeBatch(ctx, operation, t, buildCommand(batch, write))
			for position, result := range batchResults {
				results[indexes[position]] = result
			}
			return err
		}
		err := c.runWithWrite(ctx, operation, bucket, batch[0].GetKey(), Identity{}, propose)
		if err != nil {
			for _, index := range indexes {
				results[index].Err = err
			}
		}
		return err
	}
	err := c.forEachBatch(ctx, batchRequest{
		operation: operation, bucket: bucket, memberCount: len(members), send: proposeMembers,
		elementCount:       keyMemberElementCount,
		getKey:             func(index int) string { return members[index].GetKey() },
		getEncodedBytes:    func(index int) int { return members[index].SizeVT() },
		countExtraElements: func(index int) int { return countContentElements(members[index]) },
	})
	return results, err
}

// proposeBatch proposes a batch whose first key is that of t. After an error there are no results.
func (c *Client) proposeBatch(
	ctx context.Context, operation string, t Target, command *protocol.Command,
) ([]MemberResult, error) {
	write := command.GetWrite()
	undecided := ErrUnavailable
	if write != nil {
		undecided = ErrOutcomeUnknown
	}
	encoded, err := c.sendBatch(ctx, t, command, undecided)
	if err != nil {
		failure := &Error{Operation: operation, Bucket: t.bucket, Key: t.Key, Err: err}
		if write != nil {
			failure.WriteID = WriteID(write.Id)
		}
		if errors.Is(err, ErrOutcomeUnknown) {
			c.recordAbandonedWrite(ctx, t, command, failure)
		}
		return nil, failure
	}
	results := make([]MemberResult, len(encoded.MemberResults))
	for index, member := range encoded.MemberResults {
		t.Key = command.GetMemberKey(index)
		results[index] = c.convertMemberResult(ctx, operation, t, write, member)
		results[index].runUploadID = encoded.RunUploadId
	}
	return results, nil
}

// convertMemberResult converts the result for the key of t. write is nil for an operation without an outcome.
func (c *Client) convertMemberResult(
	ctx context.Context, operation string, t Target, write *protocol.Write, member *protocol.MemberResult,
) MemberResult {
	if member.Error != nil {
		return MemberResult{Err: t.wrapError(operation, ConvertError(ctx, member.Error, ErrUnavailable))}
	}
	if write == nil {
		return MemberResult{Fence: member.Fence}
	}
	result := &protocol.CommandResult{
		Outcome: member.Outcome, IsReplayed: member.IsReplayed, IsImmutable: member.IsImmutable,
	}
	outcome, failure := c.convertWriteResult(operation, t, write, result, false)
	if failure != nil {
		return MemberResult{Err: failure}
	}
	return MemberResult{Outcome: outcome}
}

// sendBatch sends a batch of one member as that member's command, which every revision has.
func (c *Client) sendBatch(
	ctx context.Context, t Target, command *protocol.Command, undecided error,
) (*protocol.CommandResult, error) {
	commits := c.getLeaderResource(t, admission.Commits)
	memberCount := command.CountMembers()
	slots := c.getMemberSlots(commits.Address)
	err := slots.Acquire(ctx, int64(memberCount))
	if err != nil {
		return nil, ConvertError(ctx, err, ErrUnavailable)
	}
	defer slots.Release(int64(memberCount))
	var step admission.Step
	// These continue an operation that has been admitted.
	if (command.GetCommitPack().GetStripe() != nil) || (command.GetResolveBatch() != nil) {
		step = c.limiter.StartStep(ctx, commits)
	} else {
		step, err = c.admitOperation(ctx, commits, noResource)
	}
	if err != nil {
		return nil, err
	}
	isSingle := (memberCount == 1) && (command.GetCommitPack().GetStripe() == nil) && (command.RunUpload == nil)
	if isSingle {
		single := &protocol.Command{}
		single.SelectMember(command.GetMember(0))
		command = single
	}
	result, err := c.ProposeCommand(ctx, t, command, undecided)
	endBatchStep(step, err)
	newSingleResult := func(member *protocol.MemberResult) *protocol.CommandResult {
		return &protocol.CommandResult{MemberResults: []*protocol.MemberResult{member}}
	}
	switch {
	case isSingle && errors.Is(err, ErrNotFound):
		refusal := protocol.Errorf(protocol.Code_NOT_FOUND, "the key is absent")
		return newSingleResult(&protocol.MemberResult{Error: refusal}), nil
	case isSingle && errors.Is(err, ErrPreconditionFailed):
		refusal := protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the key has another version")
		return newSingleResult(&protocol.MemberResult{Error: refusal}), nil
	case err != nil:
		return nil, err
	case isSingle:
		return newSingleResult(protocol.NewMemberResult(result)), nil
	case len(result.MemberResults) != memberCount:
		return nil, fmt.Errorf("%w: the reply has %d results for %d members",
			undecided, len(result.MemberResults), memberCount)
	}
	return result, nil
}

// getMemberSlots returns the semaphore of maxServerMemberCount for an address, which is empty for an unknown leader.
func (c *Client) getMemberSlots(address string) *semaphore.Weighted {
	slots, _ := c.memberSlots.LoadOrStore(address, semaphore.NewWeighted(maxServerMemberCount))
	return slots.(*semaphore.Weighted)
}

// endBatchStep is endStep for a batch, whose latency grows with its size and so is no sign of congestion.
func endBatchStep(step admission.Step, err error) {
	if err == nil {
		step.RecordAnswerIfFast()
	} else {
		step.ReleaseSlots()
	}
}

// DeleteRequest is one key of DeleteBatch.
type DeleteRequest struct {
	Key string
	Condition
}

// DeleteBatch is Delete for distinct keys, with one log entry for up to 1,024 keys of a shard. The keys are
// independent: each has its own condition and outcome. The error is the first one of a whole entry,
// and also that of its keys' results. The results are nil if nothing was sent.
func (c *Client) DeleteBatch(ctx context.Context, bucket string, requests []DeleteRequest) ([]MemberResult, error) {
	members := make([]*protocol.DeleteMember, len(requests))
	for index, request := range requests {
		members[index] = &protocol.DeleteMember{Key: request.Key, Condition: request.encode()}
	}
	buildCommand := func(batch []*protocol.DeleteMember, write *protocol.Write) *protocol.Command {
		request := &protocol.DeleteBatch{Write: write, Members: batch}
		return &protocol.Command{Operation: &protocol.Command_DeleteBatch{DeleteBatch: request}}
	}
	return runBatches(ctx, c, "delete", bucket, members, buildCommand)
}

// RenewBatch renews the given versions of distinct keys; see package runfence. isRenewed is false for each key that
// has another version, or none.
func (c *Client) RenewBatch(
	ctx context.Context, bucket string, members []*protocol.RenewMember, makesImmutable bool,
) (isRenewed []bool, _ error) {
	buildCommand := func(batch []*protocol.RenewMember, _ *protocol.Write) *protocol.Command {
		request := &protocol.RenewBatch{MakesImmutable: makesImmutable, Members: batch}
		return &protocol.Command{Operation: &protocol.Command_RenewBatch{RenewBatch: request}}
	}
	results, err := runBatches(ctx, c, "renew", bucket, members, buildCommand)
	if err != nil {
		return nil, err
	}
	isRenewed = make([]bool, len(results))
	for index, result := range results {
		if (result.Err != nil) && !errors.Is(result.Err, ErrNotFound) && !errors.Is(result.Err, ErrPreconditionFailed) {
			return nil, result.Err
		}
		isRenewed[index] = result.Err == nil
	}
	return isRenewed, nil
}
