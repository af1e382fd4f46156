package witness

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/crc"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/statefile"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// See docs/internals/formats/control.md.
const (
	countFormatVersion = 1
	slotBytes          = 8 * filesystem.PageSize
	// slotHeaderBytes holds the checksum, the format version, the number of stores and the sequence number.
	slotHeaderBytes = 24
	storeBytes      = 24
	maxStoreCount   = (slotBytes - slotHeaderBytes) / storeBytes
)

// slotFile has two preallocated slots, which it overwrites alternately. A torn write leaves the other one intact.
type slotFile struct {
	fileSystem vfs.FS
	path       string
	// sequence is that of the latest slot, whose index is its lowest bit.
	sequence uint64
	// unsyncedSlot is nil, or the latest slot while it or the file's name may be only in the page cache.
	unsyncedSlot []byte
}

// loadStores returns those of the latest intact slot.
func (f *slotFile) loadStores() (latestStores []*protocol.StoreCount, err error) {
	contents, err := filesystem.ReadFile(f.fileSystem, f.path)
	if (err != nil) && !filesystem.IsMissing(err) {
		return nil, err
	}
	f.sequence = 0
	for slot := range slices.Chunk(contents, slotBytes) {
		sequence, stores, err := decodeSlot(slot)
		if err != nil {
			return nil, err
		}
		if sequence > f.sequence {
			f.sequence = sequence
			latestStores = stores
		}
	}
	f.unsyncedSlot = encodeSlot(f.sequence, latestStores)
	return latestStores, nil
}

func (f *slotFile) isAllocated() bool {
	info, err := f.fileSystem.Stat(f.path)
	return (err == nil) && (info.Size() == 2*slotBytes)
}

// saveStores normally costs one write and one fdatasync. After a failure, the next call overwrites the same slot.
func (f *slotFile) saveStores(stores []*protocol.StoreCount) error {
	slot := encodeSlot(f.sequence+1, stores)
	if !f.isAllocated() {
		return f.createFile(slot)
	}
	if f.unsyncedSlot != nil {
		err := f.writeSlot(f.sequence, f.unsyncedSlot)
		if err == nil {
			err = filesystem.SyncDirectory(f.fileSystem, f.fileSystem.PathDir(f.path))
		}
		if err != nil {
			return err
		}
		f.unsyncedSlot = nil
	}
	err := f.writeSlot(f.sequence+1, slot)
	if err == nil {
		f.sequence++
	}
	return err
}

func (f *slotFile) createFile(slot []byte) error {
	f.sequence++
	contents := make([]byte, 2*slotBytes)
	copy(contents[(f.sequence%2)*slotBytes:], slot)
	// The call may fail after its rename.
	f.unsyncedSlot = slot
	err := filesystem.ReplaceFile(f.fileSystem, f.path, contents)
	if err == nil {
		f.unsyncedSlot = nil
	}
	return err
}

// writeSlot opens the file each time, so that it never writes to a directory that has been replaced.
func (f *slotFile) writeSlot(sequence uint64, slot []byte) error {
	file, err := f.fileSystem.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// vfs.File.WriteAt may modify its argument.
	_, err = file.WriteAt(slices.Clone(slot), int64(sequence%2)*slotBytes)
	if err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

func encodeSlot(sequence uint64, stores []*protocol.StoreCount) []byte {
	order := binary.LittleEndian
	slot := make([]byte, 8, slotHeaderBytes+storeBytes*len(stores))
	slot = order.AppendUint32(slot, countFormatVersion)
	slot = order.AppendUint32(slot, uint32(len(stores)))
	slot = order.AppendUint64(slot, sequence)
	for _, state := range stores {
		slot = order.AppendUint64(slot, state.StoreId)
		slot = order.AppendUint64(slot, state.Count)
		slot = order.AppendUint32(slot, uint32(state.Fence))
		slot = order.AppendUint32(slot, uint32(state.ReservedStartNumber))
	}
	order.PutUint64(slot, crc.Compute64(slot[8:]))
	return slot
}

// decodeSlot returns sequence 0 for a slot that is torn, corrupt or unused.
func decodeSlot(slot []byte) (sequence uint64, stores []*protocol.StoreCount, err error) {
	order := binary.LittleEndian
	if len(slot) < slotHeaderBytes {
		return 0, nil, nil
	}
	size := slotHeaderBytes + storeBytes*int64(order.Uint32(slot[12:]))
	if (size > int64(len(slot))) || (order.Uint64(slot) != crc.Compute64(slot[8:size])) {
		return 0, nil, nil
	}
	version := order.Uint32(slot[8:])
	if version != countFormatVersion {
		return 0, nil, statefile.NewVersionError(int(version), countFormatVersion)
	}
	for encoded := range slices.Chunk(slot[slotHeaderBytes:size], storeBytes) {
		stores = append(stores, &protocol.StoreCount{
			StoreId: order.Uint64(encoded), Count: order.Uint64(encoded[8:]),
			Fence: uint64(order.Uint32(encoded[16:])), ReservedStartNumber: uint64(order.Uint32(encoded[20:])),
		})
	}
	return order.Uint64(slot[16:]), stores, nil
}
