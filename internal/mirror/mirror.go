// Package mirror copies a bucket to another cluster or to an S3 store; see docs/guide/mirror.md.
//
// It keeps no record of its progress. Listings and watches only name the keys to compare. For each key, it reads the
// target's state, then the source's, and writes on the condition that the target is unchanged. So any number of
// processes may run, pause and restart, and no key goes back to an older version.
//
// decideAction finds what a key needs, checkReplaceable whether that may destroy what the target has, and a Target
// executes it.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// DefaultCompareInterval is that of Options.CompareInterval.
const DefaultCompareInterval = 24 * time.Hour

// Options are the options of New.
type Options struct {
	// Prefix names a directory, or is empty.
	Bucket, Prefix string
	// ReplacesConflicts overwrites a mutable object that the mirror has not written, and logs that.
	ReplacesConflicts bool
	// AdoptsEqualObjects rewrites an equal object that the mirror has not written, so that it has a stamp.
	AdoptsEqualObjects bool
	// DeleteDelay, if positive, deletes a copy once the source has lacked its content for that long.
	DeleteDelay time.Duration
	// StateDirectory, if set, keeps the starts of those delays across restarts.
	StateDirectory string
	// BytesPerSecond, if positive, limits the content that is read.
	BytesPerSecond int64
	// If ShareCount is positive, the mirror handles the keys of one share. ShareIndex counts from 0.
	ShareIndex, ShareCount int
	// CompareInterval is the pause between the comparisons of all keys in Follow.
	CompareInterval time.Duration
	Logger          *slog.Logger
}

// Mirror copies one bucket or directory. It serves one call of CatchUp or Follow.
type Mirror struct {
	options   Options
	source    *objectio.Client
	clusterID string
	target    Target
	// origin and targetBucket are set by openBuckets.
	origin       uint64
	targetBucket targetBucket
	isFollowing  bool

	// queueCapacity is maxQueuedKeyCount, except in tests.
	queueCapacity int64
	status        *status
	locks         keyLocks
	bandwidth     *rate.Limiter
	outageWarning rate.Sometimes
	// These bound the memory of the batches, of the objects that are copied alone, and of the runs.
	batchBudget, readBudget, shortStreamBudget, longStreamBudget, runBudget *semaphore.Weighted
	readWindow                                                              objectio.PackWindow
	// readTurn lets one batch at a time start its reads. If all shared the link, they would end together,
	// and leave it idle while they are written.
	readTurn *semaphore.Weighted
	// absenceTimes maps the result of hashCopy to the Unix time in ms at which a sweep first found it obsolete.
	absenceTimes map[uint64]int64
}

// New returns a Mirror, which must be closed. It does not close target.
func New(source objectio.Config, target Target, options Options) (*Mirror, error) {
	client, err := newClient(source)
	if err != nil {
		return nil, err
	}
	options.Prefix = strings.TrimRight(options.Prefix, "/")
	if options.Prefix != "" {
		options.Prefix += "/"
	}
	options.CompareInterval = cmp.Or(options.CompareInterval, DefaultCompareInterval)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	m := &Mirror{
		options: options, source: client, clusterID: source.ClusterID, target: target, queueCapacity: maxQueuedKeyCount,
		status: newStatus(client.GetRouter().ReadTime, options.Logger), bandwidth: rate.NewLimiter(rate.Inf, 0),
		batchBudget: semaphore.NewWeighted(batchBudgetBytes), runBudget: semaphore.NewWeighted(runBudgetBytes),
		readBudget:        semaphore.NewWeighted(readBudgetBytes),
		readTurn:          semaphore.NewWeighted(1),
		shortStreamBudget: semaphore.NewWeighted(maxStreamCount * maxStreamWeightBytes),
		longStreamBudget:  semaphore.NewWeighted(maxStreamCount * maxStreamWeightBytes),
		outageWarning:     rate.Sometimes{Interval: time.Minute},
	}
	if options.BytesPerSecond > 0 {
		m.bandwidth = rate.NewLimiter(rate.Limit(options.BytesPerSecond), bandwidthBurstBytes)
	}
	return m, nil
}

// Close closes the connections to the source.
func (m *Mirror) Close() error { return m.source.Close() }

// GetStatus may be called at any time.
func (m *Mirror) GetStatus() Status { return m.status.getSnapshot() }

// CatchUp copies everything that the source holds at its start. If keys remain, it lists them in a *runs.RunError,
// which holds ErrPreconditionFailed if they are all conflicts.
func (m *Mirror) CatchUp(ctx context.Context) error {
	ctx = prepareContext(ctx)
	err := m.openBuckets(ctx)
	if err == nil {
		err = m.compareAll(ctx, false)
	}
	if (err == nil) && (m.options.DeleteDelay > 0) {
		err = m.sweepTarget(ctx)
	}
	if err == nil {
		err = m.retryProblems(ctx)
	}
	if err != nil {
		return err
	}
	return m.status.describeProblems()
}

func prepareContext(ctx context.Context) context.Context {
	return objectio.WithTransferWindow(admission.WithoutQueueBound(ctx))
}

func (m *Mirror) openBuckets(ctx context.Context) error {
	bucket, err := m.source.GetBucket(ctx, m.options.Bucket)
	if err != nil {
		return wrapSiteError("source", err)
	}
	m.origin = computeOrigin(m.clusterID, bucket)
	m.targetBucket, err = m.target.openBucket(ctx, bucket, m.options.Prefix)
	if (err == nil) && (m.targetBucket.origin == m.origin) {
		return fmt.Errorf("%w: the source and the target are the same cluster, %q",
			objectio.ErrInvalidArgument, m.clusterID)
	}
	return wrapSiteError("target", err)
}

func wrapSiteError(site string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("at the %s: %w", site, err)
}

func (m *Mirror) isOwnKey(key string) bool {
	return (m.options.ShareCount <= 1) ||
		(xxh3.HashString(key)%uint64(m.options.ShareCount) == uint64(m.options.ShareIndex))
}

// isFatal reports whether err concerns every key, and needs an operator.
func isFatal(err error) bool {
	return errors.Is(err, objectio.ErrUnauthenticated) || errors.Is(err, objectio.ErrBucketNotFound) ||
		errors.Is(err, errConditionsIgnored)
}

// isRace reports whether err may be due to a concurrent change of the key, at either site.
func isRace(err error) bool {
	return !isConflict(err) && (errors.Is(err, objectio.ErrPreconditionFailed) ||
		errors.Is(err, objectio.ErrNotFound) || errors.Is(err, objectio.ErrUploadNotFound))
}

// isOutage reports whether err may end by itself.
func isOutage(err error) bool {
	for _, sentinel := range []error{
		objectio.ErrUnavailable, objectio.ErrOutcomeUnknown, objectio.ErrAttemptExpired, objectio.ErrWriteAborted,
		objectio.ErrUnreadable, objectio.ErrReadLeaseExpired,
	} {
		if errors.Is(err, sentinel) {
			return true
		}
	}
	return false
}
