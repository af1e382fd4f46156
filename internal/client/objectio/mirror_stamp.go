package objectio

import "maps"

// MirrorStampName is the system metadata entry that marks a version as a mirror's copy.
const MirrorStampName = "cpstore-mirror"

// SetMirrorStamp is the only way to write MirrorStampName.
func SetMirrorStamp(options *PutOptions, stamp string) { options.mirrorStamp = stamp }

// replaceMirrorStamp returns systemMetadata with stamp, or without the entry if stamp is empty. A program may pass
// the SystemMetadata of a copy to its own write, which a mirror would then overwrite without a conflict.
func replaceMirrorStamp(systemMetadata map[string]string, stamp string) map[string]string {
	if systemMetadata[MirrorStampName] == stamp {
		return systemMetadata
	}
	replaced := maps.Collect(maps.All(systemMetadata))
	delete(replaced, MirrorStampName)
	if stamp != "" {
		replaced[MirrorStampName] = stamp
	}
	return replaced
}
