package objectio

import (
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Checksum is an XXH3-128 hash, big-endian. It detects corruption, not deliberate collisions.
type Checksum [16]byte

func (c Checksum) String() string { return hex.EncodeToString(c[:]) }

// MarshalText implements encoding.TextMarshaler.
func (c Checksum) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, c[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Checksum) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(c) {
		return fmt.Errorf("checksum is %.80q, expected %d hexadecimal digits", text, 2*len(c))
	}
	copy(c[:], decoded)
	return nil
}

// ObjectInfo describes one version of an object.
type ObjectInfo struct {
	Bucket, Key string
	// Version grows with each write of the key and never repeats, even after a delete.
	Version   uint64
	VersionID VersionID
	Size      int64
	// Checksum is that of the content or, if PartCount is positive, of the parts' concatenated checksums.
	Checksum Checksum
	// ETag is unquoted.
	ETag       string
	ModifiedAt time.Time
	WriteID    WriteID
	// PartCount is 0 unless CompleteUpload wrote the object.
	PartCount int
	// IsImmutable means that only the same bytes may replace this version; see PutOptions.IsImmutable.
	IsImmutable bool
	// The three maps are nil in listings. SystemMetadata holds HTTP headers and S3 checksums.
	UserMetadata, SystemMetadata, Tags map[string]string
	// Parts is set by the option IncludeParts.
	Parts []PartInfo

	// committedAt is the original ModifiedAt of an undeleted version, and otherwise zero.
	committedAt time.Time
	// originVersion is Object.origin_version.
	originVersion uint64
	// contentChecksum is Object.content_checksum, or zero.
	contentChecksum Checksum
	// isRunCommit is Object.is_run_commit, and hasRunCommitMark its presence. awaitsManifest is Object.awaits_manifest.
	isRunCommit, hasRunCommitMark, awaitsManifest bool
	// inheritsManifestType is Object.inherits_manifest_type.
	inheritsManifestType bool
}

// InheritsManifestType returns Object.inherits_manifest_type.
func InheritsManifestType(info ObjectInfo) bool { return info.inheritsManifestType }

// GetRunCommitMark returns Object.is_run_commit, and whether the version has that field.
func GetRunCommitMark(info ObjectInfo) (isRunCommit, isRecorded bool) {
	return info.isRunCommit, info.hasRunCommitMark
}

// HasRecordedChecksum reports whether Object.content_checksum of a multipart version is set, and equals checksum.
func HasRecordedChecksum(info ObjectInfo, checksum Checksum) bool {
	return (info.contentChecksum == checksum) && (checksum != Checksum{})
}

// HasOriginCommit reports whether info, or the version that it has undeleted, has this version and commit time.
func HasOriginCommit(info ObjectInfo, version uint64, committedAt time.Time) bool {
	return ((info.Version == version) && info.ModifiedAt.Equal(committedAt)) ||
		((info.originVersion == version) && info.committedAt.Equal(committedAt))
}

// AwaitsManifest returns Object.awaits_manifest.
func AwaitsManifest(info ObjectInfo) bool { return info.awaitsManifest }

// PartInfo describes one part of a multipart upload.
type PartInfo struct {
	Number int
	// ID distinguishes uploads of one part number.
	ID             [16]byte
	Size           int64
	Checksum       Checksum
	ETag           string
	SystemMetadata map[string]string
	ModifiedAt     time.Time
	// CRC64 is the part's CRC-64/NVME, or 0 if it is unknown. CompleteUpload combines
	// those of all parts, so that the same bytes are recognized in parts of any size.
	CRC64 uint64
}

// NewObjectInfo converts the object of a reply.
func NewObjectInfo(bucket, key string, object *protocol.Object) (ObjectInfo, error) {
	if object == nil {
		return ObjectInfo{}, fmt.Errorf("%w: the reply describes no object", ErrUnavailable)
	}
	info := ObjectInfo{
		Bucket:      bucket,
		Key:         key,
		Version:     object.Version,
		VersionID:   VersionID(object.ResolveVersionID()),
		Size:        int64(object.Size),
		ETag:        object.ComputeETag(),
		ModifiedAt:  convertTime(object.ModifiedUnixMs),
		PartCount:   int(object.PartCount),
		IsImmutable: object.IsImmutable,
		committedAt: convertTime(object.CommittedUnixMs), originVersion: object.OriginVersion,
		isRunCommit: object.GetIsRunCommit(), hasRunCommitMark: object.IsRunCommit != nil,
		awaitsManifest: object.AwaitsManifest, inheritsManifestType: object.InheritsManifestType,
	}
	copy(info.contentChecksum[:], object.ContentChecksum)
	copy(info.Checksum[:], object.Checksum)
	copy(info.WriteID[:], object.WriteId)
	var err error
	info.UserMetadata, info.SystemMetadata, info.Tags, err = decodeMetadata(object.Attributes, object.Tags)
	return info, err
}

func newPartInfos(parts []*protocol.Part) ([]PartInfo, error) {
	var infos []PartInfo
	for _, part := range parts {
		info := PartInfo{
			Number: int(part.Number), Size: int64(part.Size), ETag: part.Etag,
			ModifiedAt: convertTime(part.ModifiedUnixMs),
		}
		info.CRC64 = part.Crc64
		copy(info.ID[:], part.PartId)
		copy(info.Checksum[:], part.Checksum)
		var err error
		_, info.SystemMetadata, _, err = decodeMetadata(part.Attributes, nil)
		if err != nil {
			return nil, err
		}
		infos = append(infos, info)
	}
	return infos, nil
}

// encodeMetadata returns the encoded Attributes and Tags messages.
func encodeMetadata(
	userMetadata, systemMetadata, tags map[string]string,
) (encodedAttributes, encodedTags []byte, err error) {
	if len(userMetadata)+len(systemMetadata)+len(tags) == 0 {
		return nil, nil, nil
	}
	attributesMessage := &protocol.Attributes{UserMetadata: userMetadata, SystemMetadata: systemMetadata}
	tagsMessage := &protocol.Tags{Tags: tags}
	if max(attributesMessage.SizeVT(), tagsMessage.SizeVT()) > protocol.MaxAttributesBytes {
		return nil, nil, fmt.Errorf("%w: metadata has %d bytes and tags have %d, the limit is %d each",
			ErrInvalidArgument, attributesMessage.SizeVT(), tagsMessage.SizeVT(), protocol.MaxAttributesBytes)
	}
	encodedAttributes, err = attributesMessage.MarshalVT()
	if err != nil {
		return nil, nil, err
	}
	encodedTags, err = tagsMessage.MarshalVT()
	return encodedAttributes, encodedTags, err
}

func decodeMetadata(encodedAttributes, encodedTags []byte) (
	userMetadata, systemMetadata, tags map[string]string, err error,
) {
	var attributesMessage protocol.Attributes
	var tagsMessage protocol.Tags
	err = attributesMessage.UnmarshalVT(encodedAttributes)
	if err != nil {
		return nil, nil, nil, fmt.Errorf("decode the stored metadata: %w", err)
	}
	err = tagsMessage.UnmarshalVT(encodedTags)
	if err != nil {
		return nil, nil, nil, fmt.Errorf("decode the stored tags: %w", err)
	}
	return attributesMessage.UserMetadata, attributesMessage.SystemMetadata, tagsMessage.Tags, nil
}

// convertTime maps 0 to the zero time.
func convertTime(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs).UTC()
}

// LookUpObject is Stat with the fields that ObjectInfo omits. operation is for the error.
func (c *Client) LookUpObject(ctx context.Context, operation, bucket, key string) (object *protocol.Object, _ error) {
	err := c.RunWithKey(ctx, operation, bucket, key, func(t Target) error {
		response, err := c.LookUpKey(ctx, t, &protocol.LookupRequest{}, nil)
		object = response.GetObject().CloneVT()
		return err
	})
	return object, err
}
