package repair

import (
	"maps"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Re-coding keeps no cursor: each pass reads all the shard's stripes, and rewrites those that differ from their
// bucket's coding. So a failure, a late commit, an election and a change of the policy need no further rule.

const (
	purposeRecoding = "recoding"
	// idleTimePerRecodingScan bounds the share of a processor and of the database's reads that one shard's passes use.
	idleTimePerRecodingScan = 1000
)

// recodeRule is a bucket's policy under the cluster's present settings.
type recodeRule struct {
	coding  coding
	afterMs uint64
}

// recodeProgress belongs to the goroutine of recodePacks.
type recodeProgress struct {
	// rules are those of the latest complete pass. Other ones make the next pass due at once.
	rules        map[protocol.BucketID]recodeRule
	nextPassTime time.Time
}

// getRecodeRule never selects fewer parity fragments than the cluster's, which may have risen since the update.
func getRecodeRule(policy *protocol.RecodePolicy, settings *protocol.Settings) recodeRule {
	rule := recodeRule{afterMs: policy.AfterMs, coding: getClusterCoding(settings)}
	if policy.DataFragmentCount > 0 {
		rule.coding = coding{policy.DataFragmentCount, max(policy.ParityFragmentCount, settings.ParityFragmentCount)}
	}
	return rule
}

// listRecodeRules returns the rules by bucket ID, with that of recodes_all_buckets at ID 0.
func listRecodeRules(view *clustermap.View) map[protocol.BucketID]recodeRule {
	rules := map[protocol.BucketID]recodeRule{}
	if view.Settings().RecodesAllBuckets {
		rules[0] = recodeRule{coding: getClusterCoding(view.Settings())}
	}
	for _, bucket := range view.Buckets() {
		if (bucket.RecodePolicy != nil) && !bucket.IsDeleted {
			rules[bucket.Id] = getRecodeRule(bucket.RecodePolicy, view.Settings())
		}
	}
	return rules
}

// findDueCoding returns the coding of the pack's bucket if the pack has reached the age for it, and otherwise the
// cluster's if that applies to all buckets.
func (l *leader) findDueCoding(packID protocol.AttemptID) (_ coding, isDue bool) {
	rules := l.topology.Load().getRecodeRules()
	rule, isDue := rules[packID.BucketID()]
	if isDue && (uint64(max(l.options.WallClock().UnixMilli()-packID.UnixMilli(), 0)) >= rule.afterMs) {
		return rule.coding, true
	}
	rule, isDue = rules[0]
	return rule.coding, isDue
}

// findRecoding returns the coding that a pack's stripe should have and lacks. A stripe that is too large for the k of
// its rule gets the lowest k that holds it.
func (l *leader) findRecoding(packID protocol.AttemptID, stripe *protocol.Stripe) (_ coding, isNeeded bool) {
	target, isDue := l.findDueCoding(packID)
	if !isDue {
		return coding{}, false
	}
	settings := l.topology.Load().view.Settings()
	target.dataCount = max(
		settings.ChooseDataFragmentCount(int(stripe.Size), target.dataCount),
		protocol.ComputeMinRewrittenDataCount(stripe.Size),
	)
	return target, getStripeCoding(stripe) != target
}

// recodePacks makes one pass if it is due.
func (l *leader) recodePacks() error {
	progress := &l.recodeProgress
	rules := l.topology.Load().getRecodeRules()
	if len(rules) == 0 {
		*progress = recodeProgress{}
		return nil
	}
	if maps.Equal(rules, progress.rules) && time.Now().Before(progress.nextPassTime) {
		return nil
	}
	group := &rebuildGroup{leader: l, purpose: purposeRecoding}
	defer group.waitForRebuilds()
	readTime, err := l.scanStripes(l.ctx, func(records []shard.StripeRecord) error {
		for _, record := range records {
			_, isNeeded := l.findRecoding(record.PackID, record.Stripe)
			if record.IsRetired || !isNeeded {
				continue
			}
			err := group.startRewrite(l.ctx, priorityMove, func() error { return l.recodePack(record.PackID) })
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	idleTime := max(idleTimePerRecodingScan*readTime, l.topology.Load().getRewriteInterval())
	*progress = recodeProgress{rules: rules, nextPassTime: time.Now().Add(idleTime)}
	return nil
}

// recodePack checks the pack again, since it may have waited for a slot.
func (l *leader) recodePack(packID protocol.AttemptID) error {
	pack, err := l.findRewritablePack(packID)
	if pack == nil {
		return err
	}
	target, isNeeded := l.findRecoding(packID, pack.Stripe)
	if !isNeeded {
		return nil
	}
	return l.rewritePack(pack, purposeRecoding, target)
}
