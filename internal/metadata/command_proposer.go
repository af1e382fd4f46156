package metadata

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/curlew-genomics/cpstore/internal/cluster/agent"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/rangeguard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// resultFunction receives the result of a proposal.
type resultFunction = func(result *protocol.CommandResult, err error)

// proposeFunction stamps and proposes a command. done receives the result's own error as err, and must not block.
type proposeFunction func(protocol.ShardID, *protocol.Command, resultFunction)

// commandProposer stamps admitted commands with what the leader knows, and appends them to their shards' logs.
type commandProposer struct {
	host       *multiraft.Host
	router     *routing.Router
	clock      *agent.Clock
	shards     shardList
	ticker     *shardTicker
	termStarts *termStartSaver
	rangeGuard *rangeguard.Guard
	metrics    *metrics
	logger     *slog.Logger
}

// proposeRequest proposes an admitted request, and records its result before it calls done.
func (p *commandProposer) proposeRequest(request *protocol.ProposeRequest, done resultFunction) {
	startTime := time.Now()
	command := request.Command
	view := p.router.View()
	command.PlacementEpoch = 0
	if getStagedStripe(command) != nil {
		command.PlacementEpoch = view.Epoch()
	}
	command.IsConcentrated = placement.IsConcentrated(view, getStagedStripe(command))
	fence, violation := checkStoragePolicy(view, command)
	if (violation != nil) && (request.SettingsEpoch > view.Settings().Epoch) {
		fence = nil
		violation = protocol.Errorf(protocol.Code_STALE_MAP, "the settings of epoch %d may allow the stripe: %v",
			request.SettingsEpoch, violation)
	}
	if fence != nil {
		p.proposeFenced(request, fence, violation, done)
		return
	}
	if violation != nil {
		p.router.PromptRefresh()
		done(nil, violation)
		return
	}
	write := command.GetWrite()
	p.proposeClientCommand(request, func(result *protocol.CommandResult, err error) {
		if err == nil {
			err = protocol.CheckAcceptsSpans(command.GetExtendRead().GetAcceptsSpans(), result.Lookup)
		}
		if write != nil {
			p.recordWrite(write, time.Since(startTime), result.GetOutcome(), err)
		}
		if err == nil && request.ReaderId != 0 {
			p.rangeGuard.RecordCommit(request, result.Outcome, func() { done(result, nil) })
			return
		}
		done(result, err)
	})
}

// recordWrite logs at the debug level only, since a failover fails thousands of writes that their clients retry.
func (p *commandProposer) recordWrite(
	write *protocol.Write, duration time.Duration, outcome *protocol.Outcome, err error,
) {
	if err == nil {
		p.metrics.commitLatency.Observe(duration.Seconds())
	}
	logger := p.logger
	if logger.Enabled(context.Background(), slog.LevelDebug) {
		logger.Debug(
			"write", "write_id", uuid.UUID(write.Id), "outcome", outcome.GetKind(), "version", outcome.GetVersion(),
			"duration", duration, "error", err,
		)
	}
}

// proposeClientCommand is proposeCommand within the deadline of request.
func (p *commandProposer) proposeClientCommand(request *protocol.ProposeRequest, done resultFunction) {
	deadline, err := p.router.DecodeProposalDeadline(request.Deadline)
	if err != nil {
		done(nil, err)
		return
	}
	p.proposeCommandBefore(request.ShardId, request.Command, deadline, func(result *protocol.CommandResult, err error) {
		if (err != nil) || !p.termStarts.hasUnsavedTermStarts(request.ShardId) {
			done(result, err)
			return
		}
		go func() { done(result, p.termStarts.saveTermStarts(request.ShardId)) }()
	})
}

// proposeCommand stamps and proposes a command. done receives the result's own error as err, and must not block.
func (p *commandProposer) proposeCommand(
	shardID protocol.ShardID, command *protocol.Command, done func(result *protocol.CommandResult, err error),
) {
	p.proposeCommandBefore(shardID, command, time.Time{}, done)
}

func (p *commandProposer) proposeCommandBefore(
	shardID protocol.ShardID, command *protocol.Command, deadline time.Time, done func(*protocol.CommandResult, error),
) {
	if command.GetTick() == nil {
		p.ticker.proposeSkippedTick(p.shards[shardID])
	}
	now, isConfirmed := p.clock.ReadConfirmedTime()
	command.LeaderUnixMs = now.UnixMilli()
	command.IsClockUnconfirmed = !isConfirmed
	// The shard judges IsWriteOnce by BucketStamp, so both come from one view.
	view := p.router.View()
	bucket := view.Bucket(command.BucketId)
	command.Revision = view.Settings().GetEffectiveRevision()
	command.ObjectLayout = view.Settings().GetEffectiveObjectLayout()
	command.IsWriteOnce = bucket.GetIsWriteOnce()
	command.BucketStamp = bucket.NewStamp()
	command.RetentionPolicy = bucket.GetRetentionPolicy()
	voidOutdatedConditions(view, command)
	for range command.SelectMembers() {
		voidOutdatedConditions(view, command)
	}
	data, err := command.MarshalVT()
	if err != nil {
		done(nil, err)
		return
	}
	p.host.ProposeBefore(shardID, data, deadline, func(value any, err error) {
		result, _ := value.(*protocol.CommandResult)
		if err == nil && result.Error != nil {
			err = result.Error
		}
		done(result, err)
	})
}

// hasPlaintextStripe reports whether command has a staged stripe without an encrypted span. A pack always has spans.
func hasPlaintextStripe(command *protocol.Command) bool {
	stripe := cmp.Or(command.GetCommit().GetStripe(), command.GetAttachAttempt().GetStripe())
	return (stripe != nil) && (cmp.Or(command.GetCommit().GetSpan(), command.GetAttachAttempt().GetSpan()) == nil)
}

func getStagedStripe(command *protocol.Command) *protocol.Stripe {
	return cmp.Or(
		command.GetCommit().GetStripe(), command.GetAttachAttempt().GetStripe(), command.GetPack().GetStripe(),
	)
}

// checkStoragePolicy checks a valid command against the parity count, the object layout and the placement rule.
// If the verdict depends on a part of the map that can change, it also returns a command that fences the write.
// Inline data is limited only by MaxInlineBytes, since its put may have begun under a higher inline_limit.
func checkStoragePolicy(view *clustermap.View, command *protocol.Command) (fence *protocol.Command, violation error) {
	settings := view.Settings()
	stripe := getStagedStripe(command)
	if stripe == nil {
		return nil, nil
	}
	violation = cmp.Or(placement.ValidateStripe(view, stripe.DiskIds), placement.CheckReplaced(view, stripe.DiskIds),
		placement.CheckReturned(view, stripe.DiskIds), settings.CheckParityCount(stripe),
		settings.CheckEncryption(hasPlaintextStripe(command)))
	if violation == nil || protocol.GetCode(violation) == protocol.Code_STALE_MAP {
		return nil, violation
	}
	isRelabeled := func(diskID protocol.DiskID) bool { return view.NodeByDisk(diskID).GetRelabelEpoch() > 0 }
	if slices.ContainsFunc(stripe.DiskIds, isRelabeled) {
		// The client may have placed the stripe under the earlier labels, so it must stage it again.
		violation = protocol.Errorf(protocol.Code_ATTEMPT_EXPIRED, "%v", violation)
	}
	return newAbortCommand(stripe), violation
}

// newAbortCommand returns the command that aborts the attempt of stripe, unless the shard has accepted it.
func newAbortCommand(stripe *protocol.Stripe) *protocol.Command {
	abort := &protocol.AbortAttempts{AttemptIds: [][]byte{stripe.AttemptId}}
	return &protocol.Command{Operation: &protocol.Command_AbortAttempts{AbortAttempts: abort}}
}

// proposeFenced handles a command that violates the present map. It may be the retry of one that passed under
// an earlier map and is applied or still in the log, so only the log can reject it. After the fence,
// the command either returns its recorded outcome or is refused for good.
func (p *commandProposer) proposeFenced(
	request *protocol.ProposeRequest, fence *protocol.Command, violation error,
	done func(*protocol.CommandResult, error),
) {
	p.proposeCommand(request.ShardId, fence, func(_ *protocol.CommandResult, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		p.proposeClientCommand(request, func(result *protocol.CommandResult, err error) {
			if protocol.GetCode(err) == protocol.Code_ATTEMPT_EXPIRED {
				err = violation
			}
			done(result, err)
		})
	})
}
