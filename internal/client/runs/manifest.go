package runs

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ManifestName is the last element of a manifest's key.
const ManifestName = "manifest.json"

// ManifestContentType marks an object as a manifest. The files of a run have no content type.
const ManifestContentType = protocol.ManifestContentType

// Manifest lists the entries of a published run. Each list is sorted by Path, in byte order.
type Manifest struct {
	FormatVersion int            `json:"format_version"`
	Files         []ManifestFile `json:"files"`
	// Directories holds every directory below the run's own. It is empty in a manifest of v0.2.0 or earlier.
	Directories []ManifestDirectory `json:"directories,omitempty"`
	Links       []ManifestLink      `json:"links,omitempty"`
}

// ManifestFile describes one regular file of a run.
type ManifestFile struct {
	// Path is the object's key relative to the run's prefix. Unless IsEscaped is set, it is also the file's path.
	Path string `json:"path"`
	// Version is the one that was published. A restored or copied object has another.
	Version  uint64            `json:"version"`
	Size     int64             `json:"size"`
	Checksum objectio.Checksum `json:"checksum"`
	objectio.Digests
	EntryAttributes
}

// ManifestDirectory describes one directory of a run. It has no object.
type ManifestDirectory struct {
	Path string `json:"path"`
	EntryAttributes
}

// ManifestLink describes one symbolic link of a run. It has no object.
type ManifestLink struct {
	Path string `json:"path"`
	// Target is arbitrary text. It may be absolute, and need not exist.
	Target string `json:"target"`
	// IsEscaped and IsTargetEscaped mean that Path and Target are percent-encoded.
	IsEscaped       bool `json:"is_escaped,omitempty"`
	IsTargetEscaped bool `json:"is_target_escaped,omitempty"`
}

// EntryAttributes are common to files and directories. A zero field was not recorded.
type EntryAttributes struct {
	// IsEscaped means that Path is percent-encoded, because the local path cannot be a key.
	IsEscaped bool `json:"is_escaped,omitempty"`
	// Mode holds the permission bits as three octal digits.
	Mode       string    `json:"mode,omitempty"`
	ModifiedAt time.Time `json:"modified_at,omitzero"`
}

// GetLocalPath returns the path in the run's directory, separated by slashes. It need not be UTF-8.
func (f ManifestFile) GetLocalPath() string { return unescapeText(f.Path, f.IsEscaped) }

// GetLocalPath is as for a ManifestFile.
func (d ManifestDirectory) GetLocalPath() string { return unescapeText(d.Path, d.IsEscaped) }

// GetLocalPath is as for a ManifestFile.
func (l ManifestLink) GetLocalPath() string { return unescapeText(l.Path, l.IsEscaped) }

// GetLocalTarget returns Target without its encoding.
func (l ManifestLink) GetLocalTarget() string { return unescapeText(l.Target, l.IsTargetEscaped) }

// convertAttributes fails for a mode with any bit besides the permissions, such as set-user-ID.
func (a EntryAttributes) convertAttributes() (localfile.Attributes, error) {
	if a.Mode == "" {
		return localfile.Attributes{ModifiedAt: a.ModifiedAt}, nil
	}
	const permissionBitCount = 9
	mode, err := strconv.ParseUint(a.Mode, 8, permissionBitCount)
	if err != nil {
		return localfile.Attributes{}, fmt.Errorf("mode is %.20q, expected an octal number up to 777", a.Mode)
	}
	return localfile.Attributes{ModifiedAt: a.ModifiedAt, Permissions: fs.FileMode(mode), HasPermissions: true}, nil
}

// hasSameContent compares two entries without their versions, digests and attributes.
func (f ManifestFile) hasSameContent(other ManifestFile) bool {
	return f.Path == other.Path && f.Size == other.Size && f.Checksum == other.Checksum
}

type entryType string

const (
	typeFile      entryType = "file"
	typeDirectory entryType = "directory"
	typeLink      entryType = "symbolic link"
)

// listTypes is in the order in which a manifest is encoded.
var listTypes = [...]entryType{typeFile, typeDirectory, typeLink}

// listNames holds the JSON field of each list.
var listNames = map[entryType]string{typeFile: "files", typeDirectory: "directories", typeLink: "links"}

func (m Manifest) countList(listType entryType) int {
	switch listType {
	case typeFile:
		return len(m.Files)
	case typeDirectory:
		return len(m.Directories)
	}
	return len(m.Links)
}

// getPath returns the Path and IsEscaped of an entry.
func (m Manifest) getPath(listType entryType, index int) (encoded string, isEscaped bool) {
	switch listType {
	case typeFile:
		return m.Files[index].Path, m.Files[index].IsEscaped
	case typeDirectory:
		return m.Directories[index].Path, m.Directories[index].IsEscaped
	}
	return m.Links[index].Path, m.Links[index].IsEscaped
}

// entryShape is what two trees with the same structure agree on for a path.
type entryShape struct {
	entryType  entryType
	linkTarget string
}

func (s entryShape) String() string {
	switch s.entryType {
	case "":
		return "absent"
	case typeLink:
		return fmt.Sprintf("a symbolic link to %q", s.linkTarget)
	default:
		return "a " + string(s.entryType)
	}
}

// listEntries yields the local path and the shape of every entry.
func (m Manifest) listEntries() iter.Seq2[string, entryShape] {
	return func(yield func(string, entryShape) bool) {
		for _, file := range m.Files {
			if !yield(file.GetLocalPath(), entryShape{entryType: typeFile}) {
				return
			}
		}
		for _, directory := range m.Directories {
			if !yield(directory.GetLocalPath(), entryShape{entryType: typeDirectory}) {
				return
			}
		}
		for _, link := range m.Links {
			if !yield(link.GetLocalPath(), entryShape{entryType: typeLink, linkTarget: link.GetLocalTarget()}) {
				return
			}
		}
	}
}

func (m Manifest) countEntries() int { return len(m.Files) + len(m.Directories) + len(m.Links) }

// omitsDirectories reports whether m is of v0.2.0 or earlier, which recorded neither directories nor times.
func (m Manifest) omitsDirectories() bool {
	return len(m.Directories) == 0 && (len(m.Files) == 0 || m.Files[0].ModifiedAt.IsZero())
}

// sortEntries establishes the order of the lists.
func (m Manifest) sortEntries() {
	slices.SortFunc(m.Files, func(a, b ManifestFile) int { return cmp.Compare(a.Path, b.Path) })
	slices.SortFunc(m.Directories, func(a, b ManifestDirectory) int { return cmp.Compare(a.Path, b.Path) })
	slices.SortFunc(m.Links, func(a, b ManifestLink) int { return cmp.Compare(a.Path, b.Path) })
}

// readManifest returns the run whose manifest is at prefix.
func (c *Client) readManifest(ctx context.Context, bucket, prefix string) (RunInfo, error) {
	return c.readManifestVersion(ctx, bucket, joinKey(prefix, ManifestName), 0)
}

// readManifestVersion returns the run that one version of a manifest describes; see GetOptions.VersionID.
func (c *Client) readManifestVersion(
	ctx context.Context, bucket, key string, versionID objectio.VersionID,
) (RunInfo, error) {
	return c.readManifestObject(ctx, bucket, key, objectio.GetOptions{VersionID: versionID}, nil)
}

// readManifestObject returns the ManifestInfo also with ErrInvalidManifest. visitFile is as in decodeManifest.
func (c *Client) readManifestObject(
	ctx context.Context, bucket, key string, options objectio.GetOptions, visitFile fileVisitor,
) (RunInfo, error) {
	reader, err := c.objects.Get(ctx, bucket, key, options)
	if err != nil {
		return RunInfo{}, err
	}
	defer reader.Close()
	manifest, err := decodeManifest(reader, reader.Info().Size, visitFile)
	return newRunInfo(manifest, reader.Info()), objectio.WrapError("read", bucket, key, err)
}

// joinKey ignores trailing slashes of prefix, which may be empty.
func joinKey(prefix, path string) string {
	prefix = strings.TrimRight(prefix, "/")
	if prefix == "" {
		return path
	}
	return prefix + "/" + path
}
