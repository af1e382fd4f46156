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

// maxConcurrentComparisons bounds the shards of one request that are compared at once.
const maxConcurrentComparisons = 16

func (s *Service) handleCompareDigests(
	ctx context.Context, _ *rpc.Call, request *protocol.CompareDigestsRequest,
) (rpc.Message, error) {
	err := s.validateComparison(request)
	if err != nil {
		return nil, err
	}
	return s.serveRequest(ctx, func(ctx context.Context) (rpc.Message, error) {
		response := &protocol.CompareDigestsResponse{}
		var comparisons errgroup.Group
		comparisons.SetLimit(maxConcurrentComparisons)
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
			comparisons.Go(func() error { return c.compareFragments(ctx) })
		}
		// The result of a failed comparison stays DEFERRED.
		err := comparisons.Wait()
		if err != nil {
			s.options.Logger.Debug("cannot compare a digest", "disk", request.DiskId, "error", err)
		}
		return response, nil
	})
}

func (s *Service) validateComparison(request *protocol.CompareDigestsRequest) error {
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

// compareFragments fills reply.
func (c *comparison) compareFragments(ctx context.Context) error {
	err := c.confirmLeadership(ctx)
	if err != nil {
		return err
	}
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
		c.reply.Result = protocol.ShardComparison_COMPLETE
	case uint64(len(c.stored.Hashes)) != c.stored.FragmentCount:
		c.reply.Result = protocol.ShardComparison_DIFFERENT
	default:
		c.listUnreferenced()
		c.reply.Result, err = c.handleMissing(ctx)
	}
	if c.reply.Result == protocol.ShardComparison_COMPLETE {
		c.digestedFragments.Add(float64(c.referenced.FragmentCount))
	}
	return err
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
