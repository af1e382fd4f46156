package mirror

import (
	"context"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// contentHeaders are the system metadata that every kind of target stores.
var contentHeaders = []string{
	"Content-Type", "Content-Encoding", "Content-Language", "Content-Disposition", "Cache-Control", "Expires",
}

// listAttributes returns the user metadata, the content headers and the tags of info, under distinct names.
func (m *Mirror) listAttributes(info objectio.ObjectInfo) map[string]string {
	attributes := map[string]string{}
	for name, value := range info.UserMetadata {
		if !m.isTargetCluster() {
			// HTTP keeps neither the case of a name nor the spaces around a value.
			name, value = strings.ToLower(name), strings.TrimSpace(value)
		}
		if (name != stampName) && (name != layoutName) {
			attributes["metadata "+name] = value
		}
	}
	for _, name := range contentHeaders {
		// An S3 store reports one of these types for an object without one.
		value := info.SystemMetadata[name]
		if (value != "") && (value != "binary/octet-stream") && (value != "application/octet-stream") {
			attributes["header "+name] = value
		}
	}
	for name, value := range info.Tags {
		attributes["tag "+name] = value
	}
	return attributes
}

// haveSameAttributes accepts the further attributes that a tool has stored in an S3 store, unless a write would follow.
func (m *Mirror) haveSameAttributes(c *change) bool {
	expected, stored := m.listAttributes(c.source), m.listAttributes(c.object.ObjectInfo)
	for name, expectedValue := range expected {
		value, isStored := stored[name]
		if !isStored || (value != expectedValue) {
			return false
		}
	}
	return (len(stored) == len(expected)) ||
		(!m.isTargetCluster() && !m.isOwnCopy(c.object) && !m.options.AdoptsEqualObjects)
}

// verifyStamp fails with errForeignObject if a tool has changed the content of a copy and kept its metadata.
func (m *Mirror) verifyStamp(ctx context.Context, object targetObject) error {
	if hasContentChecksum(object.ObjectInfo) {
		return nil
	}
	checksum, err := m.hashTargetObject(ctx, object)
	if (err == nil) && (checksum != object.stamp.checksum) {
		return errForeignObject
	}
	return err
}

func (m *Mirror) haveSameContent(ctx context.Context, source objectio.ObjectInfo, object targetObject) (bool, error) {
	if source.Size != object.Size {
		return false, nil
	}
	checksum, err := m.computeSourceChecksum(ctx, source)
	if err != nil {
		return false, err
	}
	return m.hasContent(ctx, object, source.Size, checksum)
}

// hasContent reads object if its metadata does not decide.
func (m *Mirror) hasContent(
	ctx context.Context, object targetObject, size int64, expected objectio.Checksum,
) (_ bool, err error) {
	if object.isAbsent() || (object.Size != size) {
		return false, object.err
	}
	checksum, isKnown := object.getRecordedChecksum()
	if !isKnown {
		checksum, err = m.hashTargetObject(ctx, object)
	}
	return (err == nil) && (checksum == expected), err
}

func (m *Mirror) hashTargetObject(ctx context.Context, object targetObject) (objectio.Checksum, error) {
	reader, err := m.target.openObject(ctx, object)
	if err != nil {
		return objectio.Checksum{}, wrapSiteError("target", err)
	}
	defer reader.Close()
	return objectio.ComputeChecksum(ctx, m.limitReader(ctx, reader))
}

// computeSourceChecksum reads a multipart object, whose stored checksum is not that of its content.
func (m *Mirror) computeSourceChecksum(ctx context.Context, source objectio.ObjectInfo) (objectio.Checksum, error) {
	if hasContentChecksum(source) {
		return source.Checksum, nil
	}
	reader, err := m.openSourceObject(ctx, source)
	if err != nil {
		return objectio.Checksum{}, err
	}
	defer reader.Close()
	return objectio.ComputeChecksum(ctx, m.limitReader(ctx, reader))
}

func (m *Mirror) openSourceObject(ctx context.Context, source objectio.ObjectInfo) (*objectio.Reader, error) {
	reader, err := m.source.Get(ctx, source.Bucket, source.Key, objectio.GetOptions{IfVersion: source.Version})
	return reader, wrapSiteError("source", err)
}
