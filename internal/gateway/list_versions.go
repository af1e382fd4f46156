package gateway

import (
	"cmp"
	"encoding/xml"
	"errors"
	"math"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// cursorSeparator follows the sequence in a objectio.VersionPage.Cursor. No version ID contains it.
const cursorSeparator = "-"

type versionListing struct {
	XMLName xml.Name `xml:"ListVersionsResult"`
	listing
	KeyMarker           exactText
	VersionIDMarker     string    `xml:"VersionIdMarker"`
	NextKeyMarker       exactText `xml:",omitempty"`
	NextVersionIDMarker string    `xml:"NextVersionIdMarker,omitempty"`
	// Entries keeps versions and delete markers in one sequence, from which mc derives their order.
	Entries []versionEntry
}

// versionEntry is a Version or a DeleteMarker element.
type versionEntry struct {
	XMLName   xml.Name
	Key       exactText
	VersionID objectio.VersionID `xml:"VersionId"`
	IsLatest  bool
	// LastModified has milliseconds, because rclone names versions by it and mc sorts by it.
	LastModified string
	ETag         string `xml:",omitempty"`
	Size         *int64
	StorageClass string `xml:",omitempty"`
	Owner        *owner
}

func newVersionEntry(entry *objectio.VersionEntry, encoding keyEncoding) versionEntry {
	element := versionEntry{
		XMLName: xml.Name{Local: "DeleteMarker"}, Key: encoding.encode(entry.Key), VersionID: entry.VersionID,
		IsLatest: entry.IsLatest, LastModified: formatTimestamp(entry.ModifiedAt), Owner: clusterOwner,
	}
	if !entry.IsDeleteMarker {
		element.XMLName.Local = "Version"
		element.ETag = quoteETag(entry.ETag)
		element.Size = &entry.Size
		element.StorageClass = storageClass
	}
	return element
}

func (c *call) listObjectVersions() error {
	keyMarker := c.query.Get("key-marker")
	options, common, err := c.parseListing(keyMarker)
	if err != nil {
		return err
	}
	encoding := common.EncodingType
	result := versionListing{
		listing: common, KeyMarker: encoding.encode(keyMarker), VersionIDMarker: c.query.Get("version-id-marker"),
	}
	page, err := c.fetchVersionPage(options, result.VersionIDMarker)
	if err == nil {
		err = c.selectListedVersions(page.Entries)
	}
	if err != nil {
		return err
	}
	for index := range page.Entries {
		entry := &page.Entries[index]
		if entry.IsPrefix {
			result.CommonPrefixes = append(result.CommonPrefixes, commonPrefix{encoding.encode(entry.Key)})
		} else {
			result.Entries = append(result.Entries, newVersionEntry(entry, encoding))
		}
	}
	result.IsTruncated = page.IsTruncated
	if page.IsTruncated && (len(page.Entries) > 0) {
		last := page.Entries[len(page.Entries)-1]
		result.NextKeyMarker = encoding.encode(last.Key)
		if !last.IsPrefix {
			// Unlike a version ID, a cursor still marks a position after its entry has been deleted.
			result.NextVersionIDMarker = cmp.Or(page.Cursor, objectio.NullVersionID.String())
		}
	}
	return c.response.writeXML(result)
}

func (c *call) fetchVersionPage(options objectio.ListOptions, markerText string) (objectio.VersionPage, error) {
	versionOptions := objectio.ListVersionsOptions{ListOptions: options}
	var marker objectio.VersionID
	var err error
	if strings.Contains(markerText, cursorSeparator) {
		versionOptions.Cursor = markerText
	} else {
		marker, err = parseVersionID(markerText)
	}
	if err != nil {
		return objectio.VersionPage{}, err
	}
	if (markerText != "") && (options.StartAfter == "") {
		return objectio.VersionPage{}, apierror.InvalidArgument.Errorf("version-id-marker requires key-marker")
	}
	if options.Limit == 0 {
		return objectio.VersionPage{}, c.requireBucket()
	}
	versionOptions.StartAfterSequence, err = c.findMarkerSequence(options.StartAfter, marker)
	if err != nil {
		return objectio.VersionPage{}, err
	}
	return c.Client.ListVersionsPage(c.ctx, c.bucket, versionOptions)
}

// findMarkerSequence accepts the version ID of an entry of key, and a sequence.
// The two differ only for the null version and for an undeleted one.
func (c *call) findMarkerSequence(key string, marker objectio.VersionID) (uint64, error) {
	mayReadKey := c.grants.authorize(c.bucket, clustermap.Read, clustermap.RequireKey(key)) == nil
	if (marker == 0) || !mayReadKey {
		return 0, nil
	}
	if marker != objectio.NullVersionID {
		info, err := c.Client.StatWithOptions(c.ctx, c.bucket, key, objectio.StatOptions{VersionID: marker})
		switch {
		case errors.Is(err, objectio.ErrDeleteMarker), info.Version == uint64(marker):
			return uint64(marker), nil
		case errors.Is(err, objectio.ErrNotFound):
			return c.findRemovedSequence(key, marker)
		case err != nil:
			return 0, err
		}
	}
	for entry, err := range c.Client.ListKeyVersions(c.ctx, c.bucket, key, objectio.MaxPageSize) {
		if (err != nil) || (entry.VersionID == marker) {
			return entry.Sequence, err
		}
	}
	// The position of a deleted entry is unknown. Starting at the key's newest entry omits nothing.
	return math.MaxInt64, nil
}

// findRemovedSequence is findMarkerSequence for a number that is no ID of key. It is a sequence, unless
// it was the ID of an undeleted version.
func (c *call) findRemovedSequence(key string, marker objectio.VersionID) (uint64, error) {
	for entry, err := range c.Client.ListKeyVersions(c.ctx, c.bucket, key, objectio.MaxPageSize) {
		if (err != nil) || (entry.Sequence < uint64(marker)) {
			return uint64(marker), err
		}
		if entry.MayFollow(marker) {
			return entry.Sequence + 1, nil
		}
	}
	return uint64(marker), nil
}
