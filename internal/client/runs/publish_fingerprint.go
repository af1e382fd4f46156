package runs

import (
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// A repeated Publish reads no file if the manifest was published from the states that it has just scanned.
// The first call has read each file after the conclusive time of its state, so by the contract of localfile.State
// each file still has that content, unless it may have been mapped. See journal/manifests.md.

// fingerprintMetadataName is the key of encodeFingerprint's result in the system metadata of a manifest.
const fingerprintMetadataName = "cpstore-source-fingerprint"

// sourceFingerprint identifies a directory on this host, and the paths and states of its files.
type sourceFingerprint struct {
	// hash is nil if a write may leave a state equal without a mapping.
	hash []byte
	// mappedSinceUnixNs is the earliest change time of a file with State.MayBeMapped, or noMappedFile.
	mappedSinceUnixNs int64
}

const noMappedFile = math.MaxInt64

func (s *directoryScan) computeFingerprint() sourceFingerprint {
	hostName, hostErr := os.Hostname()
	directory, pathErr := filepath.Abs(s.directory)
	if (hostErr != nil) || (pathErr != nil) {
		return sourceFingerprint{}
	}
	hasher := xxh3.New()
	mappedSinceUnixNs := int64(noMappedFile)
	record := []byte(hostName + "\x00" + directory + "\x00")
	for index, state := range s.states {
		if !state.HasChangeTime() {
			return sourceFingerprint{}
		}
		if state.MayBeMapped {
			mappedSinceUnixNs = min(mappedSinceUnixNs, state.GetChangeTime().UnixNano())
		}
		path, _ := s.fileIndex.getPath(index)
		record = binary.AppendUvarint(state.AppendFingerprint(record), state.GetInodeNumber())
		record = append(append(record, path...), 0)
		_, _ = hasher.Write(record) // It never fails.
		record = record[:0]
	}
	hash := hasher.Sum128().Bytes()
	return sourceFingerprint{hash: hash[:], mappedSinceUnixNs: mappedSinceUnixNs}
}

// encodeFingerprint includes the checksum of the manifest, since a program may copy its metadata to other content.
// For v0.5.0, a result with mappedSinceUnixNs matches no directory.
func (f sourceFingerprint) encodeFingerprint(manifestChecksum objectio.Checksum) string {
	encoded := objectio.Checksum(xxh3.Hash128(append(manifestChecksum[:], f.hash...)).Bytes()).String()
	if f.mappedSinceUnixNs == noMappedFile {
		return encoded
	}
	return encoded + ":" + strconv.FormatInt(f.mappedSinceUnixNs, 10)
}

// matchManifest returns a function that reports whether a file of f is known to have its content in manifest.
func (f sourceFingerprint) matchManifest(manifest objectio.ObjectInfo) (isUnchanged func(localfile.State) bool) {
	recorded := manifest.SystemMetadata[fingerprintMetadataName]
	f.mappedSinceUnixNs = noMappedFile
	_, timeText, hasTime := strings.Cut(recorded, ":")
	if hasTime {
		f.mappedSinceUnixNs, _ = strconv.ParseInt(timeText, 10, 64) // Invalid text fails the comparison below.
	}
	isMatch := (f.hash != nil) && (recorded == f.encodeFingerprint(manifest.Checksum))
	return func(state localfile.State) bool {
		return isMatch && !state.MayBeMapped && (state.GetChangeTime().UnixNano() < f.mappedSinceUnixNs)
	}
}
