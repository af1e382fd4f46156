package runs

import (
	"cmp"
	"context"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// putManifest stores p.manifest, and sets its FormatVersion to the lowest one that can represent it.
// It encodes the manifest twice, since the size and the index must precede the content.
func (p *publication) putManifest(
	ctx context.Context, condition objectio.Condition, beforeCommit func() error,
) (objectio.ObjectInfo, error) {
	manifest := &p.manifest
	sizeBytes, index, err := manifest.computeIndex()
	if (err == nil) && (manifest.FormatVersion != manifest.selectFormatVersion(sizeBytes)) {
		// Only the checksum changes.
		manifest.FormatVersion = manifest.selectFormatVersion(sizeBytes)
		sizeBytes, index, err = manifest.computeIndex()
	}
	if err == nil {
		err = manifest.validateManifest()
	}
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	metadata := map[string]string{"Content-Type": ManifestContentType}
	if sizeBytes >= minIndexedManifestBytes {
		metadata[indexMetadataName] = index.encodeIndex(sizeBytes)
	}
	if p.fingerprint.hash != nil {
		metadata[fingerprintMetadataName] = p.fingerprint.encodeFingerprint(index.Checksum)
	}
	if p.isRecorded && (p.markerID != 0) {
		metadata[markerMetadataName] = encodeMarkerID(p.markerID, index.Checksum)
	}
	key := joinKey(p.prefix, ManifestName)
	options := objectio.PutOptions{Condition: condition, Size: sizeBytes, IsImmutable: true, SystemMetadata: metadata}
	objectio.SkipProbe(&options)
	options.BeforeCommit = func(*objectio.StagedObject) error { return beforeCommit() }
	return p.client.objects.Put(ctx, p.bucket, key, &manifestEncoder{manifest: *manifest}, options)
}

// validateManifest applies the checks of decodeManifest to the entries, so that every reader accepts m.
func (m Manifest) validateManifest() error {
	err := cmp.Or(validateList(m.Files), validateList(m.Directories), validateList(m.Links))
	if err == nil {
		err = m.validateStructure()
	}
	if err != nil {
		return fmt.Errorf("%w: it was not committed: %w", objectio.ErrInvalidManifest, err)
	}
	return nil
}

func validateList[Entry manifestEntry](entries []Entry) error {
	previousPath := ""
	for _, entry := range entries {
		err := checkListedEntry(previousPath, entry.getEncodedPath(), entry.validateEntry())
		if err != nil {
			return err
		}
		previousPath = entry.getEncodedPath()
	}
	return nil
}
