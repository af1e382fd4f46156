package storage

import (
	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// backgroundTimeShare is the part of a hard disk's time that all of its background work may use together.
const backgroundTimeShare = 1.0 / 3

var classesByMedium = map[filesystem.Medium]protocol.DiskClass{
	filesystem.MediumSolidState: protocol.DiskClass_DISK_CLASS_FLASH,
	filesystem.MediumRotational: protocol.DiskClass_DISK_CLASS_HDD,
}

// detectClass precedes each opening of the store, since another device may have been mounted at the path.
func (s *diskSlot) detectClass() {
	s.detectedClass.Store(int32(classesByMedium[s.fileSystem.DetectMedium(s.config.Path)]))
	s.endClassDetection()
}

// declareClass applies the class in config, or its absence. An open store follows within probeInterval.
func (s *diskSlot) declareClass(config DiskConfig) {
	if config.HasClass {
		s.declaredClass.Store(&config.Class)
		s.endClassDetection()
	} else {
		s.declaredClass.Store(nil)
	}
}

func (s *diskSlot) isHardDisk() bool { return s.getClass() == protocol.DiskClass_DISK_CLASS_HDD }

func (s *diskSlot) getClass() protocol.DiskClass {
	declared := s.declaredClass.Load()
	if declared != nil {
		return *declared
	}
	return protocol.DiskClass(s.detectedClass.Load())
}

// getBackgroundLimiter returns nil, which sets no limit, unless the disk is a hard disk.
func (s *diskSlot) getBackgroundLimiter() *admission.TimeLimiter {
	if !s.isHardDisk() {
		return nil
	}
	return s.hardDiskLimiter
}
