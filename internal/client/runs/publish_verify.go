package runs

import (
	"context"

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

// protectFiles is ensureStored for each file of p.manifest.
func (p *publication) protectFiles(ctx context.Context) error {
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
