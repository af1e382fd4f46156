package control

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// formatVersion is the first byte of each log entry and row value; see docs/internals/formats/control.md.
const formatVersion = 1

// The byte that follows the group's key prefix.
const (
	rowBucket   = 'b'
	rowDisk     = 'd'
	rowEpoch    = 'e'
	rowGroup    = 'g'
	rowKey      = 'k'
	rowNode     = 'n'
	rowSettings = 's'
	// These sort after the kinds that make up the map.
	rowPrunedBucket = 'z'
	rowBucketChange = '{'
	rowChangeExpiry = '|'
)

// StateMachine is the control group's multiraft.StateMachine. Each log entry is a delta that applies only at its base
// epoch.
type StateMachine struct {
	// OnAuditedChanges, if set before Load, is called from Apply with the resulting map. It must not block.
	OnAuditedChanges func(index uint64, changes []*protocol.AuditedChange, view *clustermap.View)

	genesis  *protocol.ClusterMap
	onChange func(*protocol.ClusterMap)
	// applied includes the entries whose batch is not yet published.
	applied *clustermap.View
	// hasRows is false until the first entry stores the genesis map.
	hasRows   bool
	published atomic.Pointer[clustermap.View]
}

// NewStateMachine returns a state machine whose state is genesis until an entry is applied. genesis may be
// nil for a replica that starts from a snapshot. onChange receives the complete map after Load, and deltas
// afterwards; it must not block or modify them.
func NewStateMachine(genesis *protocol.ClusterMap, onChange func(*protocol.ClusterMap)) *StateMachine {
	return &StateMachine{genesis: genesis, onChange: onChange}
}

// View returns the published state, or nil while the replica awaits its snapshot.
func (m *StateMachine) View() *clustermap.View { return m.published.Load() }

// Load reads the map from its rows.
func (m *StateMachine) Load(reader pebble.Reader) error {
	clusterMap, err := readRows(reader)
	if err != nil {
		return fmt.Errorf("load the cluster map: %w", err)
	}
	m.hasRows = clusterMap.Epoch > 0
	if !m.hasRows {
		clusterMap = m.genesis
	}
	if clusterMap != nil {
		m.applied = clustermap.New(clusterMap)
		m.published.Store(m.applied)
		m.onChange(m.applied.Delta(0))
	}
	return nil
}

// Apply returns true if it applied the entry's delta, and false if the map is at another epoch than the delta's base.
func (m *StateMachine) Apply(batch *pebble.Batch, index uint64, data []byte) (any, error) {
	delta := new(protocol.ClusterMap)
	err := mergeEncodedMap(delta, data)
	if err != nil {
		return nil, fmt.Errorf("control entry %d: %w", index, err)
	}
	if m.applied == nil {
		return nil, fmt.Errorf("control entry %d: the replica has neither the genesis map nor a snapshot", index)
	}
	if delta.BaseEpoch != m.applied.Epoch() || delta.Epoch != delta.BaseEpoch+1 {
		return false, nil
	}
	next, err := m.applied.Apply(delta)
	if err != nil {
		return nil, err
	}
	if m.OnAuditedChanges != nil {
		m.OnAuditedChanges(index, delta.AuditedChanges, next)
	}
	changedRecords := delta
	if !m.hasRows {
		changedRecords = next.Delta(0)
	}
	previous := m.applied
	m.applied = next
	m.hasRows = true
	return true, errors.Join(
		writeRows(batch, changedRecords),
		writeChangeRows(batch, delta),
		archivePrunedBuckets(batch, previous, next),
		deletePrunedKeys(batch, previous, next),
	)
}

// deletePrunedKeys deletes the rows of the access keys that previous has and next lacks.
func deletePrunedKeys(batch *pebble.Batch, previous, next *clustermap.View) (err error) {
	for _, key := range previous.Keys() {
		if key.IsRevoked && (next.Key(key.Id) == nil) {
			err = errors.Join(err, batch.Delete(makeRowKey(rowKey, []byte(key.Id)), nil))
		}
	}
	return err
}

// Publish makes the applied entries visible to View and onChange.
func (m *StateMachine) Publish() {
	previous := m.published.Swap(m.applied)
	if previous != m.applied {
		m.onChange(m.applied.Delta(previous.Epoch()))
	}
}

func encodeMap(clusterMap *protocol.ClusterMap) ([]byte, error) {
	encoded := make([]byte, 1+clusterMap.SizeVT())
	encoded[0] = formatVersion
	_, err := clusterMap.MarshalToSizedBufferVT(encoded[1:])
	return encoded, err
}

// mergeEncodedMap appends the records in encoded to clusterMap.
func mergeEncodedMap(clusterMap *protocol.ClusterMap, encoded []byte) error {
	if len(encoded) == 0 || encoded[0] != formatVersion {
		return fmt.Errorf("format version is %v, expected %d", encoded[:min(len(encoded), 1)], formatVersion)
	}
	return clusterMap.UnmarshalVT(encoded[1:])
}

// writeRows stores each record as a ClusterMap that holds nothing else, so that readRows only merges the values.
func writeRows(batch *pebble.Batch, delta *protocol.ClusterMap) (err error) {
	writeRow := func(kind byte, id []byte, row *protocol.ClusterMap) {
		value, encodeErr := encodeMap(row)
		err = errors.Join(err, encodeErr, batch.Set(makeRowKey(kind, id), value, nil))
	}
	writeRow(rowEpoch, nil, &protocol.ClusterMap{
		Epoch: delta.Epoch, GenesisId: delta.GenesisId,
		PrunedEpoch: delta.PrunedEpoch, PrunedKeyEpoch: delta.PrunedKeyEpoch,
	})
	if delta.Settings != nil {
		writeRow(rowSettings, nil, &protocol.ClusterMap{Settings: delta.Settings})
	}
	for _, node := range delta.Nodes {
		writeRow(rowNode, encodeID(node.Id), &protocol.ClusterMap{Nodes: []*protocol.Node{node}})
	}
	for _, disk := range delta.Disks {
		writeRow(rowDisk, encodeID(disk.Id), &protocol.ClusterMap{Disks: []*protocol.Disk{disk}})
	}
	for _, group := range delta.Groups {
		writeRow(rowGroup, encodeID(group.Id), &protocol.ClusterMap{Groups: []*protocol.Group{group}})
	}
	for _, bucket := range delta.Buckets {
		writeRow(rowBucket, encodeID(bucket.Id), &protocol.ClusterMap{Buckets: []*protocol.Bucket{bucket}})
	}
	for _, key := range delta.Keys {
		writeRow(rowKey, []byte(key.Id), &protocol.ClusterMap{Keys: []*protocol.AccessKey{key}})
	}
	return err
}

func readRows(reader pebble.Reader) (*protocol.ClusterMap, error) {
	prefix := multiraft.KeyPrefix(protocol.ControlGroupID)
	end := slices.Concat(prefix, []byte{rowPrunedBucket})
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: end})
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	clusterMap := new(protocol.ClusterMap)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		err := mergeEncodedMap(clusterMap, iterator.Value())
		if err != nil {
			return nil, fmt.Errorf("row %q: %w", iterator.Key(), err)
		}
	}
	return clusterMap, iterator.Error()
}

func encodeID[ID ~uint32](id ID) []byte { return binary.BigEndian.AppendUint32(nil, uint32(id)) }
