package metadata

import (
	"cmp"
	"crypto/rand"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A metadata disk has three defences against filling up. Shards refuse to grow while only the reserve is left.
// If something else takes that too, writes wait for space while reads continue. And a start deletes the reserve file.

const (
	reserveFileName     = "RESERVE"
	minReserveFileBytes = 256 << 10
	maxReserveFileBytes = 16 << 20
	spaceRetryInterval  = 100 * time.Millisecond
	// retryGracePeriod is how long a shard that has become full accepts retries even if its slack is low.
	retryGracePeriod = 10 * time.Second
)

// spaceGuard admits commands by the free space of a shard's disks.
type spaceGuard struct {
	host   *multiraft.Host
	router *routing.Router
	shards shardList
	// fullSinceTimes holds, by shard ID, when a command first found the shard full, or nil if the latest found space.
	fullSinceTimes []atomic.Pointer[time.Time]
}

func newSpaceGuard(host *multiraft.Host, router *routing.Router, shards shardList) *spaceGuard {
	fullSinceTimes := make([]atomic.Pointer[time.Time], len(shards))
	return &spaceGuard{host: host, router: router, shards: shards, fullSinceTimes: fullSinceTimes}
}

// checkSpace refuses a command that adds rows to a shard whose disks are full. It delays deletes, which copy
// their object to a garbage row, so that they cannot outrun the compactions.
func (g *spaceGuard) checkSpace(request *protocol.ProposeRequest) error {
	fullSinceTime := &g.fullSinceTimes[request.ShardId]
	startTime := fullSinceTime.Load()
	if g.host.HasSpaceQuorum(request.ShardId) {
		if startTime != nil {
			fullSinceTime.Store(nil)
		}
		return nil
	}
	if startTime == nil {
		startTime = new(time.Now())
		fullSinceTime.Store(startTime)
	}
	// A refusal would leave the outcome of the earlier try unknown. Only the writes in progress have such retries.
	isAcceptedRetry := request.FollowsUnansweredTry &&
		(!g.host.GetSpace().IsSlackLow || (time.Since(*startTime) < retryGracePeriod))
	if !isAcceptedRetry && !g.mayUseReserve(request) {
		return protocol.Errorf(protocol.Code_DISK_FULL,
			"the metadata disks of shard %d are full: delete objects or add metadata servers", request.ShardId)
	}
	command := request.Command
	isDelete := (command.GetDelete() != nil) || (command.GetDeleteBatch() != nil) || (command.GetDeleteVersion() != nil)
	if isDelete && g.host.IsWaitingForCompaction(request.ShardId) {
		return protocol.Errorf(protocol.Code_OVERLOADED,
			"the metadata disks of shard %d are full, and are compacting earlier deletes", request.ShardId)
	}
	return nil
}

// mayUseReserve reports whether a full shard accepts a command.
func (g *spaceGuard) mayUseReserve(request *protocol.ProposeRequest) bool {
	command := request.Command
	for range command.SelectMembers() {
		if !g.mayUseReserve(request) {
			return false
		}
	}
	switch command.Operation.(type) {
	case *protocol.Command_Commit, *protocol.Command_CreateUpload, *protocol.Command_AttachAttempt,
		*protocol.Command_FinishPart, *protocol.Command_SetTags, *protocol.Command_Undelete,
		*protocol.Command_OpenIntent, *protocol.Command_RenewVersion:
		return false
	case *protocol.Command_RenewRunUpload:
		return command.GetRenewRunUpload().GetRecordChunk() == nil
	case *protocol.Command_Delete, *protocol.Command_DeleteVersion, *protocol.Command_ResolveWrite:
		return !g.host.GetSpace().IsSlackLow || !g.addsOnlyOutcome(g.shards[request.ShardId], command)
	}
	return true
}

// addsOnlyOutcome predicts whether a delete or a resolve would add a row and delete no object.
// Its reads are unconfirmed, since a wrong prediction costs only one row or one refusal.
func (g *spaceGuard) addsOnlyOutcome(state *shardState, command *protocol.Command) bool {
	if !state.isLeader() {
		return false
	}
	machine := state.machine.Load()
	write := cmp.Or(command.GetWrite(), command.GetResolveWrite().GetWrite())
	outcomeRequest := &protocol.GetOutcomeRequest{BucketId: command.BucketId, Key: command.Key, Write: write}
	outcome, err := machine.GetOutcome(g.host.DB(), outcomeRequest)
	if (err != nil) || (outcome.Kind != protocol.OutcomeKind_OUTCOME_KIND_UNRECORDED) {
		return false
	}
	policy := g.router.View().Bucket(command.BucketId).GetRetentionPolicy()
	permanent := command.GetDeleteVersion()
	mayFreeRow := ((command.GetDelete() != nil) && !policy.RetainsVersions()) ||
		((permanent != nil) && (permanent.BypassesRetention || (policy.GetRetentionMs() == 0)))
	if !mayFreeRow {
		return true
	}
	lookup := &protocol.LookupRequest{BucketId: command.BucketId, Key: command.Key, VersionId: permanent.GetVersionId()}
	selected, err := machine.Lookup(g.host.DB(), lookup)
	return (err != nil) || !cmp.Or(command.GetDelete().GetCondition(), permanent.GetCondition()).IsMet(selected.Object)
}

// waitForSpace delays the retry of a write that found no space. A server that is opening or closing does not retry.
func (s *Server) waitForSpace() (mayRetry bool) {
	if !s.isOpen.Load() {
		return false
	}
	s.fullDiskLog.Do(func() {
		s.options.Logger.Error("the metadata disk has no free space; writes wait", "directory", s.options.Directory)
	})
	return async.Sleep(s.ctx, spaceRetryInterval) == nil
}

// adjustReserveFile deletes the reserve file if the server could not start otherwise, or creates it if it fits.
func adjustReserveFile(fileSystem vfs.FS, directory string, cacheBytes int64) error {
	usage, err := fileSystem.GetDiskUsage(directory)
	if err != nil {
		return err
	}
	size := uint64(min(max(cacheBytes/64, minReserveFileBytes), maxReserveFileBytes))
	path := fileSystem.PathJoin(directory, reserveFileName)
	_, err = fileSystem.Stat(path)
	exists := err == nil
	switch {
	case exists && (usage.AvailBytes < size):
		return fileSystem.Remove(path)
	case !exists && (usage.AvailBytes > 2*size):
		// A compressing file system would allocate nothing for zeros.
		contents := make([]byte, size)
		rand.Read(contents)
		return filesystem.ReplaceFile(fileSystem, path, contents)
	}
	return nil
}
