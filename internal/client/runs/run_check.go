package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// maxConcurrentRunChecks bounds the manifests in memory.
	maxConcurrentRunChecks = 4
	renamedManifestInfix   = ".incomplete-"
	maxVersionDigitCount   = len("18446744073709551615")
)

// multipartCheck selects how a multipart file is compared with its manifest. Only a read shows its content.
type multipartCheck int

const (
	compareMultipartContent multipartCheck = iota
	compareMultipartSize
)

// RecoveredRun describes a manifest that CheckRecoveredRuns has renamed, could not check, or has kept
// without its files.
type RecoveredRun struct {
	Bucket      string `json:"bucket"`
	ManifestKey string `json:"manifest_key"`
	Problem     string `json:"problem"`
	// NewKey is empty if the manifest remains at ManifestKey.
	NewKey string `json:"new_key,omitempty"`
	// IsUnreadable means that the check has failed for this manifest.
	IsUnreadable bool `json:"is_unreadable,omitempty"`
}

// CheckRecoveredRuns renames each current manifest that may lack a file because of a recovery.
// It needs the node credential, and may call report concurrently.
// If a manifest or a file that it must compare is unreadable, it checks the other runs and fails with ErrUnreadable.
func (c *Client) CheckRecoveredRuns(ctx context.Context, report func(RecoveredRun)) error {
	return c.checkRuns(protocol.WithRunCheck(ctx), compareMultipartContent, c.renameManifest, report)
}

// ListIncompleteRuns returns BUCKET/KEY of each manifest that precedes the latest recovery and that
// CheckRecoveredRuns would rename, in order. It changes nothing.
// It compares multipart files only by size, since CheckRecoveredRuns has read them.
func (c *Client) ListIncompleteRuns(ctx context.Context) ([]string, error) {
	var mutex sync.Mutex
	var names []string
	recordManifest := func(ctx context.Context, bucket string, manifest runfence.Object) (string, error) {
		// A removal of the whole run may have begun since the manifest was read.
		info, err := c.objects.Stat(ctx, bucket, manifest.Key)
		if err != nil {
			return "", err
		}
		mayBeRecoveredLater := func(group *protocol.Group) bool {
			unixMs := group.Recovery.GetUnixMs()
			return group.HasUnconfirmedRecovery() && ((unixMs == 0) || (unixMs >= info.ModifiedAt.UnixMilli()))
		}
		if (info.Version == manifest.Version) &&
			slices.ContainsFunc(c.objects.GetRouter().View().Groups(), mayBeRecoveredLater) {
			mutex.Lock()
			defer mutex.Unlock()
			names = append(names, bucket+"/"+manifest.Key)
		}
		return "", nil
	}
	err := c.checkRuns(ctx, compareMultipartSize, recordManifest, func(RecoveredRun) {})
	slices.Sort(names)
	return names, err
}

// incompleteRunHandler is called concurrently for the manifests that lack a file. It returns RecoveredRun.NewKey.
// ErrPreconditionFailed and ErrNotFound mean that the manifest has changed.
type incompleteRunHandler func(ctx context.Context, bucket string, manifest runfence.Object) (string, error)

func (c *Client) checkRuns(
	ctx context.Context, mode multipartCheck, handle incompleteRunHandler, report func(RecoveredRun),
) error {
	var unreadableCount atomic.Int64
	countAndReport := func(run RecoveredRun) {
		if run.IsUnreadable {
			unreadableCount.Add(1)
		}
		report(run)
	}
	// One unreadable run fails the check, so further timeouts would only withhold the manifests for longer.
	ctx = objectio.WithSharedReadTimeout(ctx)
	view, err := c.objects.RefreshView(ctx)
	if err != nil {
		return err
	}
	for _, bucket := range view.Buckets() {
		if bucket.IsDeleted {
			continue
		}
		err := c.checkBucketRuns(ctx, bucket.Name, mode, handle, countAndReport)
		if (err != nil) && !errors.Is(err, objectio.ErrBucketNotFound) {
			return err
		}
	}
	if unreadableCount.Load() > 0 {
		return fmt.Errorf("%w: %d runs cannot be read, and all others are checked; start every storage server, "+
			"wait until 'cpstore status' shows that no shard is searching, and remove the objects that stay unreadable",
			objectio.ErrUnreadable, unreadableCount.Load())
	}
	return nil
}

// checkBucketRuns checks the longest keys first, since a nested manifest may be a file of an enclosing run.
func (c *Client) checkBucketRuns(
	ctx context.Context, bucket string, mode multipartCheck, handle incompleteRunHandler, report func(RecoveredRun),
) error {
	var manifests []runfence.Object
	for entry, err := range c.objects.List(ctx, bucket, objectio.ListOptions{}) {
		if err != nil {
			return err
		}
		if runfence.IsManifestKey(entry.Key) {
			manifests = append(manifests, objectio.NewObservedObject(entry))
		}
	}
	slices.SortFunc(manifests, func(a, b runfence.Object) int { return cmp.Compare(len(b.Key), len(a.Key)) })
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentRunChecks)
	for index, manifest := range manifests {
		checks.Go(func() error { return c.checkRecoveredRun(ctx, bucket, manifest, mode, handle, report) })
		if (index+1 < len(manifests)) && (len(manifests[index+1].Key) == len(manifest.Key)) {
			continue
		}
		err := checks.Wait()
		if err != nil {
			return err
		}
	}
	return nil
}

// checkRecoveredRun repeats the check if the manifest is written or renewed meanwhile.
func (c *Client) checkRecoveredRun(
	ctx context.Context, bucket string, manifest runfence.Object, mode multipartCheck, handle incompleteRunHandler,
	report func(RecoveredRun),
) error {
	for manifest.Version != 0 {
		run, err := c.readCurrentRun(ctx, bucket, manifest.Key)
		var missingFiles []*ManifestFile
		// A run that was copied through S3 may lack the content type.
		if (err == nil) && (len(run.Manifest.Files) > 0) {
			missingFiles, err = c.checkRunFiles(ctx, run, mode)
		}
		var isEnclosedFile bool
		if (err == nil) && (len(missingFiles) > 0) && !GetManifestOrigin(run.ManifestInfo).IsPublished() {
			isEnclosedFile, err = c.isFileOfEnclosingRun(ctx, run)
		}
		result := RecoveredRun{Bucket: bucket, ManifestKey: manifest.Key, IsUnreadable: isContentUnreadable(err)}
		if result.IsUnreadable || errors.Is(err, errLaterFormat) {
			result.Problem = err.Error()
			report(result)
			return nil
		}
		if (err != nil) || (len(missingFiles) == 0) {
			return err
		}
		if isEnclosedFile {
			result.Problem = "it is a file of an enclosing run"
			report(result)
			return nil
		}
		// Publish makes its manifests immutable.
		if !run.ManifestInfo.IsImmutable && (len(missingFiles) == len(run.Manifest.Files)) {
			result.Problem = "it is a copy, and none of its files is present"
			report(result)
			return nil
		}
		result.Problem = fmt.Sprintf("%d of %d files are absent or have other content, such as %q",
			len(missingFiles), len(run.Manifest.Files), missingFiles[0].Path)
		result.NewKey, err = handle(ctx, bucket, manifest)
		if err == nil {
			report(result)
		}
		if !errors.Is(err, objectio.ErrPreconditionFailed) && !errors.Is(err, objectio.ErrNotFound) {
			return err
		}
		page, err := c.objects.ListPage(ctx, bucket, objectio.ListOptions{Prefix: manifest.Key, Limit: 1})
		if (err != nil) || (len(page.Entries) == 0) || (page.Entries[0].Key != manifest.Key) {
			return err
		}
		observed := objectio.NewObservedObject(page.Entries[0])
		if observed == manifest {
			return fmt.Errorf("%w: cannot rename %q to %q in bucket %q",
				objectio.ErrPreconditionFailed, manifest.Key, result.NewKey, bucket)
		}
		manifest = observed
	}
	return nil
}

// isFileOfEnclosingRun reports whether a current run above run lists its manifest, but not all of its files.
func (c *Client) isFileOfEnclosingRun(ctx context.Context, run RunInfo) (bool, error) {
	for directory := range runfence.ListDirectories(run.ManifestInfo.Key) {
		key := directory + ManifestName
		if key == run.ManifestInfo.Key {
			break
		}
		outer, err := c.readCurrentRun(ctx, run.ManifestInfo.Bucket, key)
		if err != nil {
			return false, fmt.Errorf("it may be a file of the run of %q: %w", key, err)
		}
		if len(outer.Manifest.Files) == 0 {
			continue
		}
		enclosingRun := newPlannedRun(newCurrentEntry(outer.ManifestInfo), outer.Manifest.Files)
		if isListedWithoutAllFiles(run, []plannedRun{enclosingRun}) {
			return true, nil
		}
	}
	return false, nil
}

func isContentUnreadable(err error) bool {
	return errors.Is(err, objectio.ErrUnreadable) || errors.Is(err, objectio.ErrChecksumMismatch)
}

// mayRecoveryAffect reports whether a recovery may have lost a write of file, or a delete of the manifest that lists
// it. Otherwise only a user can have made them differ. A nested manifest may also have been renamed by the check.
func (c *Client) mayRecoveryAffect(manifest objectio.ObjectInfo, file *ManifestFile) bool {
	view := c.objects.GetRouter().View()
	bucketID := view.BucketByName(manifest.Bucket).GetId()
	isRecovered := func(key string) bool {
		return view.Group(protocol.ComputeShardID(bucketID, key, view.Settings().ShardCount)).HasUnconfirmedRecovery()
	}
	fileKey := getManifestDirectory(manifest.Key) + file.Path
	return isRecovered(manifest.Key) || isRecovered(fileKey) || runfence.IsManifestKey(fileKey)
}

// checkRunFiles returns the files that run is known to lack, or none unless a recovery may be the cause for one of
// them. A retained version does not count, since a recovery may have lost the delete of the manifest that preceded it.
// With compareMultipartContent, it reads the unverified files until one differs or is unreadable.
func (c *Client) checkRunFiles(ctx context.Context, run RunInfo, mode multipartCheck) ([]*ManifestFile, error) {
	missingFiles, unverifiedFiles, err := c.listMissingFiles(ctx, run)
	mayBeAffected := func(file *ManifestFile) bool { return c.mayRecoveryAffect(run.ManifestInfo, file) }
	if (err != nil) || slices.ContainsFunc(missingFiles, mayBeAffected) {
		return missingFiles, err
	}
	for _, file := range unverifiedFiles {
		if (mode == compareMultipartSize) || !mayBeAffected(&file.ManifestFile) {
			continue
		}
		key := file.stored.Key
		verifier := newContentVerifier(file.ManifestFile, objectio.DigestSelection{})
		err := c.readRunFile(ctx, run.ManifestInfo.Bucket, key, verifier, io.Discard)
		switch {
		case errors.Is(err, objectio.ErrVersionChanged):
			return []*ManifestFile{&file.ManifestFile}, nil
		case isContentUnreadable(err):
			return nil, fmt.Errorf("compare the multipart object %q with the manifest: %w", key, err)
		case err != nil:
			return nil, err
		}
	}
	return nil, nil
}

// getRenamedKeyFormat returns the prefix of the new keys of a manifest, and the base of the version that follows it.
// The short form is no longer than manifestKey, since 12 digits of base 36 hold every version below 2^62.
func getRenamedKeyFormat(manifestKey string) (prefix string, base int) {
	if len(manifestKey)+len(renamedManifestInfix)+maxVersionDigitCount > protocol.MaxKeyBytes {
		return getManifestDirectory(manifestKey) + "~", 36
	}
	return manifestKey + renamedManifestInfix, 10
}

// findRenamedRun returns the run of a copy that renameManifest has made of manifestKey, or ErrNotFound.
func (c *Client) findRenamedRun(ctx context.Context, bucket, manifestKey string) (RunInfo, error) {
	prefix, _ := getRenamedKeyFormat(manifestKey)
	for entry, err := range c.objects.List(ctx, bucket, objectio.ListOptions{Prefix: prefix}) {
		if err != nil {
			return RunInfo{}, err
		}
		run, err := c.readCurrentRun(ctx, bucket, entry.Key)
		if (err != nil) || hasManifestContentType(run.ManifestInfo) {
			return run, err
		}
	}
	return RunInfo{}, objectio.ErrNotFound
}

// renameManifest copies a manifest to newKey, and then deletes it unless it has changed since it was observed.
func (c *Client) renameManifest(ctx context.Context, bucket string, manifest runfence.Object) (newKey string, _ error) {
	prefix, base := getRenamedKeyFormat(manifest.Key)
	newKey = prefix + strconv.FormatUint(manifest.Version, base)
	source := objectio.ObjectInfo{Bucket: bucket, Key: manifest.Key, Version: manifest.Version}
	_, err := c.copyManifest(ctx, source, newKey, objectio.Condition{})
	if err == nil {
		_, err = c.objects.Delete(
			ctx, bucket, manifest.Key, objectio.DeleteOptions{Condition: objectio.NewUnchangedCondition(manifest)},
		)
	}
	return newKey, err
}

// copyManifest puts the bytes and attributes of a current version at newKey, with ManifestContentType.
func (c *Client) copyManifest(
	ctx context.Context, source objectio.ObjectInfo, newKey string, condition objectio.Condition,
) (objectio.ObjectInfo, error) {
	reader, err := c.objects.Get(ctx, source.Bucket, source.Key, objectio.GetOptions{IfVersion: source.Version})
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	defer reader.Close()
	attributes := reader.Info()
	systemMetadata := maps.Collect(maps.All(attributes.SystemMetadata))
	systemMetadata["Content-Type"] = ManifestContentType
	return c.objects.Put(ctx, source.Bucket, newKey, reader, objectio.PutOptions{
		Condition: condition, Size: attributes.Size, IsImmutable: true, TagsSourceVersion: condition.IfVersion,
		SystemMetadata: systemMetadata, UserMetadata: attributes.UserMetadata, Tags: attributes.Tags,
	})
}
