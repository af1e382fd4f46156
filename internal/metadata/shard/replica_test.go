package shard

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	testBucketID       = 7
	testLeaseMs        = 5000
	testStageTimeoutMs = 8000
	testMultipartMs    = 20_000
	testRetentionMs    = 40_000
	testStartUnixMs    = 1_800_000_000_000
	testYearMs         = 365 * 24 * 3_600_000
	testStripeSize     = 100
	pastLeaseMs        = testLeaseMs + 3000
	pastRetentionMs    = testRetentionMs + 7000
	kindCommitted      = protocol.OutcomeKind_OUTCOME_KIND_COMMITTED
	kindAborted        = protocol.OutcomeKind_OUTCOME_KIND_ABORTED
	kindFailed         = protocol.OutcomeKind_OUTCOME_KIND_PRECONDITION_FAILED
	kindUnrecorded     = protocol.OutcomeKind_OUTCOME_KIND_UNRECORDED
	verdictKeep        = protocol.Verdict_VERDICT_KEEP
	verdictDead        = protocol.Verdict_VERDICT_DEAD
	verdictPending     = protocol.Verdict_VERDICT_PENDING
	wholeObject        = ^uint64(0)
)

var testPrefix = []byte{'g', 0, 0, 0, 0xff}

// testingT is satisfied by *testing.T, *testing.B and *rapid.T.
type testingT interface {
	require.TestingT
	Helper()
	Cleanup(func())
}

// replica drives one Shard as its Raft host and its leader would.
type replica struct {
	t     testingT
	db    *pebble.DB
	shard *Shard
	index uint64
	// nowUnixMs is the true time, which clients use; the leader's clock is ahead of it by leaderSkewMs.
	nowUnixMs          int64
	leaderSkewMs       int64
	isClockUnconfirmed bool
	isWriteOnce        bool
	idCount            uint64
	cachedRowCount     int
	cachedDeleteBytes  int
	// revision and bucket stand for the leader's map. bucket is nil until a deletion begins.
	revision uint32
	bucket   *protocol.Bucket
	// lastWrites is the encoded batch of the last applyEntries.
	lastWrites []byte
	// onApply observes each entry with its result.
	onApply func(data []byte, result *protocol.CommandResult)
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func newDatabaseOptions(memTableBytes uint64) *pebble.Options {
	options := &pebble.Options{
		FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatValueSeparation, DisableWAL: true,
		MemTableSize: memTableBytes, CacheSize: 4 * int64(memTableBytes), Logger: silentLogger{pebble.DefaultLogger},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return options
}

func openDatabase(t testingT, memTableBytes uint64) *pebble.DB {
	return openDatabaseWithOptions(t, newDatabaseOptions(memTableBytes))
}

func openDatabaseWithOptions(t testingT, options *pebble.Options) *pebble.DB {
	db, err := pebble.Open("", options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

// newIdleReplica returns a replica that has applied no tick.
func newIdleReplica(t testingT) *replica {
	r := &replica{t: t, db: openDatabase(t, 4<<20), nowUnixMs: testStartUnixMs, cachedRowCount: 16}
	r.cachedDeleteBytes = 512
	r.revision = protocol.LatestRevision
	r.reload()
	return r
}

func newReplica(t testingT) *replica { return newReplicaAtRevision(t, protocol.LatestRevision) }

func newReplicaAtRevision(t testingT, revision uint32) *replica {
	r := newIdleReplica(t)
	r.revision = revision
	r.applyTick(0)
	return r
}

func (r *replica) reload() {
	getBucket := func(protocol.BucketID) *protocol.Bucket { return r.bucket }
	r.shard = New(0, Options{
		KeyPrefix: testPrefix, GetBucket: getBucket,
		CachedRowCount: r.cachedRowCount, CachedDeleteBytes: r.cachedDeleteBytes,
	})
	require.NoError(r.t, r.shard.Load(r.db))
}

func (r *replica) applyEntries(entries ...[]byte) []*protocol.CommandResult {
	batch := r.db.NewIndexedBatch()
	defer batch.Close()
	results := make([]*protocol.CommandResult, len(entries))
	for index, data := range entries {
		r.index++
		result, err := r.shard.Apply(batch, r.index, data)
		require.NoError(r.t, err)
		results[index] = result.(*protocol.CommandResult)
	}
	r.lastWrites = append(r.lastWrites[:0], batch.Repr()...)
	require.NoError(r.t, batch.Commit(pebble.NoSync))
	r.shard.Publish()
	r.requireSavedState()
	return results
}

// requireSavedState fails if a restart would load another state than the one in memory.
func (r *replica) requireSavedState() {
	stored := reader{keyspace: testPrefix, source: r.db}
	saved := &row.State{}
	if stored.getRow(stored.makeKey(tableState), saved) {
		require.True(r.t, proto.Equal(saved, r.shard.state), "saved %v, in memory %v", saved, r.shard.state)
	}
}

func (r *replica) encodeCommand(command *protocol.Command) []byte {
	command.LeaderUnixMs = r.nowUnixMs + r.leaderSkewMs
	command.IsWriteOnce = r.isWriteOnce
	command.Revision = r.revision
	command.IsClockUnconfirmed = r.isClockUnconfirmed
	command.BucketStamp = r.bucket.NewStamp()
	command.RetentionPolicy = r.bucket.GetRetentionPolicy()
	data, err := command.MarshalVT()
	require.NoError(r.t, err)
	return data
}

func (r *replica) apply(command *protocol.Command) *protocol.CommandResult {
	data := r.encodeCommand(command)
	result := r.applyEntries(data)[0]
	if r.onApply != nil {
		r.onApply(data, result)
	}
	return result
}

func (r *replica) requireSuccess(command *protocol.Command) *protocol.CommandResult {
	r.t.Helper()
	result := r.apply(command)
	require.Nil(r.t, result.Error)
	return result
}

func (r *replica) requireOutcome(expected protocol.OutcomeKind, command *protocol.Command) *protocol.Outcome {
	r.t.Helper()
	outcome := r.requireSuccess(command).Outcome
	require.Equal(r.t, expected, outcome.Kind)
	return outcome
}

func (r *replica) requireRefusal(expected protocol.Code, command *protocol.Command) {
	r.t.Helper()
	result := r.apply(command)
	require.NotNil(r.t, result.Error, "result is %v", result)
	require.Equal(r.t, expected, result.Error.Code, result.Error.Message)
}

func (r *replica) newTick(elapsedMs uint64) *protocol.Command {
	return newCommand("", &protocol.Tick{
		PreviousIndex: r.shard.GetStats().LastTickIndex, ElapsedMs: elapsedMs, ReadLeaseMs: testLeaseMs,
		StageTimeoutMs: testStageTimeoutMs, MultipartTimeoutMs: testMultipartMs, WriteIdRetentionMs: testRetentionMs,
	})
}

func (r *replica) applyTick(elapsedMs uint64) {
	r.nowUnixMs += int64(elapsedMs)
	r.requireSuccess(r.newTick(elapsedMs))
}

func (r *replica) advanceTime(durationMs uint64) {
	for durationMs > 0 || r.shard.GetStats().HasMoreWork {
		elapsedMs := min(durationMs, MaxTickElapsedMs)
		r.applyTick(elapsedMs)
		durationMs -= elapsedMs
	}
}

// newUUID returns a UUIDv7. IDs come from a counter, so that rapid can replay a failure.
func (r *replica) newUUID() []byte {
	id := protocol.NewUUIDv7(time.UnixMilli(r.nowUnixMs))
	r.idCount++
	id[6], id[7] = 0x70, 0
	binary.BigEndian.PutUint64(id[8:], r.idCount)
	return id[:]
}

func (r *replica) newWrite() *protocol.Write { return &protocol.Write{Id: r.newUUID()} }

func (r *replica) newWriteV8() *protocol.Write {
	write := &protocol.Write{Id: r.newUUID(), IssuedUnixMs: r.nowUnixMs}
	copy(write.Id, "random\x80")
	return write
}

func (r *replica) newAttemptID(key string) []byte {
	id := protocol.NewAttemptID(testBucketID, protocol.HashKey(testBucketID, key), time.UnixMilli(r.nowUnixMs))
	copy(id[14:], r.newUUID()[6:])
	return id[:]
}

// newStripe returns a 2+1 stripe on disks 1, 2 and 3.
func (r *replica) newStripe(key string) *protocol.Stripe {
	return &protocol.Stripe{
		AttemptId: r.newAttemptID(key), Size: testStripeSize, DataFragmentCount: 2, DiskIds: []protocol.DiskID{1, 2, 3},
		Checksums: []uint64{1, 2, 3},
	}
}

func (r *replica) newPut(key string) *protocol.Command {
	return newCommand(key, &protocol.Commit{
		Write: r.newWrite(), Object: &protocol.Object{Size: testStripeSize, Checksum: []byte("sum")},
		Stripe: r.newStripe(key),
	})
}

// restagePut returns put with the same write ID and a new attempt.
func (r *replica) restagePut(put *protocol.Command) *protocol.Command {
	put = put.CloneVT()
	put.GetCommit().Stripe = r.newStripe(put.Key)
	return put
}

// putObject commits a new stripe and returns it with its version.
func (r *replica) putObject(key string) (*protocol.Stripe, uint64) {
	put := r.newPut(key)
	return put.GetCommit().Stripe, r.requireOutcome(kindCommitted, put).Version
}

func (r *replica) newDelete(key string) *protocol.Command {
	return newCommand(key, &protocol.Delete{Write: r.newWrite()})
}

// newReplace moves fragment 0 of a stripe to a disk.
func (r *replica) newReplace(expected *protocol.Stripe, diskID protocol.DiskID) *protocol.Command {
	return newCommand("", &protocol.ReplaceFragments{
		Expected: expected, AttemptId: r.newAttemptID("key"), FragmentIndexes: []uint32{0},
		DiskIds: []protocol.DiskID{diskID},
	})
}

func newAbortAttempt(attemptID []byte) *protocol.Command {
	return newCommand("", &protocol.AbortAttempts{AttemptIds: [][]byte{attemptID}})
}

func newResolve(put *protocol.Command) *protocol.Command {
	return newCommand(put.Key, &protocol.ResolveWrite{Write: put.GetCommit().Write})
}

func newExtendRead(key string, version uint64) *protocol.Command {
	return newCommand(key, &protocol.ExtendRead{Version: version, Length: wholeObject})
}

// newCommand wraps an operation message in the oneof field of its type.
func newCommand(key string, operation interface{ ProtoReflect() protoreflect.Message }) *protocol.Command {
	command := &protocol.Command{BucketId: testBucketID, Key: key}
	message := operation.ProtoReflect()
	fields := command.ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.Message() == message.Descriptor() {
			command.ProtoReflect().Set(field, protoreflect.ValueOfMessage(message))
		}
	}
	return command
}

// lookUpRange returns nil for an absent key.
func (r *replica) lookUpRange(key string, offset, length uint64) *protocol.LookupResponse {
	response, err := r.shard.Lookup(r.db, &protocol.LookupRequest{
		BucketId: testBucketID, Key: key, Offset: offset, Length: length, IncludeParts: true,
	})
	if protocol.GetCode(err) != protocol.Code_NOT_FOUND {
		require.NoError(r.t, err)
	}
	return response
}

func (r *replica) lookUpStripe() *protocol.Stripe {
	return r.lookUpRange("key", 0, 1).Stripes[0]
}

// fragmentCopy is one fragment ID on one disk.
type fragmentCopy struct {
	diskID     protocol.DiskID
	fragmentID protocol.FragmentID
}

func listCopies(stripes ...*protocol.Stripe) (copies []fragmentCopy) {
	for _, stripe := range stripes {
		for fragmentIndex, diskID := range stripe.DiskIds {
			copies = append(copies, fragmentCopy{diskID, stripe.FragmentID(fragmentIndex)})
		}
	}
	return copies
}

func (r *replica) getVerdict(c fragmentCopy) protocol.Verdict {
	verdicts, err := r.shard.GetVerdicts(r.db, c.diskID, []protocol.FragmentID{c.fragmentID})
	require.NoError(r.t, err)
	return verdicts[0]
}

// requireVerdict checks every fragment of the stripes.
func (r *replica) requireVerdict(expected protocol.Verdict, stripes ...*protocol.Stripe) {
	r.t.Helper()
	for _, c := range listCopies(stripes...) {
		require.Equal(r.t, expected, r.getVerdict(c), "fragment %s on disk %d", c.fragmentID, c.diskID)
	}
}

// drainDeletes acknowledges and returns every queued delete.
func (r *replica) drainDeletes() (copies []fragmentCopy) {
	for _, diskID := range slices.Sorted(maps.Keys(r.shard.GetStats().DeleteQueues)) {
		for r.shard.GetStats().DeleteQueues[diskID].FragmentCount > 0 {
			encoded, sequence, err := r.shard.ReadDeleteQueue(r.db, diskID, 0, 1)
			require.NoError(r.t, err)
			require.NotEmpty(r.t, encoded)
			for id := range slices.Chunk(encoded, protocol.FragmentIDSize) {
				copies = append(copies, fragmentCopy{diskID, protocol.FragmentID(id)})
			}
			r.requireSuccess(newCommand("", &protocol.AcknowledgeDeletes{
				DiskIds: []protocol.DiskID{diskID}, Sequences: []uint64{sequence},
			}))
		}
	}
	return copies
}

// dumpRows returns the rows of the whole database, except those of some tables.
func (r *replica) dumpRows(excluded ...table) (rows []string) {
	source := reader{source: r.db}
	for key, value := range source.scanRange(rowKey{0}, rowKey{0xff}) {
		require.Equal(r.t, testPrefix, key[:len(testPrefix)])
		tag := table(key[len(testPrefix)])
		if !slices.Contains(excluded, tag) {
			rows = append(rows, fmt.Sprintf("%c %x: %x", tag, key[len(testPrefix)+1:], value))
		}
	}
	require.NoError(r.t, source.err)
	return rows
}

// requireNoLeak lets every timer expire in a shard without objects, and returns the deletes that it queued.
func (r *replica) requireNoLeak() []fragmentCopy {
	r.t.Helper()
	r.advanceTime(2 * pastRetentionMs)
	copies := r.drainDeletes()
	r.compactIndex()
	// An audit row lasts as long as its disk.
	auditedDiskIDs := slices.Sorted(maps.Keys(r.shard.GetStats().DiskAudits))
	r.requireSuccess(newCommand("", &protocol.FenceDisks{RemovedDiskIds: auditedDiskIDs}))
	require.Empty(r.t, r.dumpRows(tableState, tableBuckets, tableFencedDisks, tableTombstones, tableRemovals))
	if r.countRemovals() != 0 {
		r.advanceTime(2 * removalPeriodMs)
		require.Zero(r.t, r.countRemovals())
	}
	return copies
}
