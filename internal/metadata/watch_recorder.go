package metadata

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/changelog"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// changeRecorder is a shard's state machine that also copies its commits to the server's change logs.
type changeRecorder struct {
	*shard.Shard
	*auditRecorder
	state        *shardState
	changeLogs   changeLogs
	appliedIndex uint64
	// changes is empty outside Publish.
	changes []changelog.Change
}

func (r *changeRecorder) Load(source pebble.Reader) (err error) {
	r.appliedIndex, err = multiraft.ReadAppliedIndex(source, r.state.id)
	if err != nil {
		return err
	}
	r.state.hasConfirmedWatch.Store(false)
	r.changeLogs.resetReplica(r.state.id, r.appliedIndex)
	return r.Shard.Load(source)
}

func (r *changeRecorder) Apply(batch *pebble.Batch, index uint64, data []byte) (any, error) {
	r.appliedIndex = index
	return r.Shard.Apply(batch, index, data)
}

func (r *changeRecorder) Publish() {
	r.Shard.Publish()
	r.changeLogs.appendChanges(r.state.id, r.changes, r.appliedIndex)
	clear(r.changes)
	r.changes = r.changes[:0]
}

// recordKeys is the shard's OnKeysChanged.
func (r *changeRecorder) recordKeys(keys []shard.ChangedKey) {
	r.state.waiters.wakeKeys(keys)
	appliedAt := time.Now()
	for _, key := range keys {
		r.changes = append(r.changes, changelog.Change{
			BucketID: key.BucketID, Key: key.Key, Version: key.Version, EncodedObject: encodeWatchedObject(key.Object),
			AppliedAt: appliedAt,
		})
	}
}

// encodeWatchedObject returns the object field of a WatchEvent. It removes the attributes and tags of object.
func encodeWatchedObject(object *protocol.Object) []byte {
	object.Attributes = nil
	object.Tags = nil
	encoded, _ := object.MarshalVT() // The generated encoder of a message without nested ones cannot fail.
	return encoded
}
