package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// recoveryCheck tells a change that a client has made from one that a recovery has made. It follows the lookups of the
// keys and fetches each site's map once, so it sees every recovery that has preceded them.
type recoveryCheck struct {
	mirror                       *Mirror
	ctx                          context.Context
	getSourceView, getTargetView func() (*clustermap.View, error)
}

// versionPredicate is isLostVersion or predatesRecovery.
type versionPredicate func(view *clustermap.View, bucket, key string, version uint64) bool

func findRecovery(view *clustermap.View, bucket, key string) *protocol.Recovery {
	shardID := protocol.ComputeShardID(view.BucketByName(bucket).GetId(), key, view.Settings().ShardCount)
	return view.Group(shardID).GetRecovery()
}

// predatesRecovery reports whether a version was committed before the latest recovery of its shard.
func predatesRecovery(view *clustermap.View, bucket, key string, version uint64) bool {
	return (version != 0) && (version < findRecovery(view, bucket, key).GetFirstIndex())
}

// isLostVersion reports whether a recovery of its shard may have lost a version.
func isLostVersion(view *clustermap.View, bucket, key string, version uint64) bool {
	return (version != 0) && findRecovery(view, bucket, key).MayHaveLostEntry(version)
}

func (m *Mirror) newRecoveryCheck(ctx context.Context) *recoveryCheck {
	fetchOnce := func(site string, fetchView func(context.Context) (*clustermap.View, error)) func() (
		*clustermap.View, error,
	) {
		return sync.OnceValues(func() (*clustermap.View, error) {
			view, err := fetchView(ctx)
			if err != nil {
				return nil, lookupError{wrapSiteError(site, err)}
			}
			return view, nil
		})
	}
	return &recoveryCheck{
		mirror: m, ctx: ctx,
		getSourceView: fetchOnce("source", m.fetchSourceView), getTargetView: fetchOnce("target", m.target.fetchView),
	}
}

// fetchSourceView fails if the bucket is not the one that the stamps name.
func (m *Mirror) fetchSourceView(ctx context.Context) (*clustermap.View, error) {
	view, err := m.source.RefreshView(ctx)
	if err != nil {
		return nil, err
	}
	bucket, err := objectio.FindBucket(view, m.options.Bucket)
	if (err == nil) && (computeOriginAt(m.clusterID, bucket.Name, bucket.CreatedUnixMs) != m.origin) {
		err = fmt.Errorf("%w: bucket %q was deleted and created again", objectio.ErrUnavailable, bucket.Name)
	}
	return view, err
}

// checkNotLost fails with errSourceIsOlder if the source has lost the version of which object is a copy. The writer of
// its next version has then never seen that one.
func (r *recoveryCheck) checkNotLost(object targetObject) error {
	view, err := r.getSourceView()
	if (err == nil) && isLostVersion(view, r.mirror.options.Bucket, object.Key, object.stamp.version) {
		return errSourceIsOlder
	}
	return err
}

// checkNotAtRisk fails with errSourceIsOlder if a recovery may be the reason why the source lacks the version of which
// object is a copy. v0.5.0 has dropped the records of earlier recoveries, so each version before the latest one counts.
func (r *recoveryCheck) checkNotAtRisk(object targetObject) error {
	m := r.mirror
	view, err := r.getSourceView()
	if err != nil {
		return err
	}
	visitManifest := func(ctx context.Context, key string, visit func(runs.ManifestFile) error) error {
		_, err := m.visitTargetManifest(ctx, key, visit)
		return err
	}
	lookUpVersions := func(keys []string) (versions []uint64, _ error) {
		files, err := m.target.lookUpObjects(r.ctx, keys)
		for _, file := range files {
			versions, err = append(versions, file.stamp.getVersionAt(m.origin)), cmp.Or(err, file.err)
		}
		return versions, wrapSiteError("target", err)
	}
	search := recoverySearch{r, view, predatesRecovery, visitManifest, lookUpVersions}
	isAtRisk, err := search.findAffectedVersion(object.Key, object.stamp.version)
	if isAtRisk {
		return errSourceIsOlder
	}
	return err
}

// checkOriginalIsLost concerns a key that the target lacks. It fails with errDeletedOriginal if source is a copy of the
// target's own version, unless a recovery of the target has lost that. It fails with errMissingOriginal if that is
// unknown.
func (r *recoveryCheck) checkOriginalIsLost(source objectio.ObjectInfo) error {
	m := r.mirror
	originalVersion := m.getOriginalVersion(source)
	if originalVersion == 0 {
		return nil
	}
	view, err := r.getTargetView()
	if err != nil {
		return err
	}
	lookUpVersions := func(keys []string) (versions []uint64, _ error) {
		files, err := m.lookUpSource(r.ctx, keys, objectio.LookupBatchOptions{IncludesMetadata: true})
		for _, file := range files {
			versions = append(versions, m.getOriginalVersion(file.Info))
		}
		return versions, err
	}
	objection := errDeletedOriginal
	isKnownLost := func(view *clustermap.View, bucket, key string, version uint64) bool {
		if (version != 0) && findRecovery(view, bucket, key).IsEntryLossUnknown(version) {
			objection = errMissingOriginal
			return false
		}
		return isLostVersion(view, bucket, key, version)
	}
	search := recoverySearch{r, view, isKnownLost, m.visitSourceManifest, lookUpVersions}
	isLost, err := search.findAffectedVersion(source.Key, originalVersion)
	if (err == nil) && !isLost {
		return objection
	}
	return err
}

// findReclaimedObjects reports for each of objects whether a recovery of the target has left it without its fragments.
func (m *Mirror) findReclaimedObjects(ctx context.Context, objects []targetObject) ([]bool, error) {
	isReclaimed := make([]bool, len(objects))
	group, ctx := errgroup.WithContext(objectio.WithSharedReadTimeout(ctx))
	group.SetLimit(maxRequestCount)
	for index, object := range objects {
		if object.mayBeReclaimed {
			group.Go(func() (err error) {
				isReclaimed[index], err = m.target.isReclaimed(ctx, object)
				// Another process may have just rewritten it. The caller then looks it up again.
				if errors.Is(err, objectio.ErrPreconditionFailed) || errors.Is(err, objectio.ErrNotFound) {
					isReclaimed[index], err = true, nil
				}
				return err
			})
		}
	}
	return isReclaimed, group.Wait()
}

// recoverySearch examines a copy at one site, whose original belongs to the site of view.
type recoverySearch struct {
	*recoveryCheck
	view       *clustermap.View
	isAffected versionPredicate
	// visitManifest reads a copy. lookUpVersions returns the original version of the copy of each key, or 0.
	visitManifest  func(ctx context.Context, key string, visit func(runs.ManifestFile) error) error
	lookUpVersions func(keys []string) ([]uint64, error)
}

// findAffectedVersion applies isAffected to a version and, if it is a manifest, to its files:
// a recovery unpublishes each run that has lost a file, whichever shard holds its manifest.
func (s recoverySearch) findAffectedVersion(key string, version uint64) (isFound bool, _ error) {
	bucket := s.mirror.options.Bucket
	isFound = s.isAffected(s.view, bucket, key, version)
	if isFound || !runfence.IsManifestKey(key) || (s.view.GetRecoveryEpoch() == 0) {
		return isFound, nil
	}
	directory := strings.TrimSuffix(key, runs.ManifestName)
	// No recovery up to this epoch can have unpublished the manifest, whose versions may be those of another cluster.
	var precedingEpoch uint64
	if !predatesRecovery(s.view, bucket, key, version) {
		precedingEpoch = findRecovery(s.view, bucket, key).GetEpoch()
	}
	var keys []string
	checkStamps := func() error {
		versions, err := s.lookUpVersions(keys)
		for index, version := range versions {
			isFound = isFound || s.isAffected(s.view, bucket, keys[index], version)
		}
		keys = slices.Delete(keys, 0, len(keys))
		return err
	}
	err := s.visitManifest(s.ctx, key, func(file runs.ManifestFile) error {
		// A file may have a later stamp, and a manifest that a tool has copied lists the versions of other keys.
		fileKey := directory + file.Path
		recovery := findRecovery(s.view, bucket, fileKey)
		if recovery.GetEpoch() > precedingEpoch {
			isFound = isFound || s.isAffected(s.view, bucket, fileKey, file.Version)
		}
		if !isFound && (len(fileKey) <= objectio.MaxKeyBytes) && (recovery != nil) {
			keys = append(keys, fileKey)
		}
		if len(keys) == runWindowCount {
			return checkStamps()
		}
		return nil
	})
	if (err == nil) && !isFound && (len(keys) > 0) {
		err = checkStamps()
	}
	return isFound, err
}
