package buffer

import "sync"

// The packs of a run differ in size, so a pool by size class would rarely reuse one. A command would then pay for the
// first touch of as much memory as it transfers. The arena reuses released memory for any size.
const (
	minArenaBufferBytes, maxArenaBufferBytes = 32 << 10, slabBytes / 2
	arenaUnitBytes                           = 16 << 10
)

// arena assigns the lowest free range of up to maxSlabCount slabs, which it keeps for good.
type arena struct {
	mutex sync.Mutex
	slabs []*arenaSlab
	// requestedBytes counts up to minHugePagedBytes, before which the arena has no slab.
	requestedBytes int
}

type arenaSlab struct {
	storage []byte
	// isUsed has an element for each unit of storage. arena.mutex guards it.
	isUsed [slabBytes / arenaUnitBytes]bool
}

var commandArena arena

// getBuffer returns nil if the arena has no room. It requires a size of at most slabBytes.
func (a *arena) getBuffer(size int) *Buffer {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.requestedBytes = min(a.requestedBytes+size, minHugePagedBytes)
	if a.requestedBytes < minHugePagedBytes {
		return nil
	}
	unitCount := (size + arenaUnitBytes - 1) / arenaUnitBytes
	for slabIndex := range maxSlabCount {
		if slabIndex == len(a.slabs) {
			a.slabs = append(a.slabs, &arenaSlab{storage: make([]byte, slabBytes)})
			adviseHugePages(a.slabs[slabIndex].storage)
		}
		slab := a.slabs[slabIndex]
		firstUnit, isFound := slab.findFreeUnits(unitCount)
		if isFound {
			slab.markUnits(firstUnit, unitCount, true)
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
	b.slab.markUnits(b.firstUnit, len(b.storage)/arenaUnitBytes, false)
}

func (s *arenaSlab) findFreeUnits(unitCount int) (firstUnit int, isFound bool) {
	for unit, isUsed := range &s.isUsed {
		switch {
		case isUsed:
			firstUnit = unit + 1
		case unit+1-firstUnit == unitCount:
			return firstUnit, true
		}
	}
	return 0, false
}

func (s *arenaSlab) markUnits(firstUnit, unitCount int, isUsed bool) {
	for unit := firstUnit; unit < firstUnit+unitCount; unit++ {
		s.isUsed[unit] = isUsed
	}
}
