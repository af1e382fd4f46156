package repair

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// Each disk reads its own index in ranges of issue time, and sends every shard a digest of its fragments in the range.
// The disk keeps the cursor, so an election repeats nothing. A fragment that only the shard has is repaired.
// One that only the disk has is named in the reply, and the disk asks for its verdict.

const (
	// maxConcurrentDigests bounds the processors that compute digests, however many disks ask at once.
	maxConcurrentDigests = 2
	// maxConcurrentComparisons bounds the shards of one request that check their missing fragments at once.
	maxConcurrentComparisons = 16
)

func (s *Service) handleCompareDigests(
	ctx context.Context, call *rpc.Call, request *protocol.CompareDigestsRequest,
) (rpc.Message, error) {
	err := s.validateComparison(request)
	if err != nil {
		return nil, err
	}
	return s.serveRequest(ctx, func(ctx context.Context) (rpc.Message, error) {
		response := &protocol.CompareDigestsResponse{}
		var comparisons []*comparison
		for _, stored := range request.Shards {
			l := s.getLeader(stored.ShardId)
			if (l == nil) || (l.checkTerm() != nil) {
				status, _ := s.options.Host.GetStatus(stored.ShardId)
				redirect := &protocol.Redirect{ShardId: stored.ShardId, LeaderNodeId: status.LeaderNodeID}
				response.Redirects = append(response.Redirects, redirect)
				continue
			}
			c := &comparison{leader: l, request: request, stored: stored}
			c.reply = &protocol.ShardComparison{ShardId: stored.ShardId}
			response.Shards = append(response.Shards, c.reply)
			comparisons = append(comparisons, c)
		}
		// The result of a failed comparison stays DEFERRED.
		err := s.runComparisons(ctx, call, comparisons)
		if err != nil {
			s.options.Logger.Debug("cannot compare a digest", "disk", request.DiskId, "error", err)
		}
		return response, nil
	})
}

// runComparisons confirms all leaderships in one round, and fills the replies.
// A request leaves the queues at its caller's deadline, since the caller then sends the next one.
func (s *Service) runComparisons(ctx context.Context, call *rpc.Call, comparisons []*comparison) error {
	queueCtx, cancel := call.LimitToDeadline(ctx)
	defer cancel()
	confirmed := s.confirmLeaderships(queueCtx, comparisons)
	err := s.digestSlots.Acquire(queueCtx, 1)
	if err != nil {
		return err
	}
	var listed []*comparison
	for _, c := range confirmed {
		isListed, compareError := c.compareDigest()
		err = cmp.Or(err, compareError)
		if isListed {
			listed = append(listed, c)
		}
	}
	s.digestSlots.Release(1)
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentComparisons)
	for _, c := range listed {
		checks.Go(func() error {
			c.listUnreferenced()
			result, err := c.handleMissing(ctx)
			c.setResult(result)
			return err
		})
	}
	return cmp.Or(checks.Wait(), err)
}

// confirmLeaderships returns the comparisons whose later reads are current.
func (s *Service) confirmLeaderships(ctx context.Context, comparisons []*comparison) (confirmed []*comparison) {
	ctx, cancel := context.WithTimeout(ctx, raftTimeout)
	defer cancel()
	// A nil element is a refusal.
	results := make(chan *comparison, len(comparisons))
	var shardIDs []protocol.ShardID
	for _, c := range comparisons {
		shardIDs = append(shardIDs, c.shardID)
	}
	err := s.options.Host.ConfirmBackgroundReads(ctx, shardIDs, func(index int, err error) {
		if err != nil {
			results <- nil
		} else {
			results <- comparisons[index]
		}
	})
	if err != nil {
		return nil
	}
	for range comparisons {
		select {
		case c := <-results:
			if c != nil {
				confirmed = append(confirmed, c)
			}
		case <-ctx.Done():
			return confirmed
		}
	}
	return confirmed
}

func (s *Service) validateComparison(request *protocol.CompareDigestsRequest) error {
	if len(request.Shards) > protocol.MaxShardCount {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"the request has %d digests, the limit is %d", len(request.Shards), protocol.MaxShardCount)
	}
	for _, stored := range request.Shards {
		if len(stored.UnixMs) != len(stored.Hashes) {
			return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "shard %d has %d issue times for %d hashes",
				stored.ShardId, len(stored.UnixMs), len(stored.Hashes))
		}
		err := s.validateShardID(stored.ShardId)
		if err != nil {
			return err
		}
	}
	return cmp.Or(
		protocol.ValidateIssueTime("first_unix_ms", request.FirstUnixMs),
		protocol.ValidateIssueTime("end_unix_ms", request.EndUnixMs),
	)
}

// comparison is the part of a CompareDigestsRequest that concerns one shard.
type comparison struct {
	*leader
	request *protocol.CompareDigestsRequest
	stored  *protocol.ShardDigest
	reply   *protocol.ShardComparison

	// referenced is the digest of the fragments that the shard references.
	referenced protocol.Digest
	// unmatchedCounts holds the listed fingerprints that no referenced fragment has matched.
	unmatchedCounts map[protocol.Fingerprint]int
	// missing holds up to maxDirectRepairs+1 of the referenced fingerprints that are not listed.
	missing []protocol.Fingerprint
}

// compareDigest fills reply, unless the digests differ and the request lists the fingerprints.
func (c *comparison) compareDigest() (isListed bool, _ error) {
	c.unmatchedCounts = make(map[protocol.Fingerprint]int, len(c.stored.Hashes))
	for index := range c.stored.Hashes {
		c.unmatchedCounts[c.getListedFingerprint(index)]++
	}
	isComplete, err := c.machine.VisitFingerprints(
		c.options.Host.DB(), c.request.DiskId, c.request.FirstUnixMs, c.request.EndUnixMs, c.matchFingerprint)
	// Within the term, the rows were those of the shard, and not the empty key range of a removed replica.
	err = cmp.Or(err, c.checkTerm())
	switch {
	case (err != nil) || !isComplete:
	case c.referenced == protocol.Digest{FragmentCount: c.stored.FragmentCount, Sum: c.stored.Sum}:
		c.setResult(protocol.ShardComparison_COMPLETE)
	case uint64(len(c.stored.Hashes)) != c.stored.FragmentCount:
		c.setResult(protocol.ShardComparison_DIFFERENT)
	default:
		return true, nil
	}
	return false, err
}

func (c *comparison) setResult(result protocol.ShardComparison_Result) {
	c.reply.Result = result
	if result == protocol.ShardComparison_COMPLETE {
		c.digestedFragments.Add(float64(c.referenced.FragmentCount))
	}
}

func (c *comparison) getListedFingerprint(index int) protocol.Fingerprint {
	return protocol.Fingerprint{UnixMs: c.stored.UnixMs[index], Hash: c.stored.Hashes[index]}
}

func (c *comparison) matchFingerprint(fingerprint protocol.Fingerprint) {
	c.referenced.AddFingerprint(fingerprint)
	if c.unmatchedCounts[fingerprint] > 0 {
		c.unmatchedCounts[fingerprint]--
	} else if len(c.missing) <= maxDirectRepairs {
		c.missing = append(c.missing, fingerprint)
	}
}

func (c *comparison) listUnreferenced() {
	for index := range c.stored.Hashes {
		if c.unmatchedCounts[c.getListedFingerprint(index)] > 0 {
			c.reply.UnreferencedIndexes = append(c.reply.UnreferencedIndexes, uint32(index))
		}
	}
}

// handleMissing starts the repair of the missing fragments. The result is DEFERRED until they are repaired
// or the log records the disk as suspect, so an election cannot lose the finding.
func (c *comparison) handleMissing(ctx context.Context) (protocol.ShardComparison_Result, error) {
	diskID := c.request.DiskId
	switch {
	case len(c.missing) == 0:
		return protocol.ShardComparison_COMPLETE, nil
	case c.machine.GetStats().DiskAudits[diskID].IsSuspect:
		// A count in progress may have checked the fragments before they were lost.
		c.addSuspects(diskSet{diskID: true})
		return protocol.ShardComparison_COMPLETE, nil
	case len(c.missing) > maxDirectRepairs:
		c.markSuspect(diskSet{diskID: true})
		return protocol.ShardComparison_DEFERRED, nil
	}
	damagedCount, err := c.reportMissing(ctx)
	if (damagedCount > 0) || (err != nil) {
		return protocol.ShardComparison_DEFERRED, err
	}
	return protocol.ShardComparison_COMPLETE, nil
}

// reportMissing asks the disk about each missing fragment, since it may have been written after the disk's scan.
func (c *comparison) reportMissing(ctx context.Context) (damagedCount int, _ error) {
	diskID := c.request.DiskId
	var stripes []*protocol.Stripe
	for _, fingerprint := range c.missing {
		found, err := c.machine.FindStripesByFingerprint(c.options.Host.DB(), diskID, fingerprint)
		if err != nil {
			return 0, err
		}
		stripes = append(stripes, found...)
	}
	inspections, err := c.inspectStripes(ctx, stripes, checkScope{disks: diskSet{diskID: true}})
	for _, inspected := range inspections {
		if (inspected.damaged | inspected.unanswered) != 0 {
			damagedCount++
			fragmentID := inspected.stripe.FragmentID(slices.Index(inspected.stripe.DiskIds, diskID))
			err = cmp.Or(err, c.queueReport(diskID, fragmentID))
		}
	}
	return damagedCount, err
}
