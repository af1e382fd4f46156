package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	defaultRequestTimeout = 30 * time.Second
	// maxSnapshotCount bounds the snapshots that are read at a time, and so the unfinished copies in the directory.
	maxSnapshotCount = 4
	// logBufferBytes is divided among the groups, each of which has one log request at a time. A group without a
	// leader therefore delays no other.
	logBufferBytes = 64 << 20
)

// Options configures Run.
type Options struct {
	// Router must have an administrator key.
	Router    *routing.Router
	FS        vfs.FS
	Directory string
	// ShouldFollow keeps the backup current until the context ends.
	ShouldFollow bool
	// RequestTimeout is how long each request is retried; the default is 30 s. With ShouldFollow, it applies only to
	// the first request, after which the backup waits for the cluster without a limit.
	RequestTimeout time.Duration
	// OnProgress, if set, is called after each change of the Progress. Calls do not overlap.
	OnProgress func(Progress)
	// Logger, if set, receives the failures that are retried.
	Logger *slog.Logger
}

// Progress counts the work of one Run.
type Progress struct {
	// DoneGroupCount counts the groups that have been brought up to date at least once.
	DoneGroupCount  int
	TotalGroupCount int
	ReceivedBytes   int64
}

// runner is the state of one Run.
type runner struct {
	Options
	genesisID     uint64
	maxLogBytes   uint32
	directory     *directory
	snapshotSlots *semaphore.Weighted
	verifierSlots *semaphore.Weighted
	// copiers has one element for each shard, followed by that of the control group.
	copiers    []*groupCopier
	failureLog rate.Sometimes

	progressMutex sync.Mutex
	progress      Progress
}

// Run brings the backup in a directory up to date, and creates it if necessary. It reads only the log of a group whose
// earlier copy is intact and recent. After a failure or a crash, the directory holds every copy that was completed.
//
// With ShouldFollow, Run returns only when ctx ends, the directory fails or the cluster refuses the backup.
func Run(ctx context.Context, options Options) error {
	options.RequestTimeout = cmp.Or(options.RequestTimeout, defaultRequestTimeout)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	identity, err := readIdentity(ctx, options)
	if err != nil {
		return err
	}
	directory, err := openDirectory(options.FS, options.Directory, identity)
	if err != nil {
		return err
	}
	defer directory.lock.Close()
	r := newRunner(options, directory)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	if options.ShouldFollow {
		r.RequestTimeout = followRequestTimeout
		tasks.Go(func() error { return directory.runManifestWriter(ctx, minManifestInterval) })
		for _, copier := range r.copiers {
			tasks.Go(func() error { return copier.followGroup(ctx, tasks) })
		}
	} else {
		tasks.Go(func() error { return directory.runManifestWriter(ctx, 0) })
		tasks.Go(func() error {
			defer cancel()
			return r.copyGroups(ctx)
		})
	}
	return tasks.Wait()
}

// readIdentity checks that the router's cluster can be backed up, and returns the manifest of an empty backup.
func readIdentity(ctx context.Context, options Options) (Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, options.RequestTimeout)
	defer cancel()
	view, err := options.Router.Refresh(ctx)
	if err != nil {
		return Manifest{}, err
	}
	// A map always has an administrator key, so one without keys was redacted.
	if len(view.Keys()) == 0 {
		return Manifest{}, protocol.Errorf(protocol.Code_PERMISSION_DENIED, "a backup requires an administrator key")
	}
	return Manifest{
		ClusterID: options.Router.GetClusterID(), GenesisID: view.GenesisID(),
		ShardCount: view.Settings().ShardCount, Groups: map[protocol.GroupID]Group{},
	}, nil
}

func newRunner(options Options, directory *directory) *runner {
	manifest := directory.newReader().Manifest
	r := &runner{
		Options: options, directory: directory,
		genesisID: manifest.GenesisID, maxLogBytes: logBufferBytes / (manifest.ShardCount + 1),
		snapshotSlots: semaphore.NewWeighted(maxSnapshotCount), verifierSlots: semaphore.NewWeighted(1),
		failureLog: rate.Sometimes{Interval: followRequestTimeout},
	}
	for _, groupID := range manifest.listGroupIDs() {
		copier := &groupCopier{runner: r, groupID: groupID}
		copier.current.Group = manifest.Groups[groupID]
		r.copiers = append(r.copiers, copier)
	}
	r.progress.TotalGroupCount = len(r.copiers)
	return r
}

// copyGroups copies every group once. A group that fails does not keep the others from being saved.
func (r *runner) copyGroups(ctx context.Context) error {
	failures := make([]error, len(r.copiers))
	runStep := func(firstIndex, endIndex int, step func(*groupCopier, context.Context) error) {
		var steps sync.WaitGroup
		for index := firstIndex; index < endIndex; index++ {
			if failures[index] == nil {
				steps.Go(func() { failures[index] = r.copiers[index].wrapError(step(r.copiers[index], ctx)) })
			}
		}
		steps.Wait()
	}
	shardCount := len(r.copiers) - 1
	runStep(0, shardCount+1, (*groupCopier).copyGroup)
	// The snapshots may be hours apart, so the logs are read again. The control group comes last, so that its copy
	// has every bucket and disk that the shards refer to.
	runStep(0, shardCount, (*groupCopier).refreshCopy)
	runStep(shardCount, shardCount+1, (*groupCopier).copyGroup)
	runStep(0, shardCount, (*groupCopier).reportCurrentCopy)
	return cmp.Or(ctx.Err(), joinGroupErrors(failures))
}

func (r *runner) addProgress(groupCount, byteCount int) {
	r.progressMutex.Lock()
	defer r.progressMutex.Unlock()
	r.progress.DoneGroupCount += groupCount
	r.progress.ReceivedBytes += int64(byteCount)
	if r.OnProgress != nil {
		r.OnProgress(r.progress)
	}
}

func (c *groupCopier) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("back up %s: %w", formatGroupName(c.groupID), err)
}

// isRetryable reports whether err comes from a fault of the cluster, as opposed to a refusal or a local failure.
func isRetryable(err error) bool {
	failure, isRemote := errors.AsType[*protocol.Error](err)
	switch failure.GetCode() {
	case protocol.Code_UNAUTHENTICATED, protocol.Code_PERMISSION_DENIED, protocol.Code_PRECONDITION_FAILED:
		return false
	default:
		return isRemote
	}
}
