package runs

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// errContentDiffers is the ErrVersionChanged that is detected only after the last byte.
var errContentDiffers = fmt.Errorf("%w: the content differs", objectio.ErrVersionChanged)

// describeDifference returns nil if actual has the size, the checksum and the computed digests of expected.
func describeDifference(actual, expected ManifestFile) error {
	switch {
	case actual.Size != expected.Size:
		return fmt.Errorf("it has %d bytes, expected %d", actual.Size, expected.Size)
	case actual.Checksum != expected.Checksum:
		return fmt.Errorf("it has checksum %s, expected %s", actual.Checksum, expected.Checksum)
	case actual.MD5 != "" && actual.MD5 != expected.MD5:
		return fmt.Errorf("it has MD5 %s, expected %.80q", actual.MD5, expected.MD5)
	case actual.SHA256 != "" && actual.SHA256 != expected.SHA256:
		return fmt.Errorf("it has SHA-256 %s, expected %.80q", actual.SHA256, expected.SHA256)
	}
	return nil
}

// contentVerifier is a writer that compares what it receives with a manifest entry.
type contentVerifier struct {
	expected ManifestFile
	// versionID selects the version that readRunFile reads. The default is the current one.
	versionID objectio.VersionID
	// offset is the number of bytes that were hashed.
	offset   int64
	hasher   xxh3.Hasher
	digester objectio.Digester
}

func newContentVerifier(expected ManifestFile, digests objectio.DigestSelection) *contentVerifier {
	return &contentVerifier{expected: expected, digester: objectio.NewDigester(digests)}
}

// Write never fails.
func (v *contentVerifier) Write(data []byte) (int, error) {
	v.offset += int64(len(data))
	_, _ = v.digester.Write(data)
	return v.hasher.Write(data)
}

// checkContent follows the last Write.
func (v *contentVerifier) checkContent() error {
	actual := ManifestFile{Size: v.offset, Checksum: v.hasher.Sum128().Bytes(), Digests: v.digester.GetDigests()}
	err := describeDifference(actual, v.expected)
	if err != nil {
		return fmt.Errorf("%w: %w", errContentDiffers, err)
	}
	return nil
}

// checkRunObject turns the result of a lookup into ErrVersionChanged if it contradicts a manifest entry.
func checkRunObject(info objectio.ObjectInfo, lookupErr error, expected ManifestFile) error {
	if errors.Is(lookupErr, objectio.ErrNotFound) {
		return fmt.Errorf("%w: version %d was deleted: %w", objectio.ErrVersionChanged, expected.Version,
			objectio.ErrNotFound)
	}
	if lookupErr != nil {
		return lookupErr
	}
	if MatchFile(info, expected) == FileDiffers {
		return fmt.Errorf("%w: version %d has size %d and checksum %s, expected %d and %s",
			objectio.ErrVersionChanged, info.Version, info.Size, info.Checksum, expected.Size, expected.Checksum)
	}
	return nil
}

// readRunFile writes an object of any version to writer, from verifier.offset on. It fails with ErrVersionChanged
// unless that, after the bytes that verifier has already received, is the expected content.
func (c *Client) readRunFile(
	ctx context.Context, bucket, key string, verifier *contentVerifier, writer io.Writer,
) error {
	reader, err := c.objects.Get(ctx, bucket, key, objectio.GetOptions{VersionID: verifier.versionID})
	if err != nil {
		return checkRunObject(objectio.ObjectInfo{}, err, verifier.expected)
	}
	defer reader.Close()
	checkErr := checkRunObject(reader.Info(), nil, verifier.expected)
	if checkErr != nil {
		return checkErr
	}
	isVerifiedByReader := verifier.offset == 0 && reader.Info().PartCount == 0 &&
		verifier.digester == objectio.Digester{}
	if isVerifiedByReader {
		_, err = reader.WriteTo(writer)
		return err
	}
	if verifier.offset > 0 {
		err := reader.SetRange(objectio.Range{Offset: verifier.offset})
		if err != nil {
			return err
		}
	}
	_, err = reader.WriteTo(io.MultiWriter(writer, verifier))
	if err != nil {
		return err
	}
	return verifier.checkContent()
}

func selectPresentDigests(d objectio.Digests) objectio.DigestSelection {
	return objectio.DigestSelection{MD5: d.MD5 != "", SHA256: d.SHA256 != ""}
}
