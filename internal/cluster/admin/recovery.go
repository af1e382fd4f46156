package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	recountPollInterval = 250 * time.Millisecond
	uncheckedRunsCause  = "'cpstore recover' has not finished its check of the runs; wait for it, or repeat it"
)

// ConfirmRecovery lets the recovered shards delete every fragment that they do not reference, and returns their number.
// Unless isForced is set, it fails while a stripe may lack a fragment, since one of those could replace it.
func ConfirmRecovery(ctx context.Context, router *routing.Router, isForced bool) (shardCount uint32, err error) {
	getStatus := CheckRecoveredStripes
	if isForced {
		getStatus = GetStatus
	}
	status, err := getStatus(ctx, router)
	if err != nil || status.UnconfirmedRecoveryShardCount == 0 {
		return 0, err
	}
	request := &protocol.ConfirmRecoveryRequest{KnownEpoch: status.Epoch}
	_, err = changeMap(ctx, router, protocol.Method_CONFIRM_RECOVERY, request)
	return status.UnconfirmedRecoveryShardCount, err
}

// CheckRecoveredStripes is GetStatus, but fails if a recovery is unconfirmed and a stripe may lack a fragment.
func CheckRecoveredStripes(ctx context.Context, router *routing.Router) (*Status, error) {
	status, err := GetStatus(ctx, router)
	if err != nil || status.UnconfirmedRecoveryShardCount == 0 {
		return status, err
	}
	// The leaders of a recovered cluster keep moving for a while, and each new one counts again.
	for (status.DegradedStripeCount == 0) && (status.UncountedShardCount > 0) {
		refusal := status.newIncompleteRecoveryError()
		err = async.Sleep(ctx, recountPollInterval)
		if err == nil {
			status, err = GetStatus(ctx, router)
		}
		if err != nil {
			return nil, refusal
		}
	}
	if status.DegradedStripeCount > 0 || status.UncountedShardCount > 0 {
		return nil, status.newIncompleteRecoveryError()
	}
	return status, nil
}

// newIncompleteRecoveryError advises no removal while a search may still make an object readable.
func (s *Status) newIncompleteRecoveryError() error {
	advice := "start every storage server, remove the objects that 'cpstore fsck --list-unreadable' names " +
		"once no shard is searching, and run 'cpstore status --wait 1h'"
	if s.SearchingShardCount > 0 {
		advice = fmt.Sprintf("%d shards are still searching for moved fragments, so remove no object yet",
			s.SearchingShardCount)
	}
	return fmt.Errorf("the recovery is incomplete, with %s degraded and %s unreadable stripes: %s",
		s.FormatStripeCount(s.DegradedStripeCount),
		s.FormatStripeCount(s.UnreadableStripeCount), advice)
}

// DescribeRecovery returns a notice about an unconfirmed recovery, or "" if there is none.
func (s *Status) DescribeRecovery() string {
	if s.UnconfirmedRecoveryShardCount == 0 {
		return ""
	}
	return fmt.Sprintf("%d recovered shards delete no fragment until 'cpstore confirm-recovery'; "+
		"%d are searching for moved fragments", s.UnconfirmedRecoveryShardCount, s.SearchingShardCount)
}
