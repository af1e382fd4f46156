package shard

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// table is the key byte that follows the shard's prefix. docs/internals/formats/shard.md specifies each table.
type table byte

const (
	tableCommits         table = 'C'
	tablePackUsages      table = 'D'
	tableManifests       table = 'K'
	tableMembers         table = 'M'
	tablePackLocations   table = 'P'
	tableRemovals        table = 'R'
	tableRunUploads      table = 'U'
	tableConcentrated    table = 'Z'
	tableAttempts        table = 'a'
	tableBuckets         table = 'b'
	tableContents        table = 'c'
	tableDeadAttempts    table = 'd'
	tableOutcomeExpiries table = 'e'
	tableFencedDisks     table = 'f'
	tableGarbage         table = 'g'
	tableDiskAudits      table = 'h'
	tableIndexRuns       table = 'i'
	tableIndexChanges    table = 'j'
	tableClosedUploads   table = 'k'
	tableSequences       table = 'l'
	tableMultipartTimers table = 'm'
	tableRetained        table = 'n'
	tableOutcomesV7      table = 'o'
	tableOutcomesV8      table = 'p'
	tableDeletes         table = 'q'
	tableReleases        table = 'r'
	tableReferences      table = 's'
	tableStageTimers     table = 't'
	tableUploads         table = 'u'
	tableVersions        table = 'v'
	tableTombstones      table = 'w'
	tableRetirements     table = 'x'
	tableIntents         table = 'y'
	tableState           table = 'z'
)

// Sections of one content ID in tableContents. Those from sectionParts on exist only while the upload is open.
const (
	sectionExtents byte = iota + 1
	sectionStripes
	sectionParts
	sectionPartNumbers
	sectionClosedParts
)

// rowKey builds a Pebble key. Its methods append in place: clone a key before extending it twice.
type rowKey []byte

func (k rowKey) addByte(value byte) rowKey     { return append(k, value) }
func (k rowKey) addBytes(value []byte) rowKey  { return append(k, value...) }
func (k rowKey) addString(value string) rowKey { return append(k, value...) }
func (k rowKey) addUint32(value uint32) rowKey { return binary.BigEndian.AppendUint32(k, value) }
func (k rowKey) addUint64(value uint64) rowKey { return binary.BigEndian.AppendUint64(k, value) }

func (k rowKey) addBucketID(id protocol.BucketID) rowKey { return k.addUint32(uint32(id)) }
func (k rowKey) addDiskID(id protocol.DiskID) rowKey     { return k.addUint32(uint32(id)) }

const unixMilliSize = 6

// addUnixMilli appends the time with which attempt IDs and UUIDv7s begin.
func (k rowKey) addUnixMilli(unixMs int64) rowKey {
	return k.addUint64(uint64(unixMs) << 16)[:len(k)+unixMilliSize]
}

func decodeUnixMilli(encoded []byte) int64 { return int64(binary.BigEndian.Uint64(encoded) >> 16) }

// addScope appends a fixed-size identity of an object key.
func (k rowKey) addScope(bucketID protocol.BucketID, key string) rowKey {
	return k.addBucketID(bucketID).addUint64(xxh3.HashString(key))
}

// addEscaped appends value with each zero byte followed by 0xff, so that the
// terminator {0, 0} sorts below every continuation.
func (k rowKey) addEscaped(value string) rowKey {
	for index := range len(value) {
		k = append(k, value[index])
		if value[index] == 0 {
			k = append(k, 0xff)
		}
	}
	return k
}

// computeEnd returns the lowest key above every key that begins with k.
func (k rowKey) computeEnd() rowKey {
	end := slices.Clone(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// keyspace is a shard's key prefix.
type keyspace []byte

func (p keyspace) makeKey(table table) rowKey {
	const typicalKeyBytes = 64
	return append(append(make(rowKey, 0, typicalKeyBytes), p...), byte(table))
}

func (p keyspace) getTable(key []byte) table { return table(key[len(p)]) }

// trimTable returns the part of key after the table tag.
func (p keyspace) trimTable(key []byte) []byte { return key[len(p)+1:] }

func (p keyspace) makeVersionKey(bucketID protocol.BucketID, key string) rowKey {
	return p.makeKey(tableVersions).addBucketID(bucketID).addString(key)
}

func (p keyspace) makeAttemptKey(attemptID []byte) rowKey {
	return p.makeKey(tableAttempts).addBytes(attemptID)
}

func (p keyspace) makeUploadKey(bucketID protocol.BucketID, key string, uploadID []byte) rowKey {
	return p.makeKey(tableUploads).addBucketID(bucketID).addEscaped(key).addByte(0).addByte(0).addBytes(uploadID)
}

func (p keyspace) makeContentKey(contentID uint64, section byte) rowKey {
	return p.makeKey(tableContents).addUint64(contentID).addByte(section)
}
