package expiry

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const maxConcurrentRequests = 128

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

	removalCount atomic.Int64
	// keptCount counts the due objects that a manifest has protected. keptManifestKey is one such manifest.
	keptCount       atomic.Int64
	keptManifestKey atomic.Pointer[string]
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
	ctx, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
	defer cancel()
	view, err := p.Router.Refresh(ctx)
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(view.Groups(), (*protocol.Group).HasUnconfirmedRecovery):
		return errUnconfirmedRecovery
	}
	return p.checkCachedRules()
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

// sendRemoval admits and counts one removal. isRemoved is false if its target has changed since it was read.
func (p *pass) sendRemoval(ctx context.Context, send func() error) (isRemoved bool, err error) {
	err = p.admitRequests(ctx, 1)
	if err == nil {
		err = send()
	}
	switch {
	case errors.Is(err, client.ErrPreconditionFailed), errors.Is(err, client.ErrNotFound),
		errors.Is(err, client.ErrUploadNotFound):
		return false, nil
	case err != nil:
		return false, err
	}
	p.removalCount.Add(1)
	p.removalCounter.Inc()
	return true, nil
}
