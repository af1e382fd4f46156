package objectio

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"maps"
)

const (
	// md5MetadataName is the user metadata in which rclone expects the MD5 of an object whose ETag is none.
	md5MetadataName = "md5chksum"
	// sha256MetadataName is the system metadata that the gateway sends as the S3 checksum of the whole object.
	sha256MetadataName = "x-amz-checksum-sha256"
)

// Digests holds the hashes of a file that archives ask for, in lowercase hexadecimal. An empty one was not computed.
type Digests struct {
	MD5    string `json:"md5,omitempty"`
	SHA256 string `json:"sha256,omitempty"`
}

// AddDigestMetadata adds the computed digests to the metadata of a put, under the names that S3 tools read.
// It does not modify the maps that options has.
func AddDigestMetadata(options *PutOptions, digests Digests) {
	options.UserMetadata = addDigest(options.UserMetadata, md5MetadataName, digests.MD5)
	options.SystemMetadata = addDigest(options.SystemMetadata, sha256MetadataName, digests.SHA256)
}

func addDigest(metadata map[string]string, name, hexDigest string) map[string]string {
	if hexDigest == "" {
		return metadata
	}
	digest, _ := hex.DecodeString(hexDigest) // A Digester has encoded it.
	extended := maps.Collect(maps.All(metadata))
	extended[name] = base64.StdEncoding.EncodeToString(digest)
	return extended
}

// DigestSelection selects fields of Digests.
type DigestSelection struct{ MD5, SHA256 bool }

// Digester computes Digests. The zero value computes none.
type Digester struct{ md5, sha256 hash.Hash }

// NewDigester returns a Digester for the selected hashes.
func NewDigester(selection DigestSelection) Digester {
	var d Digester
	if selection.MD5 {
		d.md5 = md5.New()
	}
	if selection.SHA256 {
		d.sha256 = sha256.New()
	}
	return d
}

// Write never fails.
func (d Digester) Write(data []byte) (int, error) {
	for _, hasher := range []hash.Hash{d.md5, d.sha256} {
		if hasher != nil {
			hasher.Write(data)
		}
	}
	return len(data), nil
}

// GetDigests returns the hashes of the bytes written so far.
func (d Digester) GetDigests() Digests {
	formatSum := func(hasher hash.Hash) string {
		if hasher == nil {
			return ""
		}
		return hex.EncodeToString(hasher.Sum(nil))
	}
	return Digests{MD5: formatSum(d.md5), SHA256: formatSum(d.sha256)}
}
