package shard

import (
	"cmp"
	"fmt"
	"maps"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/base/invariants"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A shard's format version is one more than the highest revision among its applied entries. So a leader with
// an old map cannot take the shard back to earlier rules, and an older release refuses the shard's snapshot.
const latestFormatVersion = protocol.LatestRevision + 1

// ChangedKey names a key that received a new version.
type ChangedKey struct {
	BucketID protocol.BucketID
	Key      string
	Version  uint64
	// Object belongs to the receiver of OnKeysChanged.
	Object *protocol.Object
}

// Options configures a Shard.
type Options struct {
	// KeyPrefix begins every Pebble key of the shard.
	KeyPrefix []byte
	// CachedRowCount is the capacity of the cache of version and attempt rows. It affects no result.
	CachedRowCount int
	// CachedDeleteBytes bounds the rows of delete queues that are also kept in memory. It affects no result.
	CachedDeleteBytes int
	// OnKeysChanged, if set, is called from Publish. It must neither block nor retain the slice.
	OnKeysChanged func([]ChangedKey)
	// OnApplied, if set, is called from Apply for each valid command, and before that for each member of a batch.
	// It must not block, and neither modify nor retain its arguments.
	OnApplied func(index uint64, memberIndex int, command *protocol.Command, result *protocol.CommandResult)
	// GetBucket returns a bucket's record in the server's map, or nil. Queries about a bucket require it;
	// Apply never calls it.
	GetBucket func(bucketID protocol.BucketID) *protocol.Bucket
	// BucketNames, unless nil, receives the name hashes of the shard's buckets.
	BucketNames *BucketNames
	// Tombstones, if set, receives the ranges in which listings step over deleted rows. Shards may share it.
	Tombstones *TombstoneRanges
}

// Stats is the state of a shard at its last Publish. Its maps are read-only.
type Stats struct {
	// Revision is the highest among the applied entries.
	Revision    uint32
	ObjectCount uint64
	ObjectBytes uint64
	// LastTickIndex is the previous_index of the next tick.
	LastTickIndex uint64
	ShardTimeMs   uint64
	HorizonUnixMs int64
	// RecoveryHorizonUnixMs is the lowest issue time of an attempt that a lost entry may have accepted.
	RecoveryHorizonUnixMs int64
	// RecoveryUnixMs is the time of the latest recovery, or 0. An attempt from before it is refused.
	RecoveryUnixMs int64
	// ClockUnixMs is the estimate of the wall clock at the last tick.
	ClockUnixMs int64
	// BackupUnixMs is the time of the latest backup, or 0.
	BackupUnixMs int64
	// IsFollowedByBackup reports that a following backup lags by less than MaxBackupLagMs.
	IsFollowedByBackup bool
	// ConcentratedStripeCount counts the marked stripes. They include all that are concentrated under ScannedZoneEpoch.
	ConcentratedStripeCount, ScannedZoneEpoch uint64
	// CommitRecordCount counts the run uploads with a commit record.
	CommitRecordCount uint64
	// MayLackRemovals reports that a read session may hold a deleted version, of which its key's row has no trace.
	MayLackRemovals bool
	// IsIdle reports that the next tick may claim MaxIdleTickElapsedMs, unless another command precedes it.
	IsIdle bool
	// HasMoreWork reports that the last tick reached its work limit, so the next one should not wait.
	HasMoreWork bool
	// DeleteQueues has an entry for each disk with unacknowledged deletes.
	DeleteQueues map[protocol.DiskID]DeleteQueue
	// FencedDisks maps a disk ID to STATE_DRAINING or STATE_REMOVED.
	FencedDisks map[protocol.DiskID]protocol.State
	// DiskAudits holds what RecordAudits has recorded, by disk ID.
	DiskAudits map[protocol.DiskID]DiskAudit
	// SuspectDisks is the subset of DiskAudits with IsSuspect.
	SuspectDisks map[protocol.DiskID]bool

	// firstHistoryIndex and hasManifestIndex are those of row.State.
	firstHistoryIndex uint64
	hasManifestIndex  bool
	// sealStates omits zero values, and undecidedSeals is its subset with isUndecided.
	sealStates     map[protocol.BucketID]sealState
	undecidedSeals map[protocol.BucketID]sealState
	// policyEpochs holds the epoch of each stored retention policy, by bucket ID.
	policyEpochs map[protocol.BucketID]uint64
	// policyEpochSum is the sum of those, which each change raises.
	policyEpochSum uint64
}

// Shard implements multiraft.StateMachine. Load, Apply and Publish must not run
// concurrently. Every other method is a query: it is safe from any goroutine and
// consistent in itself, and its caller confirms leadership first.
type Shard struct {
	id              protocol.ShardID
	keyPrefix       keyspace
	onKeysChanged   func([]ChangedKey)
	onApplied       func(uint64, int, *protocol.Command, *protocol.CommandResult)
	getBucket       func(bucketID protocol.BucketID) *protocol.Bucket
	bucketNames     *BucketNames
	cachedRowCount  atomic.Int64
	published       atomic.Pointer[Stats]
	rows            atomic.Pointer[rowCache]
	scannedRowCount atomic.Int64
	tombstones      *TombstoneRanges
	// checkedPolicies is the input of the latest ListOutdatedPolicies without a result, or nil.
	checkedPolicies atomic.Pointer[policyCheck]
	// usesPointReads disables the shared and the skipped reads, so that a test can compare the results.
	usesPointReads bool

	// The remaining fields cache rows, and include entries that are not yet published.
	state   *row.State
	buckets map[protocol.BucketID]*row.Bucket
	// retainingBucketIDs has each bucket with a retained row. A tick removes the others.
	retainingBucketIDs map[protocol.BucketID]bool
	// stats shares its maps with published, so they are copied before a change.
	stats                  Stats
	deleteQueues           map[protocol.DiskID]DeleteQueue
	deleteCache            deleteCache
	hasDeleteQueuesChanged bool
	recentAttempts         recentIDs
	recentWrites           recentIDs
	changedKeys            []ChangedKey
	queueHeads             [len(queueTables)]queueHead
	appliedIndex           uint64
	buffers                applyBuffers
}

// applyBuffers holds the messages that a transaction needs only briefly, so that it allocates none for each key.
type applyBuffers struct {
	member       protocol.MemberBuffer
	memberResult protocol.CommandResult
	// These are valid until setRow has encoded them.
	removal protocol.Object
	outcome row.Outcome
	garbage row.Garbage
}

// New returns a shard that is ready for Load.
func New(groupID protocol.GroupID, options Options) *Shard {
	s := &Shard{
		id: groupID, keyPrefix: options.KeyPrefix,
		onKeysChanged: options.OnKeysChanged, onApplied: options.OnApplied, getBucket: options.GetBucket,
		tombstones: cmp.Or(options.Tombstones, &TombstoneRanges{}), bucketNames: options.BucketNames,
	}
	s.deleteCache.limitBytes = options.CachedDeleteBytes
	s.published.Store(&Stats{})
	s.rows.Store(newDisabledRowCache())
	s.SetCachedRowCount(max(options.CachedRowCount, 1))
	return s
}

// Load replaces the cached state with that in source.
func (s *Shard) Load(source pebble.Reader) error {
	r := &reader{keyspace: s.keyPrefix, source: source}
	s.state = &row.State{}
	s.stats = Stats{}
	s.queueHeads = [len(queueTables)]queueHead{}
	s.appliedIndex = 0
	s.rows.Store(newDisabledRowCache())
	if r.getRow(r.makeKey(tableState), s.state) &&
		(s.state.FormatVersion < 1 || s.state.FormatVersion > latestFormatVersion) {
		return fmt.Errorf(
			"load shard %d: format version is %d, expected 1 to %d", s.id, s.state.FormatVersion, latestFormatVersion,
		)
	}
	for len(s.state.Cursors) < len(queueTables) {
		s.state.Cursors = append(s.state.Cursors, &row.Cursor{})
	}
	s.recentAttempts = loadRecentIDs(r, tableAttempts, tableDeadAttempts)
	s.recentWrites = loadRecentIDs(r, tableOutcomesV7)
	s.loadBuckets(r)
	s.loadDisks(r)
	s.loadAudits(r)
	if r.err != nil {
		return fmt.Errorf("load shard %d: %w", s.id, r.err)
	}
	s.Publish()
	return nil
}

// Publish makes the cached state visible to queries.
func (s *Shard) Publish() {
	if s.hasDeleteQueuesChanged {
		s.deleteCache.publishRows()
		s.stats.DeleteQueues = maps.Clone(s.deleteQueues)
		s.hasDeleteQueuesChanged = false
	}
	stats := s.stats
	stats.Revision = s.getRevision()
	stats.RecoveryHorizonUnixMs = s.state.RecoveryHorizonUnixMs
	stats.RecoveryUnixMs = s.state.RecoveryUnixMs
	stats.ClockUnixMs = s.state.ClockUnixMs
	stats.BackupUnixMs = s.state.BackupUnixMs
	stats.IsFollowedByBackup = s.isFollowedByBackup()
	stats.LastTickIndex = s.state.TickIndex
	stats.ShardTimeMs = s.state.ShardTimeMs
	stats.HorizonUnixMs = s.state.HorizonUnixMs
	stats.ConcentratedStripeCount = s.state.ConcentratedStripeCount
	stats.ScannedZoneEpoch = s.state.ScannedZoneEpoch
	stats.CommitRecordCount = s.state.CommitRecordCount
	stats.HasMoreWork = s.state.HasMoreWork
	stats.IsIdle = s.state.IsIdle
	stats.MayLackRemovals = s.mayLackRemovals()
	stats.firstHistoryIndex = s.state.FirstHistoryIndex
	stats.hasManifestIndex = s.state.HasManifestIndex
	s.published.Store(&stats)
	s.publishCachedRows()
	if len(s.changedKeys) > 0 && s.onKeysChanged != nil {
		s.onKeysChanged(s.changedKeys)
	}
	clear(s.changedKeys)
	s.changedKeys = s.changedKeys[:0]
}

// GetStats returns the published state, which the caller must not modify.
func (s *Shard) GetStats() *Stats { return s.published.Load() }

// transaction is the application of one log entry.
type transaction struct {
	*Shard
	reader
	batch   *pebble.Batch
	index   uint64
	command *protocol.Command
	result  *protocol.CommandResult
	// deletes holds, per disk, the concatenated IDs of the fragments that the entry queued for deletion.
	deletes map[protocol.DiskID][]byte
	// packUsages holds, by pack ID, the rows that flushPackUsages has yet to write.
	packUsages map[string]unsavedUsage
	// releasedPacks caches findPack by pack ID, until the next write of an attempt or of a pack's location.
	releasedPacks map[string]*pack
	// commitRows holds, by KeyClass, the rows that flushCommitRows has yet to write.
	commitRows [keyClassCount]commitRow
	// uncachedWrite belongs to describeWrite.
	uncachedWrite *cachedRow
	// indexRowCount makes the keys of the entry's index rows distinct. indexRowBuffer is reused for their values.
	indexRowCount  uint32
	indexRowBuffer []byte
	// minEventUnixMs is the result of orderEventTime.
	minEventUnixMs int64
	// hasOnlyNewKeys is set if no member of the entry's batch has a current version.
	hasOnlyNewKeys bool
	// isInMember is set during applyMember. hasUnsavedBucket means that a member has changed its bucket's row.
	isInMember, hasUnsavedBucket bool
}

// Apply executes a marshalled protocol.Command and returns a *protocol.CommandResult.
// A refused or malformed command is a result; an error means that the store failed.
func (s *Shard) Apply(batch *pebble.Batch, index uint64, data []byte) (any, error) {
	t := transaction{
		Shard: s, batch: batch, index: index, command: &protocol.Command{}, result: &protocol.CommandResult{},
	}
	t.reader = reader{keyspace: s.keyPrefix, source: batch, cache: s.rows.Load(), isTransaction: true}
	s.appliedIndex = index
	err := t.command.UnmarshalVT(data)
	if err != nil {
		t.result.Error = newInvalidError("decode command: %v", err)
	} else {
		err := checkRevision(t.command)
		if err != nil {
			t.err = err
		} else {
			discardSpanFields(t.command)
			err = ValidateCommand(t.command)
			if err != nil {
				t.result.Error = newInvalidError("%v", err)
			} else {
				t.raiseRevision()
				t.endIdling()
				t.command.LeaderUnixMs = min(max(t.command.LeaderUnixMs, 0), maxUnixMs)
				t.applyBucketStamp()
				t.applyRetentionPolicy()
				t.prepareBatchReads()
				t.result.Error = t.dispatchCommand()
				t.finishBatchReads()
				t.closeCommittedIntent()
				t.releaseRefusedFragments()
				t.flushBucket()
				t.flushCommitRows()
				t.flushPackUsages()
				t.flushDeletes()
				t.finishCommand(0)
				// They would keep the entry's messages alive.
				t.buffers = applyBuffers{}
			}
		}
	}
	if t.err != nil {
		return nil, fmt.Errorf("apply entry %d to shard %d: %w", index, s.id, t.err)
	}
	return t.result, nil
}

// finishCommand writes nothing. It follows an entry's command, or of one member of a batch.
func (t *transaction) finishCommand(memberIndex int) {
	if invariants.Enabled {
		t.newChecker().checkEntry()
	}
	if (t.onApplied != nil) && (t.err == nil) {
		t.onApplied(t.index, memberIndex, t.command, t.result)
	}
}

func (t *transaction) raiseRevision() {
	version := t.command.Revision + 1
	if version > t.state.FormatVersion {
		t.beginRemovalRecords()
		t.beginCommitHistories()
		t.state.FormatVersion = version
		t.saveState()
	}
}

// getRevision returns the revision whose rules apply to the present entry.
func (s *Shard) getRevision() uint32 { return max(s.state.FormatVersion, 1) - 1 }

func (t *transaction) dispatchCommand() *protocol.Error {
	err := cmp.Or(t.checkExpiryEpoch(), t.checkMinAge())
	if err != nil {
		return err
	}
	switch operation := t.command.Operation.(type) {
	case *protocol.Command_Commit:
		return t.applyCommit(operation.Commit)
	case *protocol.Command_Delete:
		return t.applyDelete(operation.Delete)
	case *protocol.Command_StagePack:
		return t.applyStagePack(operation.StagePack.Pack)
	case *protocol.Command_CommitMembers:
		return t.applyCommitMembers(operation.CommitMembers.Pack)
	case *protocol.Command_RenewRunUpload:
		return t.applyRenewRunUpload(operation.RenewRunUpload)
	case *protocol.Command_AbortRunUpload:
		return t.applyAbortRunUpload()
	case *protocol.Command_CommitPack:
		return t.applyCommitPack(operation.CommitPack)
	case *protocol.Command_DeleteBatch, *protocol.Command_RenewBatch, *protocol.Command_FenceBatch,
		*protocol.Command_ResolveBatch:
		return t.applyBatch()
	case *protocol.Command_Undelete:
		return t.applyUndelete(operation.Undelete)
	case *protocol.Command_DeleteVersion:
		return t.applyDeleteVersion(operation.DeleteVersion)
	case *protocol.Command_ResolveWrite:
		return t.applyResolveWrite(operation.ResolveWrite)
	case *protocol.Command_CreateUpload:
		return t.applyCreateUpload(operation.CreateUpload.Upload)
	case *protocol.Command_AttachAttempt:
		return t.applyAttachAttempt(operation.AttachAttempt)
	case *protocol.Command_FinishPart:
		return t.applyFinishPart(operation.FinishPart)
	case *protocol.Command_RenewUpload:
		return t.applyRenewUpload(operation.RenewUpload)
	case *protocol.Command_AbortUpload:
		return t.applyAbortUpload(operation.AbortUpload)
	case *protocol.Command_SetTags:
		return t.applySetTags(operation.SetTags)
	case *protocol.Command_OpenIntent:
		return t.applyOpenIntent()
	case *protocol.Command_RenewVersion:
		return t.applyRenewVersion(operation.RenewVersion)
	case *protocol.Command_FenceManifest:
		return t.applyFenceManifest(operation.FenceManifest)
	case *protocol.Command_SyncBucket:
		t.applySyncBucket(operation.SyncBucket)
		t.expireSyncedVersions(operation.SyncBucket)
	case *protocol.Command_ExtendRead:
		return t.applyExtendRead(operation.ExtendRead)
	case *protocol.Command_ReplaceFragments:
		return t.applyReplaceFragments(operation.ReplaceFragments)
	case *protocol.Command_ReplaceStripe:
		return t.applyReplaceStripe(operation.ReplaceStripe)
	case *protocol.Command_AdoptStripe:
		return t.applyAdoptStripe(operation.AdoptStripe)
	case *protocol.Command_MarkStripes:
		return t.applyMarkStripes(operation.MarkStripes)
	case *protocol.Command_SealBucket:
		return t.applySealBucket(operation.SealBucket)
	case *protocol.Command_UnsealBucket:
		t.applyUnsealBucket(operation.UnsealBucket.Generation)
	case *protocol.Command_AbortAttempts:
		t.applyAbortAttempts(operation.AbortAttempts)
	case *protocol.Command_Tick:
		t.applyTick(operation.Tick)
	case *protocol.Command_FenceDisks:
		t.applyFenceDisks(operation.FenceDisks)
	case *protocol.Command_IndexAttempts:
		t.applyIndexAttempts(operation.IndexAttempts.EndUnixMs)
	case *protocol.Command_CompactIndex:
		t.applyCompactIndex(operation.CompactIndex)
	case *protocol.Command_RecordAudits:
		t.applyRecordAudits(operation.RecordAudits)
	case *protocol.Command_RecordBackup:
		t.applyRecordBackup(operation.RecordBackup)
	case *protocol.Command_AcknowledgeDeletes:
		for index, diskID := range operation.AcknowledgeDeletes.DiskIds {
			t.dropDeletes(diskID, operation.AcknowledgeDeletes.Sequences[index])
		}
	}
	return nil
}

func (t *transaction) saveState() { t.setRow(t.makeKey(tableState), t.state) }
