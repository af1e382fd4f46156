package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxConcurrentRunChecks bounds the manifests in memory.
const maxConcurrentRunChecks = 4

// RecoveredRun is for cpstore's own commands, and not part of the supported API. It describes a manifest that
// CheckRecoveredRuns has renamed or could not check.
type RecoveredRun struct {
	Bucket      string `json:"bucket"`
	ManifestKey string `json:"manifest_key"`
	Problem     string `json:"problem"`
	// NewKey is empty if the manifest is unreadable, and so remains at ManifestKey.
	NewKey string `json:"new_key,omitempty"`
}

// CheckRecoveredRuns is for cpstore's own commands, and not part of the supported API. It renames each current
// manifest that lacks a file, and needs the node credential. It may call report concurrently.
func (c *Client) CheckRecoveredRuns(ctx context.Context, report func(RecoveredRun)) error {
	ctx = protocol.WithRunCheck(ctx)
	view, err := c.refreshView(ctx)
	if err != nil {
		return err
	}
	for _, bucket := range view.Buckets() {
		if bucket.IsDeleted {
			continue
		}
		err := c.checkBucketRuns(ctx, bucket.Name, report)
		if (err != nil) && !errors.Is(err, ErrBucketNotFound) {
			return err
		}
	}
	return nil
}

// checkBucketRuns checks the longest keys first, since a nested manifest may be a file of an enclosing run.
func (c *Client) checkBucketRuns(ctx context.Context, bucket string, report func(RecoveredRun)) error {
	var manifests []runfence.Object
	for entry, err := range c.List(ctx, bucket, ListOptions{}) {
		if err != nil {
			return err
		}
		if runfence.IsManifestKey(entry.Key) {
			manifests = append(manifests, newObservedObject(entry))
		}
	}
	slices.SortFunc(manifests, func(a, b runfence.Object) int { return cmp.Compare(len(b.Key), len(a.Key)) })
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentRunChecks)
	for index, manifest := range manifests {
		checks.Go(func() error { return c.checkRecoveredRun(ctx, bucket, manifest, report) })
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
	ctx context.Context, bucket string, manifest runfence.Object, report func(RecoveredRun),
) error {
	for manifest.Version != 0 {
		run, err := c.readCurrentRun(ctx, bucket, manifest.Key)
		if errors.Is(err, ErrUnreadable) || errors.Is(err, ErrChecksumMismatch) || errors.Is(err, errLaterFormat) {
			report(RecoveredRun{Bucket: bucket, ManifestKey: manifest.Key, Problem: err.Error()})
			return nil
		}
		if (err != nil) || !hasManifestContentType(run.ManifestInfo) {
			return err
		}
		missingPaths, err := c.listMissingFiles(ctx, run)
		if (err != nil) || (len(missingPaths) == 0) {
			return err
		}
		newKey, err := c.renameManifest(ctx, bucket, manifest)
		if err == nil {
			problem := fmt.Sprintf("%d of %d files are absent or have other content, such as %q",
				len(missingPaths), len(run.Manifest.Files), missingPaths[0])
			report(RecoveredRun{Bucket: bucket, ManifestKey: manifest.Key, Problem: problem, NewKey: newKey})
		}
		if !errors.Is(err, ErrPreconditionFailed) && !errors.Is(err, ErrNotFound) {
			return err
		}
		page, err := c.ListPage(ctx, bucket, ListOptions{Prefix: manifest.Key, Limit: 1})
		if (err != nil) || (len(page.Entries) == 0) || (page.Entries[0].Key != manifest.Key) {
			return err
		}
		observed := newObservedObject(page.Entries[0])
		if observed == manifest {
			return fmt.Errorf("%w: cannot rename %q to %q in bucket %q",
				ErrPreconditionFailed, manifest.Key, newKey, bucket)
		}
		manifest = observed
	}
	return nil
}

// listMissingFiles returns the paths of the run whose keys are absent or contradict the manifest.
func (c *Client) listMissingFiles(ctx context.Context, run RunInfo) (paths []string, _ error) {
	prefix := getManifestDirectory(run.ManifestInfo.Key)
	files := run.Manifest.Files
	isPresent := make([]bool, len(files))
	for entry, err := range c.List(ctx, run.ManifestInfo.Bucket, ListOptions{Prefix: prefix}) {
		if err != nil {
			return nil, err
		}
		index, isListed := slices.BinarySearchFunc(files, entry.Key[len(prefix):], compareFilePath)
		if isListed {
			isPresent[index] = checkRunObject(entry.ObjectInfo, nil, files[index]) == nil
		}
	}
	for index, file := range files {
		if !isPresent[index] {
			paths = append(paths, file.Path)
		}
	}
	return paths, nil
}

// renameManifest copies a manifest to newKey, and then deletes it unless it has changed since it was observed.
// It leaves no tombstone in a write-once bucket, so the run can be published again.
func (c *Client) renameManifest(ctx context.Context, bucket string, manifest runfence.Object) (newKey string, _ error) {
	newKey = fmt.Sprint(manifest.Key, ".incomplete-", manifest.Version)
	reader, err := c.Get(ctx, bucket, manifest.Key, GetOptions{IfVersion: manifest.Version})
	if err != nil {
		return newKey, err
	}
	defer reader.Close()
	attributes := reader.Info()
	_, err = c.Put(ctx, bucket, newKey, reader, PutOptions{
		Size: attributes.Size, IsImmutable: true,
		SystemMetadata: attributes.SystemMetadata, UserMetadata: attributes.UserMetadata, Tags: attributes.Tags,
	})
	if err != nil {
		return newKey, err
	}
	_, err = c.runWrite(ctx, "delete", bucket, manifest.Key, Identity{}, func(write *protocol.Write) *protocol.Command {
		condition := newUnchangedCondition(manifest).encode()
		request := &protocol.Delete{Write: write, Condition: condition, SkipsTombstone: true}
		return &protocol.Command{Operation: &protocol.Command_Delete{Delete: request}}
	})
	return newKey, err
}
