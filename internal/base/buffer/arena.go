package buffer

import (
	"bytes"
	"sync"
	"sync/atomic"
)

// Packs and their fragments differ in size, so a pool by size class would rarely reuse one. A process would then pay
// for the first touch of as much memory as it transfers. The arena reuses released memory for any size.
const (
	maxArenaBufferBytes = slabBytes / 2
	arenaUnitBytes      = 16 << 10
	slabBytes           = 8 << 20
)

// ArenaLimits selects the buffers that come from the arena.
type ArenaLimits struct {
	// MinBufferBytes is positive. Smaller buffers stay in the pools, which need no mutex.
	MinBufferBytes int
	// TotalBytes bounds the memory, which the process never frees.
	TotalBytes int
}

// arena assigns the lowest free range of its slabs.
type arena struct {
	// limits is nil while the arena is disabled.
	limits atomic.Pointer[ArenaLimits]

	mutex sync.Mutex
	slabs []*arenaSlab
	// requestedBytes counts up to minHugePagedBytes, before which the arena has no slab.
	requestedBytes int
}

type arenaSlab struct {
	storage []byte
	// unitStates has an element for each unit of storage. arena.mutex guards it.
	unitStates [slabBytes / arenaUnitBytes]byte
}

const unitFree, unitUsed byte = 0, 1

var processArena arena

// EnableArena makes Get reuse released memory across size classes.
func EnableArena(limits ArenaLimits) { processArena.limits.Store(&limits) }

// getBuffer returns nil if size is outside the limits, or the arena has no room.
func (a *arena) getBuffer(size int) *Buffer {
	limits := a.limits.Load()
	if (limits == nil) || (size < limits.MinBufferBytes) || (size > maxArenaBufferBytes) {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.requestedBytes = min(a.requestedBytes+size, minHugePagedBytes)
	if a.requestedBytes < minHugePagedBytes {
		return nil
	}
	unitCount := (size + arenaUnitBytes - 1) / arenaUnitBytes
	for slabIndex := range limits.TotalBytes / slabBytes {
		if slabIndex == len(a.slabs) {
			a.slabs = append(a.slabs, &arenaSlab{storage: allocateStorage(slabBytes)})
		}
		slab := a.slabs[slabIndex]
		firstUnit, isFound := slab.findFreeUnits(unitCount)
		if isFound {
			slab.markUnits(firstUnit, unitCount, unitUsed)
			end := (firstUnit + unitCount) * arenaUnitBytes
			storage := slab.storage[firstUnit*arenaUnitBytes : end : end]
			return &Buffer{Bytes: storage[:size], storage: storage, slab: slab, firstUnit: firstUnit}
		}
	}
	return nil
}

func (a *arena) releaseBuffer(b *Buffer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	b.slab.markUnits(b.firstUnit, len(b.storage)/arenaUnitBytes, unitFree)
}

func (s *arenaSlab) findFreeUnits(unitCount int) (firstUnit int, isFound bool) {
	for {
		usedCount := bytes.IndexByte(s.unitStates[firstUnit:], unitFree)
		firstUnit += usedCount
		if (usedCount < 0) || (firstUnit+unitCount > len(s.unitStates)) {
			return 0, false
		}
		freeCount := bytes.IndexByte(s.unitStates[firstUnit:firstUnit+unitCount], unitUsed)
		if freeCount < 0 {
			return firstUnit, true
		}
		firstUnit += freeCount
	}
}

func (s *arenaSlab) markUnits(firstUnit, unitCount int, state byte) {
	for unit := firstUnit; unit < firstUnit+unitCount; unit++ {
		s.unitStates[unit] = state
	}
}
