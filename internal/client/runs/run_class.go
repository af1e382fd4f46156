package runs

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// This file alone decides whether an object is the manifest of a run. The class depends only on the stored state.
// A slow, failed or refused request makes it ManifestUndecided, and never another class.

// ErrManifestReplaced means that the version of a manifest that a call has received is no longer current.
var ErrManifestReplaced = errors.New("the manifest has been replaced or deleted")

// ManifestOrigin is what the metadata of a version, current or retained, shows about its writer.
type ManifestOrigin int

const (
	// OriginFile is that of an object without the name or the content type of a manifest, such as a file of Publish.
	OriginFile ManifestOrigin = iota
	// OriginCopy is that of a copied manifest, and of another program's JSON file.
	OriginCopy
	// OriginUnrecorded is that of an immutable manifest from before Revision4, which Publish has probably written.
	OriginUnrecorded
	// OriginCommit means that a committer of runs has found all files stored; see Object.is_run_commit.
	OriginCommit
)

// GetManifestOrigin requires the result of a lookup, since a listing has no content type. OriginCommit needs none.
func GetManifestOrigin(info objectio.ObjectInfo) ManifestOrigin {
	isRunCommit, isRecorded := objectio.GetRunCommitMark(info)
	hasType := hasManifestContentType(info) || objectio.InheritsManifestType(info)
	switch {
	case isRunCommit:
		return OriginCommit
	case !runfence.IsManifestKey(info.Key) || !hasType:
		return OriginFile
	case !isRecorded && info.IsImmutable:
		return OriginUnrecorded
	}
	return OriginCopy
}

// IsPublished reports whether the manifest may describe a run at its own prefix even if that lacks files.
func (o ManifestOrigin) IsPublished() bool { return (o == OriginCommit) || (o == OriginUnrecorded) }

// GetClass returns the class of a current version with this origin, or ManifestUndecided if that needs requests.
func (o ManifestOrigin) GetClass() ManifestClass {
	switch o {
	case OriginFile:
		return ManifestOrdinaryFile
	case OriginCommit:
		return ManifestCommittedRun
	default:
		return ManifestUndecided
	}
}

func hasManifestContentType(info objectio.ObjectInfo) bool {
	return protocol.HasContentType(info.SystemMetadata, ManifestContentType)
}

// ManifestClass describes the current version of a key.
type ManifestClass int

const (
	// ManifestUndecided must not be shown as any other class.
	ManifestUndecided ManifestClass = iota
	// ManifestOrdinaryFile is no manifest, or one that Publish has stored as a file.
	ManifestOrdinaryFile
	// ManifestCommittedRun was complete when it was committed. A file may have been deleted since.
	ManifestCommittedRun
	// ManifestCompleteCopy has each listed file below its prefix.
	ManifestCompleteCopy
	// ManifestIncompleteCopy lacks a file, as does the saved manifest of another run. It may become complete.
	ManifestIncompleteCopy
)

// IsRun reports whether the manifest describes a run at its own prefix.
func (c ManifestClass) IsRun() bool {
	return (c == ManifestCommittedRun) || (c == ManifestCompleteCopy)
}

// ManifestCheck classifies one version of a key, and keeps what spares a repetition its reads.
// It is safe for concurrent use.
type ManifestCheck struct {
	client   *Client
	contents contentCache
	// missingFile is nil, or a file that the latest check has not found.
	missingFile atomic.Pointer[ManifestFile]
	// isSampled is set once isPublishedBeforeMarks has returned false.
	isSampled atomic.Bool
}

// NewManifestCheck returns a check for any number of calls with one version of a key.
func (c *Client) NewManifestCheck() *ManifestCheck { return &ManifestCheck{client: c} }

// ClassifyManifest returns the class of object, which may come from a listing, or ManifestUndecided with an error.
// That is ErrManifestReplaced unless object is current. It reads each file of a copy for which MatchFile is undecided.
func (m *ManifestCheck) ClassifyManifest(ctx context.Context, object objectio.ObjectInfo) (ManifestClass, error) {
	if !runfence.IsManifestKey(object.Key) {
		return ManifestOrdinaryFile, nil
	}
	manifest, err := m.client.lookUpManifest(ctx, object)
	if err != nil {
		return ManifestUndecided, err
	}
	return m.classifyManifest(ctx, manifest, compareMultipartContent)
}

// ClassifyWithoutContent is ClassifyManifest for the result of a lookup, but reads no listed file.
// It returns ManifestUndecided without an error for a copy that is complete unless such a read shows other content.
func (m *ManifestCheck) ClassifyWithoutContent(
	ctx context.Context, manifest objectio.ObjectInfo,
) (ManifestClass, error) {
	return m.classifyManifest(ctx, manifest, compareMultipartSize)
}

func (m *ManifestCheck) classifyManifest(
	ctx context.Context, manifest objectio.ObjectInfo, mode multipartCheck,
) (ManifestClass, error) {
	class := GetManifestOrigin(manifest).GetClass()
	if class != ManifestUndecided {
		return class, nil
	}
	class = ManifestCommittedRun
	isPublished, err := m.isPublished(ctx, manifest)
	if (err == nil) && !isPublished {
		class, err = m.classifyByFiles(ctx, manifest, mode)
	}
	switch {
	case errors.Is(err, objectio.ErrInvalidManifest):
		return ManifestOrdinaryFile, nil
	case err != nil:
		return ManifestUndecided, err
	}
	return class, nil
}

// isPublished reports whether a committer of runs wrote manifest, which is the result of a lookup.
func (m *ManifestCheck) isPublished(ctx context.Context, manifest objectio.ObjectInfo) (bool, error) {
	origin := GetManifestOrigin(manifest)
	if (origin != OriginUnrecorded) || m.isSampled.Load() {
		return origin == OriginCommit, nil
	}
	isPublished, err := m.isPublishedBeforeMarks(ctx, manifest)
	m.isSampled.Store(!isPublished && (err == nil))
	return isPublished, err
}

// lookUpManifest returns manifest with its metadata, or ErrManifestReplaced unless its version is current.
func (c *Client) lookUpManifest(ctx context.Context, manifest objectio.ObjectInfo) (objectio.ObjectInfo, error) {
	current, err := c.objects.LookUpObject(ctx, "look up", manifest.Bucket, manifest.Key)
	if errors.Is(err, objectio.ErrNotFound) || ((err == nil) && (current.GetVersion() != manifest.Version)) {
		err = ErrManifestReplaced
	}
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	return objectio.NewObjectInfo(manifest.Bucket, manifest.Key, current)
}
