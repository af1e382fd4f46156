package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/test/history"
)

// prefixChange is what another client does to a prefix after PublishInPlace has listed it.
type prefixChange string

const (
	noChange        prefixChange = "none"
	addObject       prefixChange = "add"
	overwriteObject prefixChange = "overwrite"
	deleteObject    prefixChange = "delete"
	removePrefix    prefixChange = "remove"
)

// inPlacePaths holds the files of an inPlaceRace. The last one is a multipart object.
var inPlacePaths = []string{"report", dataDirectory + "/1", dataDirectory + "/2"}

// inPlaceRace is one PublishInPlace, of a prefix that only one change races with.
type inPlaceRace struct {
	*runGroup
	path    string
	entries tree
	change  prefixChange
}

// racePublishInPlace uploads files to a new prefix below the root, publishes them during a change, and checks the run.
func (g *runGroup) racePublishInPlace(random *rand.Rand) {
	if g.bucket.mayLoseWrites {
		return // A recovery may undo an upload or the change.
	}
	r := &inPlaceRace{
		runGroup: g, path: "/in-place", entries: tree{dataDirectory: {fileType: fs.ModeDir}},
		change: pickElement(random, []prefixChange{noChange, addObject, overwriteObject, deleteObject, removePrefix}),
	}
	for _, filePath := range inPlacePaths {
		entry, err := r.uploadFile(random, filePath)
		if err != nil {
			return
		}
		r.entries[filePath] = entry
	}
	run, err := r.publishDuringChange(random)
	r.countEvent(fmt.Sprintf("publish in place, with change %s: succeeded=%t", r.change, err == nil))
	if (err == nil) && !maps.Equal(convertManifest(run.Manifest), r.entries) {
		r.addViolation("returned %+v, expected %v", run.Manifest, r.entries)
	}
	r.checkRun(random, err)
}

func (r *inPlaceRace) addViolation(format string, arguments ...any) {
	r.AddViolation(history.Runs, "publish in place of %s%s, with change %s: %s",
		r.root, r.path, r.change, fmt.Sprintf(format, arguments...))
}

func (r *inPlaceRace) newKey(filePath string) *key {
	return &key{name: r.root + r.path + "/" + filePath, group: &group{bucket: r.bucket}}
}

// uploadFile stores new content, through S3 if the cluster has a gateway.
func (r *inPlaceRace) uploadFile(random *rand.Rand, filePath string) (treeEntry, error) {
	caller := r.pickSession(random)
	ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
	defer cancel()
	var target store = caller.native
	if len(caller.s3.endpoints) > 0 {
		target = caller.s3
	}
	content := payload.Value{Seed: random.Uint64(), Size: max(r.drawSize(random)>>4, minDistinctSize)}
	source := io.NewSectionReader(content, 0, content.Size)
	options := client.PutOptions{Identity: client.Identity{WriteID: caller.native.NewWriteID()}, Size: content.Size}
	var err error
	if filePath == inPlacePaths[len(inPlacePaths)-1] {
		_, err = target.putParts(ctx, r.newKey(filePath), []*io.SectionReader{source}, options)
	} else {
		_, err = target.put(ctx, r.newKey(filePath), source, options)
	}
	if err != nil {
		return treeEntry{}, err
	}
	return describeFile(io.NewSectionReader(content, 0, content.Size))
}

// applyChange reports whether the prefix is known to have changed.
func (r *inPlaceRace) applyChange(random *rand.Rand) bool {
	caller, cancel := r.newRunCaller(random, r.path, longTimeout)
	defer cancel()
	filePath := pickElement(random, inPlacePaths)
	var err error
	switch r.change {
	case noChange:
		return false
	case addObject:
		_, err = r.uploadFile(random, "late")
	case overwriteObject:
		_, err = r.uploadFile(random, filePath)
	case deleteObject:
		_, err = caller.store.Delete(caller.ctx, r.bucket.name, r.newKey(filePath).name, client.DeleteOptions{})
	case removePrefix:
		_, err = caller.store.DeletePrefix(caller.ctx, r.bucket.name, caller.prefix, client.DeletePrefixOptions{})
	}
	return err == nil
}

// publishDuringChange starts the change after the first listing. In one call of three, the publisher waits for it.
func (r *inPlaceRace) publishDuringChange(random *rand.Rand) (client.RunInfo, error) {
	publisher, cancel := r.newRunCaller(random, r.path, longTimeout)
	defer cancel()
	isAwaited := random.IntN(3) == 0
	isChanged := false
	var changer sync.WaitGroup
	startChange := sync.OnceFunc(func() {
		changer.Go(func() {
			time.Sleep(DrawLogUniform(random, 100*time.Microsecond, 50*time.Millisecond))
			isChanged = r.applyChange(random)
		})
		if isAwaited {
			changer.Wait()
		}
	})
	operation := publisher.startRunCall(history.Publish)
	options := client.PublishInPlaceOptions{Progress: func(client.Progress) { startChange() }}
	run, err := publisher.store.PublishInPlace(publisher.ctx, r.bucket.name, publisher.prefix, options)
	changer.Wait()
	switch {
	case (err == nil) && isChanged && (isAwaited || (r.change == overwriteObject)):
		r.addViolation("both have succeeded")
	case errors.Is(err, client.ErrFileChanged) && (r.change != noChange):
	case errors.Is(err, client.ErrVersionChanged) && (r.change == deleteObject) && (!isAwaited || !isChanged):
		// The delete has followed the last listing. checkRun confirms that the manifest exists without that file.
	default:
		publisher.checkRunWriteError(operation, err)
	}
	return run, err
}

// checkRun requires that the run is whole or absent, unless a file was deleted by name.
func (r *inPlaceRace) checkRun(random *rand.Rand, publishErr error) {
	caller, cancel := r.newRunCaller(random, r.path, longTimeout)
	defer cancel()
	directory := filepath.Join(r.directory, "in-place")
	defer r.removeLocalDirectory(directory)
	_, err := caller.store.Download(caller.ctx, r.bucket.name, caller.prefix, directory, client.DownloadOptions{})
	isIncomplete := errors.Is(err, client.ErrVersionChanged)
	switch {
	case ((err == nil) || isIncomplete) && errors.Is(publishErr, client.ErrFileChanged):
		r.addViolation("it has failed with %v, but the manifest exists", publishErr)
	case errors.Is(publishErr, client.ErrVersionChanged) && !isIncomplete &&
		((err == nil) || errors.Is(err, client.ErrNotFound)):
		r.addViolation("it has failed with %v, but the download's error is %v", publishErr, err)
	case err == nil:
		entries, readErr := readTree(directory)
		if !maps.Equal(entries, r.entries) {
			r.addViolation("the download has %v, expected %v; error: %v", entries, r.entries, readErr)
		}
	case isIncomplete && (r.change != deleteObject):
		// A late request of the removal may have deleted the manifest during the download.
		_, statErr := caller.store.Stat(caller.ctx, r.bucket.name, caller.prefix+"/"+client.ManifestName)
		if statErr == nil {
			r.addViolation("the manifest is current, but %v", err)
		}
	case errors.Is(err, client.ErrNotFound) && !isIncomplete && (publishErr == nil) && (r.change != removePrefix):
		r.addViolation("it has succeeded, but the manifest is absent")
	}
}
