package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	pageStripeCount  = 1024
	maxPageFragments = pageStripeCount * protocol.MaxStripeFragments
	raftTimeout      = 10 * time.Second
)

// replica is a local shard during one term of its leadership.
type replica struct {
	*Service
	shardID protocol.ShardID
	term    uint64
	machine *shard.Shard
}

func (s *Service) findLedReplica(shardID protocol.ShardID) (replica, error) {
	status, _ := s.options.Host.GetStatus(shardID)
	machine := s.options.GetShard(shardID)
	if !status.IsLeader || machine == nil {
		return replica{}, protocol.NewNotLeaderError(shardID, status.LeaderNodeID)
	}
	return replica{Service: s, shardID: shardID, term: status.Term, machine: machine}, nil
}

func (r replica) checkTerm() error {
	status, _ := r.options.Host.GetStatus(r.shardID)
	if !status.IsLeader || status.Term != r.term {
		return protocol.NewNotLeaderError(r.shardID, status.LeaderNodeID)
	}
	return nil
}

// confirmLeadership makes later reads current. It also proves that earlier
// reads saw the shard, and not the empty key range of a removed replica.
func (r replica) confirmLeadership(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, raftTimeout)
	defer cancel()
	return cmp.Or(r.options.Host.WaitForRead(ctx, r.shardID), r.checkTerm())
}

func (r replica) proposeCommand(ctx context.Context, command *protocol.Command) error {
	r.options.ProposeSkippedTick(r.shardID)
	command.LeaderUnixMs = r.options.WallClock().UnixMilli()
	command.Revision = r.topology.Load().view.Settings().GetEffectiveRevision()
	data, err := command.MarshalVT()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, raftTimeout)
	defer cancel()
	result, err := r.options.Host.ProposeAndWait(ctx, r.shardID, data)
	if err != nil {
		return err
	}
	refusal := result.(*protocol.CommandResult).Error
	if refusal != nil {
		return refusal
	}
	return nil
}

// stripeSelection selects the stripes of some disks.
type stripeSelection struct {
	disks diskSet
	// filter may be nil.
	filter shard.StripeFilter
}

// scanStripes passes every stripe to visit, one page at a time, and returns the time spent reading.
func (r replica) scanStripes(ctx context.Context, visit func([]shard.StripeRecord) error) (time.Duration, error) {
	return r.scanPages(ctx, nil, r.machine.ScanStripes, visit)
}

// scanSelectedStripes is scanStripes for the stripes of selection. It may also visit others.
func (r replica) scanSelectedStripes(
	ctx context.Context, selection stripeSelection, visit func([]shard.StripeRecord) error,
) (time.Duration, error) {
	diskIDs := slices.Collect(maps.Keys(selection.disks))
	readPage := func(db *pebble.DB, cursor []byte, limit int) ([]shard.StripeRecord, []byte, error) {
		return r.machine.ScanFilteredStripes(db, diskIDs, selection.filter, cursor, limit)
	}
	return r.scanPages(ctx, nil, readPage, visit)
}

type pageReader func(db *pebble.DB, cursor []byte, limit int) (_ []shard.StripeRecord, nextCursor []byte, _ error)

func (r replica) scanPages(
	ctx context.Context, cursor []byte, readPage pageReader, visit func([]shard.StripeRecord) error,
) (readTime time.Duration, _ error) {
	for {
		err := r.scanSlots.Acquire(ctx, 1)
		if err != nil {
			return readTime, err
		}
		start := time.Now()
		records, nextCursor, err := readPage(r.options.Host.DB(), cursor, pageStripeCount)
		readTime += time.Since(start)
		r.scanSlots.Release(1)
		r.scannedStripes.Add(float64(r.machine.TakeScannedRowCount()))
		if err == nil {
			err = visit(records)
		}
		if (err != nil) || (nextCursor == nil) {
			return readTime, err
		}
		cursor = nextCursor
	}
}

// findStripe returns the present form of a stripe, or nil if it was queued for deletion.
func (r replica) findStripe(stripe *protocol.Stripe) (*protocol.Stripe, error) {
	return r.machine.FindStripe(r.options.Host.DB(), protocol.AttemptID(stripe.AttemptId))
}

func listStripes(records []shard.StripeRecord) []*protocol.Stripe {
	stripes := make([]*protocol.Stripe, len(records))
	for index, record := range records {
		stripes[index] = record.Stripe
	}
	return stripes
}
