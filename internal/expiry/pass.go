package expiry

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	maxConcurrentRequests = 128
	// anyAge is the lowest age of a rule, which selects everything that was written before the pass.
	anyAge = time.Millisecond
)

var (
	errBucketChanged       = errors.New("the bucket's settings have changed")
	errUnconfirmedClock    = errors.New("the cluster has not confirmed this server's time")
	errUnconfirmedRecovery = errors.New("a recovery awaits confirm-recovery")
)

// ageGetter selects one action of a rule. It returns 0 if the rule lacks that action.
type ageGetter = func(*protocol.LifecycleRule) uint64

var (
	getObjectAgeMs     = (*protocol.LifecycleRule).GetObjectAgeMs
	getNoncurrentAgeMs = (*protocol.LifecycleRule).GetNoncurrentAgeMs
	getUploadAgeMs     = (*protocol.LifecycleRule).GetUploadAgeMs
)

// pass is one application of a bucket's rules. It holds one page of a listing at a time.
type pass struct {
	*service
	bucket *protocol.Bucket
	// clusterTime is the start of the pass. All ages are measured at it, so a manifest cannot become due halfway.
	clusterTime time.Time
	// confirmedEpoch is that of the latest map in which the control group has confirmed the rules.
	confirmedEpoch uint64

	removalCount atomic.Int64
	// keptCount counts the due objects that a manifest has protected. keptManifestKey is one such manifest.
	keptCount       atomic.Int64
	keptManifestKey atomic.Pointer[string]
	// unrelatedManifests maps a manifestVersion to the result of isUnrelated.
	unrelatedManifests sync.Map
}

func (p *pass) applyRules(ctx context.Context) error {
	now, isConfirmed := p.ReadConfirmedTime()
	if !isConfirmed {
		return errUnconfirmedClock
	}
	p.clusterTime = now
	actions := []struct {
		getAgeMs     ageGetter
		expirePrefix func(context.Context, string) error
	}{
		{getUploadAgeMs, p.abortUploads},
		{getObjectAgeMs, p.expireObjects},
		{getMarkerAgeMs, p.expireVersions},
	}
	for _, action := range actions {
		for _, prefix := range p.listPrefixes(action.getAgeMs) {
			err := action.expirePrefix(ctx, prefix)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// listPrefixes returns disjoint prefixes that cover the enabled rules with an action.
func (p *pass) listPrefixes(getAgeMs ageGetter) (disjoint []string) {
	var prefixes []string
	for _, rule := range p.bucket.Lifecycle.Rules {
		if !rule.IsDisabled && (getAgeMs(rule) > 0) {
			prefixes = append(prefixes, rule.Prefix)
		}
	}
	slices.Sort(prefixes)
	for _, prefix := range prefixes {
		if (len(disjoint) == 0) || !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint
}

// isDue reports whether a rule for key has an age that has elapsed since startTime.
func (p *pass) isDue(key string, startTime time.Time, getAgeMs ageGetter) bool {
	rule, age := p.bucket.Lifecycle.FindRule(key, getAgeMs)
	return (rule != nil) && !startTime.IsZero() && (p.clusterTime.Sub(startTime) > age)
}

// confirmRules fails unless the control group still has the rules. A recovery may have restored deleted ones.
func (p *pass) confirmRules(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, objectio.DefaultTimeout)
	defer cancel()
	view, err := p.Router.Refresh(ctx)
	switch {
	case err != nil:
		return err
	case clustermap.ActivityExpiry.IsSuspendedAnywhere(view.Groups()):
		return errUnconfirmedRecovery
	case view.Bucket(p.bucket.Id).GetEpoch() != p.bucket.Epoch:
		return errBucketChanged
	}
	p.confirmedEpoch = view.Epoch()
	return nil
}

func (p *pass) checkCachedRules() error {
	if p.Router.View().Bucket(p.bucket.Id).GetEpoch() != p.bucket.Epoch {
		return errBucketChanged
	}
	return nil
}

// admitRequests applies the rate limit.
func (p *pass) admitRequests(ctx context.Context, requestCount int) error {
	err := p.limiter.WaitN(ctx, requestCount)
	if err != nil {
		return err
	}
	return p.checkCachedRules()
}

// removeEntries calls remove for the due entries of one page, concurrently.
func removeEntries[Entry any](
	ctx context.Context, p *pass, entries []Entry, remove func(context.Context, Entry) error,
) error {
	if len(entries) == 0 {
		return nil
	}
	err := p.confirmRules(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for _, entry := range entries {
		group.Go(func() error { return remove(ctx, entry) })
	}
	return group.Wait()
}

func (p *pass) newWrite() *protocol.Write {
	id := p.Client.NewWriteID()
	return &protocol.Write{Id: id[:]}
}

// proposeCommand admits a command for its key. The shard refuses it once the bucket has changed after confirmRules.
func (p *pass) proposeCommand(ctx context.Context, command *protocol.Command) (*protocol.CommandResult, error) {
	err := p.admitRequests(ctx, 1)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, objectio.DefaultTimeout)
	defer cancel()
	command.BucketId = p.bucket.Id
	command.ExpiryEpoch = p.confirmedEpoch
	shardID := protocol.ComputeShardID(p.bucket.Id, command.Key, p.Router.View().Settings().ShardCount)
	message := &protocol.ProposeRequest{ShardId: shardID, Command: command}
	result := &protocol.CommandResult{}
	request := rpc.Request{Method: protocol.Method_PROPOSE, Message: message, Response: result}
	err = p.Router.CallGroup(ctx, shardID, request)
	// A failed condition is an outcome, so this code has no other cause.
	if protocol.GetCode(err) == protocol.Code_PRECONDITION_FAILED {
		return nil, errBucketChanged
	}
	return result, err
}

// sendRemoval proposes and counts one removal. isAbsent is false if its target has changed and still exists.
// The shard requires the rule's age in shard time too, since the wall-clock times of isDue may be wrong.
func (p *pass) sendRemoval(
	ctx context.Context, command *protocol.Command, getAgeMs ageGetter,
) (isAbsent bool, err error) {
	_, age := p.bucket.Lifecycle.FindRule(command.Key, getAgeMs)
	if age > anyAge {
		command.MinAgeMs = uint64(age.Milliseconds())
	}
	result, err := p.proposeCommand(ctx, command)
	outcome := result.GetOutcome()
	switch {
	case protocol.GetCode(err) == protocol.Code_UPLOAD_NOT_FOUND:
		return true, nil
	case protocol.GetCode(err) == protocol.Code_NOT_FOUND:
		// The target is younger than MinAgeMs.
		return false, nil
	case err != nil:
		return false, err
	case (outcome != nil) && (outcome.Kind != protocol.OutcomeKind_OUTCOME_KIND_COMMITTED):
		return (outcome.Kind == protocol.OutcomeKind_OUTCOME_KIND_PRECONDITION_FAILED) &&
			(outcome.PreviousVersion == 0), nil
	}
	p.removalCount.Add(1)
	p.removalCounter.Inc()
	return true, nil
}
