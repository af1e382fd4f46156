package mirror

import (
	"bufio"
	"context"
	"errors"
	"io"
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// versionFieldPattern matches the version of a file, as publish encodes it. A JSON string has no unescaped quote.
var versionFieldPattern = regexp.MustCompile(`^"version":\d+,$`)

// describeSameRun reports whether source and an immutable object are manifests that differ only in the versions of
// their files, as after one directory was published twice.
func (m *Mirror) describeSameRun(ctx context.Context, source objectio.ObjectInfo, object targetObject) (bool, error) {
	if !object.IsImmutable || (runs.GetManifestOrigin(source) == runs.OriginFile) {
		return false, nil
	}
	targetReader, err := m.target.openObject(ctx, object)
	if err != nil {
		return false, wrapSiteError("target", err)
	}
	targetHash, err := hashWithoutVersions(m.limitReader(ctx, targetReader))
	_ = targetReader.Close()
	if err != nil {
		return false, wrapSiteError("target", err)
	}
	sourceReader, err := m.openLimitedObject(ctx, source)
	if err != nil {
		return false, err
	}
	sourceHash, err := hashWithoutVersions(sourceReader)
	_ = sourceReader.Close()
	if (err != nil) || (sourceHash != targetHash) {
		return false, wrapSiteError("source", err)
	}
	// In another program's manifest.json, a version is content.
	sourceReader, err = m.openLimitedObject(ctx, source)
	if err != nil {
		return false, err
	}
	defer sourceReader.Close()
	return runs.VisitManifestFiles(sourceReader, source, func(runs.ManifestFile) error { return nil })
}

// isListedAtSource reports whether a manifest that the mirror copies lists the bytes of the nested manifest source.
func (m *Mirror) isListedAtSource(ctx context.Context, source objectio.ObjectInfo) (isListed bool, _ error) {
	for directory := range runfence.ListDirectories(source.Key) {
		key := directory + runs.ManifestName
		if (key == source.Key) || !strings.HasPrefix(key, m.options.Prefix) {
			continue
		}
		err := m.visitSourceManifest(ctx, key, func(file runs.ManifestFile) error {
			isListed = isListed ||
				((file.Path == source.Key[len(directory):]) && (runs.MatchFile(source, file) != runs.FileDiffers))
			return nil
		})
		if err != nil {
			return false, err
		}
	}
	return isListed, nil
}

func hashWithoutVersions(manifest io.Reader) (xxh3.Uint128, error) {
	reader, hasher := bufio.NewReader(manifest), xxh3.New()
	for {
		field, err := reader.ReadSlice(',')
		if !versionFieldPattern.Match(field) {
			_, _ = hasher.Write(field) // It never fails.
		}
		if errors.Is(err, io.EOF) {
			return hasher.Sum128(), nil
		}
		if (err != nil) && !errors.Is(err, bufio.ErrBufferFull) {
			return xxh3.Uint128{}, err
		}
	}
}
