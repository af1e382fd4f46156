package runs

import (
	"context"
	"errors"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// recordIfVisible precedes the renewal of an object that was stored before the call.
func (p *publication) recordIfVisible(info objectio.ObjectInfo) {
	if !info.IsImmutable || objectio.AwaitsManifest(info) {
		p.hasVisibleObjects.Store(true)
	}
}

// finishCommittedRun runs endManifestWait. The manifest is visible, so no error may deny its commit.
func (p *publication) finishCommittedRun(ctx context.Context, manifest objectio.ObjectInfo) error {
	err := p.endManifestWait(ctx, p.manifest.Files, manifest.Version)
	if (err == nil) || (errors.Is(err, objectio.ErrVersionChanged) && (ctx.Err() == nil)) {
		return err
	}
	return objectio.NewErrorAfterManifest(ctx, "publish", manifest, err)
}

// endManifestWait follows the commit of a run whose files have Object.awaits_manifest, so that they disappear from
// a mount together with the manifest. In place, it includes checkNoDeletedFile.
func (p *publication) endManifestWait(ctx context.Context, files []ManifestFile, manifestVersion uint64) error {
	if p.client.objects.GetRouter().View().Settings().Revision < protocol.Revision5 {
		return nil
	}
	var changedFiles []ManifestFile
	err := forEachWindow(files, func(window []ManifestFile) error {
		members := make([]*protocol.RenewMember, len(window))
		for index, key := range p.listKeys(window) {
			members[index] = &protocol.RenewMember{
				Key: key, Version: window[index].Version, ManifestWait: protocol.ManifestWait_MANIFEST_WAIT_END,
			}
		}
		isRenewed, err := p.client.objects.RenewBatch(ctx, p.bucket, members, false)
		for index := 0; (err == nil) && (index < len(members)); index++ {
			if p.isInPlace && !isRenewed[index] {
				changedFiles = append(changedFiles, window[index])
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("the run is committed, but its files do not record that; repeat the command: %w", err)
	}
	return p.checkNoDeletedFile(ctx, changedFiles, manifestVersion)
}

// checkNoDeletedFile fails if the run is still published, and one of files is absent or has other content. No shard
// can refuse the commit for the delete of a key in another shard, but the caller must not take the run for complete.
func (p *publication) checkNoDeletedFile(ctx context.Context, files []ManifestFile, manifestVersion uint64) error {
	var contents contentCache
	for _, file := range files {
		key := joinKey(p.prefix, file.Path)
		match := FileDiffers
		info, err := p.client.objects.Stat(ctx, p.bucket, key)
		if err == nil {
			match, err = contents.readAndMatchFile(ctx, p.client, info, file)
		}
		if match == FileMatches {
			continue
		}
		var manifest objectio.ObjectInfo
		if (err == nil) || errors.Is(err, objectio.ErrNotFound) {
			manifest, err = p.client.objects.Stat(ctx, p.bucket, joinKey(p.prefix, ManifestName))
		}
		switch {
		case errors.Is(err, objectio.ErrNotFound), (err == nil) && (manifest.Version != manifestVersion):
			// The whole run was removed after its commit, and may have been published again.
			return nil
		case err != nil:
			return fmt.Errorf("the run is committed, but may lack %q; repeat the command: %w", key, err)
		}
		return fmt.Errorf("%w: the run is committed, but %q was deleted or replaced meanwhile; "+
			"upload it again, and repeat the command", objectio.ErrVersionChanged, key)
	}
	return nil
}
