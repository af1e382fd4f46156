package workload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/test/history"
)

// PackedRunEvent is the name of a count in Report.Counts.
const PackedRunEvent = "run with a pack"

// runCaller makes and records calls on one run of a runGroup, through one client.
type runCaller struct {
	*runGroup
	ctx    context.Context
	store  nativeStore
	prefix string
}

func (c runCaller) startRunCall(kind history.Kind) history.RunOperation {
	operation := history.Operation{Kind: kind, Result: history.Unknown}
	return history.RunOperation{Operation: c.startCall(operation, c.store), Prefix: c.prefix}
}

func (c runCaller) recordRunCall(variant string, operation history.RunOperation, err error) {
	c.endCall(&operation.Operation)
	if err != nil {
		operation.Error = err.Error()
	}
	c.countCall(variant, operation.Operation, err)
	c.operationsMutex.Lock()
	defer c.operationsMutex.Unlock()
	c.operations = append(c.operations, operation)
}

// listSources returns the names of the sources that isSelected accepts.
func (c runCaller) listSources(isSelected func(runSource) bool) (names []string) {
	for _, source := range c.sources {
		if isSelected(source) {
			names = append(names, source.name)
		}
	}
	return names
}

func (c runCaller) listOtherSources(excluded runSource) []string {
	return c.listSources(func(source runSource) bool { return source.name != excluded.name })
}

// identifyTree returns the name of the source that has exactly entries, or reports a partial or mixed run.
func (c runCaller) identifyTree(kind history.Kind, entries tree) []string {
	names := c.listSources(func(source runSource) bool { return maps.Equal(source.entries, entries) })
	if names == nil {
		c.AddViolation(history.Runs, "%s of %s returned %v, which no publisher had", kind, c.prefix, entries)
	}
	return names
}

// checkRunWriteError reports an error of a publish or a removal that no fault excuses.
func (c runCaller) checkRunWriteError(operation history.RunOperation, err error) {
	isDocumented := (err == nil) || isClockRefusal(err) ||
		isAnyOf(err, client.ErrPreconditionFailed, client.ErrAttemptExpired, client.ErrWriteIDExpired)
	if !isDocumented {
		c.checkRunReadError(operation, err) // Both read manifests.
	}
}

func (c runCaller) checkRunReadError(operation history.RunOperation, err error) {
	subject := &key{name: fmt.Sprintf("%s (%s)", c.prefix, operation.Kind)}
	c.checkReadError(subject, time.UnixMilli(operation.CallUnixMs), false, errors.Join(err, c.ctx.Err()))
}

func (c runCaller) publishRun(source runSource, options client.PublishOptions) error {
	operation := c.startRunCall(history.Publish)
	operation.Content = source.name
	run, err := c.store.Publish(c.ctx, source.directory, c.bucket.name, c.prefix, options)
	variant := string(history.Publish)
	if options.Until != "" {
		variant = "publish until"
	}
	switch {
	case err == nil:
		operation.Result = history.Committed
		operation.Version = run.ManifestInfo.Version
		if !maps.Equal(convertManifest(run.Manifest), source.entries) {
			c.AddViolation(history.Runs, "publish of %s to %s returned %+v", source.name, c.prefix, run.Manifest)
		}
		if (run.TransferredCount > 0) && (run.TransferredCount < len(run.Manifest.Files)) {
			variant = "resumed " + variant
		}
	case errors.Is(err, client.ErrOutcomeUnknown):
	case errors.Is(err, client.ErrPreconditionFailed):
		operation.Result = history.PreconditionFailed
		operation.StoredContents = c.listOtherSources(source)
		if options.Until != "" {
			// Before the marker, any manifest is a conflict.
			operation.StoredContents = append(operation.StoredContents, source.name)
		}
	case errors.Is(err, client.ErrUnavailable):
		operation.Result = history.Refused
	}
	c.checkRunWriteError(operation, err)
	c.recordRunCall(variant, operation, err)
	c.countPack(run)
	return err
}

// countPack counts a run in which two files above the inline limit have one write ID, and so share a stripe.
func (c runCaller) countPack(run client.RunInfo) {
	keysByVersion := map[uint64]string{}
	for _, file := range run.Manifest.Files {
		if file.Size <= int64(c.options.Settings.InlineLimit) {
			continue
		}
		fileKey := c.prefix + "/" + file.Path
		otherKey, isShared := keysByVersion[file.Version]
		keysByVersion[file.Version] = fileKey
		if !isShared {
			continue
		}
		info, err := c.store.Stat(c.ctx, c.bucket.name, fileKey)
		other, otherErr := c.store.Stat(c.ctx, c.bucket.name, otherKey)
		if (err == nil) && (otherErr == nil) && (info.WriteID == other.WriteID) {
			c.countEvent(PackedRunEvent)
		}
		return
	}
}

func (c runCaller) removeRun(options client.DeletePrefixOptions) error {
	operation := c.startRunCall(history.Remove)
	_, err := c.store.DeletePrefix(c.ctx, c.bucket.name, c.prefix, options)
	if err == nil {
		operation.Result = history.Committed
	}
	c.checkRunWriteError(operation, err)
	c.recordRunCall(string(history.Remove), operation, err)
	return err
}

// recordRunRead ends a read of a manifest or a whole run. It returns err unless that is an answer.
func (c runCaller) recordRunRead(variant string, operation history.RunOperation, err error) error {
	switch {
	case err == nil:
		operation.Result = history.Found
	case isAnyOf(err, client.ErrVersionChanged, client.ErrVerificationFailed):
		// A removal deletes the manifest before any file.
		operation.Result = history.Incomplete
		operation.States = append(operation.States, history.Unpublished)
	case errors.Is(err, client.ErrNotFound):
		operation.Result = history.Absent
		operation.States = []string{history.Unpublished}
	default:
		operation.States = nil
		c.checkRunReadError(operation, err)
	}
	c.recordRunCall(variant, operation, err)
	if operation.Result.IsDefinite() {
		return nil
	}
	return err
}

// downloadRun requires that the absent directory appears complete or not at all, and removes it again.
func (c runCaller) downloadRun(directory string, options client.DownloadOptions) error {
	operation := c.startRunCall(history.Download)
	run, err := c.store.Download(c.ctx, c.bucket.name, c.prefix, directory, options)
	entries, readErr := readTree(directory)
	switch {
	case (err == nil) && (readErr == nil):
		operation.Version = run.ManifestInfo.Version
		operation.States = c.identifyTree(history.Download, entries)
	case (err == nil) || !errors.Is(readErr, fs.ErrNotExist):
		c.AddViolation(history.Runs, "download of %s returned the error %v, and reading its destination the error %v",
			c.prefix, err, readErr)
	}
	defer c.removeLocalDirectory(directory)
	return c.recordRunRead(string(history.Download), operation, err)
}

func (c runCaller) verifyRun(isQuick bool) error {
	operation := c.startRunCall(history.Verify)
	run, err := c.store.Verify(c.ctx, c.bucket.name, c.prefix, client.VerifyOptions{IsQuick: isQuick})
	if err == nil {
		operation.Version = run.ManifestInfo.Version
		operation.States = c.identifyTree(history.Verify, convertManifest(run.Manifest))
	}
	return c.recordRunRead(string(history.Verify), operation, err)
}

// verifyManifestVersion verifies the run between two lookups, which tell a manifest without its files from one that a
// late delete has removed.
func (c runCaller) verifyManifestVersion(isQuick bool) error {
	return errors.Join(c.lookUpManifest(history.Stat), c.verifyRun(isQuick), c.lookUpManifest(history.Stat))
}

// compareRun verifies the run against the directory of source.
func (c runCaller) compareRun(source runSource) error {
	operation := c.startRunCall(history.Verify)
	run, err := c.store.Verify(c.ctx, c.bucket.name, c.prefix, client.VerifyOptions{Directory: source.directory})
	operation.States = c.listOtherSources(source)
	if err == nil {
		operation.Version = run.ManifestInfo.Version
		operation.States = []string{source.name}
	}
	return c.recordRunRead("verify directory", operation, err)
}

// lookUpManifest makes a call of kind Wait or Stat.
func (c runCaller) lookUpManifest(kind history.Kind) (err error) {
	operation := c.startRunCall(kind)
	manifestKey := c.prefix + "/" + client.ManifestName
	var info client.ObjectInfo
	if kind == history.Wait {
		info, err = c.store.Wait(c.ctx, c.bucket.name, manifestKey, 0)
	} else {
		info, err = c.store.Stat(c.ctx, c.bucket.name, manifestKey)
	}
	operation.Version = info.Version
	operation.States = c.listSources(func(runSource) bool { return true })
	return c.recordRunRead(string(kind)+" of manifest", operation, err)
}

// getRunFile reads one file by its key, as a consumer without the manifest does.
func (c runCaller) getRunFile(filePath string) error {
	operation := c.startRunCall(history.Get)
	var entry treeEntry
	reader, err := c.store.Get(c.ctx, c.bucket.name, c.prefix+"/"+filePath, client.GetOptions{})
	if err == nil {
		defer reader.Close()
		entry, err = describeFile(reader)
	}
	// Whatever the key holds, it says nothing about a published directory without that file.
	states := append(c.listSources(func(source runSource) bool {
		_, hasFile := source.entries[filePath]
		return !hasFile
	}), history.Unpublished)
	switch {
	case err == nil:
		operation.Result = history.Found
		operation.StoredContents = c.listSources(func(source runSource) bool {
			return source.entries[filePath] == entry
		})
		operation.States = slices.Concat(states, operation.StoredContents)
		if operation.StoredContents == nil {
			c.AddViolation(history.Integrity, "%s/%s holds %+v, which no publisher had", c.prefix, filePath, entry)
		}
	case errors.Is(err, client.ErrNotFound):
		operation.Result = history.Absent
		operation.States = states
		err = nil
	default:
		c.checkRunReadError(operation, err)
	}
	c.recordRunCall("get of run file", operation, err)
	return err
}

// overwriteRunFile requires that other bytes cannot replace a file. Its condition keeps it from creating one.
func (c runCaller) overwriteRunFile(filePath string) {
	fileKey := c.prefix + "/" + filePath
	info, err := c.store.Stat(c.ctx, c.bucket.name, fileKey)
	if err != nil {
		return // getRunFile checks lookups.
	}
	options := client.PutOptions{Condition: client.Condition{IfVersion: info.Version}}
	_, err = c.store.Put(c.ctx, c.bucket.name, fileKey, strings.NewReader("other bytes"), options)
	switch {
	case err == nil:
		c.AddViolation(history.Immutability, "other bytes have replaced version %d of %s", info.Version, fileKey)
	case errors.Is(err, client.ErrPreconditionFailed):
		c.countEvent("overwrite of run file: precondition_failed")
	}
}

func (w *Workload) removeLocalDirectory(directory string) {
	err := os.RemoveAll(directory)
	if err != nil {
		w.AddViolation(history.Undecided, "remove a local directory: %v", err)
	}
}
