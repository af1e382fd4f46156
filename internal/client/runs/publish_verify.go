package runs

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// protection is the state of a file's object in protectStoredFiles.
type protection byte

const (
	// unchecked is the state of an object that only ensureStored can handle.
	unchecked protection = iota
	needsRenewal
	protected
)

// verifyRun checks the objects and then the directory again, since hours may have passed since the first file.
func (p *publication) verifyRun(ctx context.Context) error {
	err := p.protectFiles(ctx)
	if (err != nil) || p.isDirectoryVerified {
		return err
	}
	return p.verifyDirectory(ctx)
}

var errVersionReplaced = errors.New("the key of a file no longer has the version that this call has written")

// areAllFilesWritten reports whether no file of p.manifest needs a renewal while its key has that version.
func (p *publication) areAllFilesWritten() bool {
	for index := range p.manifest.Files {
		file := &p.manifest.Files[index]
		if (file.Version == 0) || !p.isWrittenSinceIntent(file.Path, file.Version) {
			return false
		}
	}
	return true
}

// checkVersionsAreCurrent fails with errVersionReplaced unless each key has the version of its entry.
// Unlike protectFiles it changes no entry, so the manifest may be staged meanwhile.
func (p *publication) checkVersionsAreCurrent(ctx context.Context) error {
	isReplaced, err := p.findKeyState(ctx, false, func(file *ManifestFile, state objectio.KeyState) bool {
		return (MatchFile(state.Info, *file) != FileMatches) || (state.Info.Version != file.Version)
	})
	if isReplaced {
		return errVersionReplaced
	}
	return err
}

// hasUsedKey reports whether the key of any file has an object or a tombstone.
func (p *publication) hasUsedKey(ctx context.Context) (bool, error) {
	return p.findKeyState(ctx, p.isWriteOnce(), func(_ *ManifestFile, state objectio.KeyState) bool {
		return (state.Info.Version != 0) || state.HasTombstone
	})
}

// canSkipLookups reports whether each key is expected to be absent.
func (p *publication) canSkipLookups() bool { return p.hasUnusedKeys && !p.isResumed.Load() }

// findKeyState looks up the files of p.manifest until one satisfies match, which it calls concurrently.
func (p *publication) findKeyState(
	ctx context.Context, detectsTombstones bool, match func(*ManifestFile, objectio.KeyState) bool,
) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isFound atomic.Bool
	err := forEachWindow(p.manifest.Files, func(window []ManifestFile) error {
		visit := func(index int, state objectio.KeyState) {
			if match(&window[index], state) {
				isFound.Store(true)
				cancel()
			}
		}
		return p.client.objects.StatBatch(ctx, p.bucket, p.listKeys(window), detectsTombstones, visit)
	})
	if isFound.Load() {
		return true, nil
	}
	return false, err
}

// protectFiles is ensureStored for each file of p.manifest.
func (p *publication) protectFiles(ctx context.Context) error {
	// An unreadable object is rewritten, so a timeout for each would only delay that.
	ctx = objectio.WithSharedReadTimeout(ctx)
	ensureStored := func(ctx context.Context, file *ManifestFile) error { return p.ensureStored(ctx, file, nil) }
	return forEachWindow(p.manifest.Files, func(window []ManifestFile) error {
		uncheckedFiles, err := p.protectStoredFiles(ctx, window)
		if err != nil {
			return err
		}
		return forEachSelectedFile(ctx, uncheckedFiles, p.options.Concurrency, ensureStored)
	})
}

// protectStoredFiles is ensureStored, in batches, for the files whose objects need no read and no upload.
// It returns the others.
func (p *publication) protectStoredFiles(
	ctx context.Context, files []ManifestFile,
) (uncheckedFiles []*ManifestFile, _ error) {
	keys := p.listKeys(files)
	protections := make([]protection, len(files))
	err := p.client.objects.StatBatch(ctx, p.bucket, keys, false, func(index int, state objectio.KeyState) {
		protections[index] = p.checkProtection(&files[index], state.Info)
	})
	if err != nil {
		return nil, err
	}
	var renewals []*protocol.RenewMember
	for index := range files {
		if protections[index] == needsRenewal {
			renewals = append(renewals, &protocol.RenewMember{
				Key: keys[index], Version: files[index].Version,
				ManifestWait: protocol.ManifestWait_MANIFEST_WAIT_BEGIN,
			})
		}
	}
	isRenewed, err := p.client.objects.RenewBatch(ctx, p.bucket, renewals, true)
	if err != nil {
		return nil, err
	}
	for index := range files {
		isProtected := protections[index] == protected
		if protections[index] == needsRenewal {
			isProtected, isRenewed = isRenewed[0], isRenewed[1:]
		}
		if !isProtected {
			uncheckedFiles = append(uncheckedFiles, &files[index])
		}
	}
	return uncheckedFiles, nil
}

// checkProtection sets file.Version to that of info, if that is known to have the file's content.
func (p *publication) checkProtection(file *ManifestFile, info objectio.ObjectInfo) protection {
	if MatchFile(info, *file) != FileMatches {
		return unchecked
	}
	file.Version = info.Version
	p.recordIfVisible(info)
	switch {
	case p.isWrittenSinceIntent(file.Path, info.Version):
		return protected
	case p.mayPredateRecovery(info):
		return unchecked
	}
	return needsRenewal
}

func (p *publication) listKeys(files []ManifestFile) []string {
	keys := make([]string, len(files))
	for index := range files {
		keys[index] = joinKey(p.prefix, files[index].Path)
	}
	return keys
}
