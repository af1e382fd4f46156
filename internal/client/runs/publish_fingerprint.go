package runs

import (
	"encoding/binary"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// A repeated Publish reads no file if the manifest was published from the states that it has just scanned.
// The first call has read each file after the conclusive time of its state, so by the contract of localfile.State
// each file still has that content. See journal/manifests.md.

// fingerprintMetadataName is the key of bindFingerprint's result in the system metadata of a manifest.
const fingerprintMetadataName = "cpstore-source-fingerprint"

// computeFingerprint identifies the directory on this host, and the paths and states of its files.
// It returns nil if a write may leave a state equal.
func (s *directoryScan) computeFingerprint() []byte {
	hostName, hostErr := os.Hostname()
	directory, pathErr := filepath.Abs(s.directory)
	if (hostErr != nil) || (pathErr != nil) {
		return nil
	}
	hasher := xxh3.New()
	record := []byte(hostName + "\x00" + directory + "\x00")
	for index, state := range s.states {
		if !state.HasChangeTime() || state.MayBeMapped {
			return nil
		}
		path, _ := s.fileIndex.getPath(index)
		record = binary.AppendUvarint(state.AppendFingerprint(record), state.GetInodeNumber())
		record = append(append(record, path...), 0)
		_, _ = hasher.Write(record) // It never fails.
		record = record[:0]
	}
	fingerprint := hasher.Sum128().Bytes()
	return fingerprint[:]
}

// bindFingerprint includes the checksum of the manifest, since a program may copy its metadata to other content.
func bindFingerprint(fingerprint []byte, manifestChecksum objectio.Checksum) string {
	return objectio.Checksum(xxh3.Hash128(append(manifestChecksum[:], fingerprint...)).Bytes()).String()
}

// isPublishedFromScan reports whether manifest was published from the files of the first scan.
func (p *publication) isPublishedFromScan(manifest objectio.ObjectInfo) bool {
	recorded := manifest.SystemMetadata[fingerprintMetadataName]
	return (p.fingerprint != nil) && (recorded == bindFingerprint(p.fingerprint, manifest.Checksum))
}
