package shard

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

var modelKeys = []string{"a", "b"}

// modelObject is a version with the original attempt ID of each stripe.
type modelObject struct {
	version    uint64
	attemptIDs [][]byte
	versionID  uint64
	// content is the result of describeContent.
	content     string
	isImmutable bool
	// originVersion is 0 unless an undelete has added the version.
	originVersion uint64
}

type modelRead struct {
	key    string
	object modelObject
	// versionID is 0 unless the reader renews with a lookup by ID.
	versionID    uint64
	copies       []fragmentCopy
	expiryUnixMs int64
}

type modelUpload struct {
	key   string
	id    []byte
	parts []*protocol.Part
	// isDead means that the upload was open when its bucket was deleted.
	isDead bool
}

// model plays clients, storage servers and a network that loses, delays and
// duplicates commands. It checks each result against what earlier results imply.
type model struct {
	*replica
	rapidT *rapid.T
	// follower applies the same log, and reloads its cached state before each entry.
	follower *replica
	sent     []*protocol.Command
	uploads  []*modelUpload
	reads    []*modelRead
	objects  map[string]modelObject
	outcomes map[string]*protocol.Outcome
	// histories holds each key's retained versions and delete markers, newest first.
	histories map[string][]modelRetained
	// requiredContents holds the result of describeContent for each key that accepts no other.
	requiredContents map[string]string
	// attached maps a part ID and an offset to the last attempt that was attached there.
	attached map[string][]byte
	staged   []fragmentCopy
	// verdicts holds each copy's last verdict, and is dead after a delete too.
	verdicts map[fragmentCopy]protocol.Verdict
	// undeleted holds the copies that storage servers keep until they receive a delete.
	undeleted map[fragmentCopy]bool
	// commitMarginMs is the largest commit latency, by which expiries are delayed.
	commitMarginMs uint64
}

func drawElement[Element any](m *model, label string, elements []Element) Element {
	if len(elements) == 0 {
		m.rapidT.Skip("no " + label)
	}
	// Counting from the end makes rapid favor recent elements.
	return elements[len(elements)-1-rapid.IntRange(0, len(elements)-1).Draw(m.rapidT, label)]
}

func (m *model) drawKey() string { return drawElement(m, "key", modelKeys) }

// sendCommand delivers a command now, or only if the "redeliver" action draws it.
func (m *model) sendCommand(command *protocol.Command, stagedStripes ...*protocol.Stripe) {
	m.sent, m.staged = append(m.sent, command), append(m.staged, listCopies(stagedStripes...)...)
	if rapid.IntRange(0, 5).Draw(m.rapidT, "delay") < 5 {
		m.deliverCommand(command)
	}
}

func (m *model) deliverCommand(command *protocol.Command) {
	result := m.apply(command)
	require.NotEqual(m.t, protocol.Code_INVALID_ARGUMENT, result.Error.GetCode(), result.Error.GetMessage())
	if result.Error.GetCode() == protocol.Code_STALE_MAP {
		require.True(m.t, m.bucket.GetIsSealing() || m.bucket.GetIsDeleted(), result.Error.Message)
	}
	attach := command.GetAttachAttempt()
	if attach != nil && result.Error == nil {
		m.attached[fmt.Sprintf("%x %d", attach.PartId, attach.Stripe.Offset)] = attach.Stripe.AttemptId
	}
	for _, upload := range m.uploads {
		isAttached := bytes.Equal(upload.id, command.GetAttachAttempt().GetUploadId()) && (result.Error == nil)
		isCommitted := bytes.Equal(upload.id, command.GetCommit().GetUploadId()) &&
			(result.Outcome.GetVersion() == m.index)
		require.False(m.t, upload.isDead && (isAttached || isCommitted), "upload %x outlived its bucket", upload.id)
	}
	if result.Outcome != nil {
		m.checkOutcome(command, result.Outcome)
	}
	for index, member := range result.MemberResults {
		// A member that needs a comparison stays undecided.
		if member.Outcome.GetKind() != kindUnrecorded {
			m.checkOutcome(newMemberCommand(command, index), member.Outcome)
		}
	}
}

// newMemberCommand returns the single command that the model expects a member to equal.
func newMemberCommand(batch *protocol.Command, index int) *protocol.Command {
	command := &protocol.Command{}
	command.SelectMember(batch.GetMember(index))
	if command.GetCommit() != nil {
		command.GetCommit().Stripe = batch.GetCommitPack().Stripe
		command.GetCommit().Comparison = nil
	}
	return command
}

// sendBatch commits or deletes all keys in one entry.
func (m *model) sendBatch() {
	if m.revision < protocol.Revision4 {
		m.rapidT.Skip("a batch needs Revision4")
	}
	if drawElement(m, "isDelete", []bool{true, false, false}) {
		m.sendCommand(m.newDeleteBatch(modelKeys...))
		return
	}
	command := m.newCommitPack(modelKeys...)
	for _, member := range command.GetCommitPack().Members {
		m.drawContent(member.Object)
		member.Condition = m.drawCondition(member.Key)
	}
	m.sendCommand(command, command.GetCommitPack().Stripe)
}

func (m *model) checkOutcome(command *protocol.Command, outcome *protocol.Outcome) {
	commit := command.GetCommit()
	deletion := command.GetDelete()
	writeID := command.Key +
		string(slices.Concat(command.GetWrite().GetId(), command.GetResolveWrite().GetWrite().GetId()))
	recorded := m.outcomes[writeID]
	if recorded != nil {
		require.True(m.t, recorded.EqualVT(outcome), "outcome changed from %v to %v", recorded, outcome)
		return
	}
	m.outcomes[writeID] = outcome
	condition := commit.GetCondition()
	current := m.objects[command.Key].version
	switch {
	case command.GetUndelete() != nil:
		isAccepted := m.applyUndelete(command.Key, command.GetUndelete().VersionId)
		m.requireDecision(isAccepted, current, outcome)
		return
	case command.GetDeleteVersion() != nil:
		isAccepted := m.applyDeleteVersion(command.Key, command.GetDeleteVersion())
		m.requireDecision(isAccepted, current, outcome)
		return
	case commit == nil && deletion == nil:
		require.Equal(m.t, kindAborted, outcome.Kind)
		return
	case condition.GetIfAbsent() && current != 0, condition.GetIfVersion() != 0 && condition.IfVersion != current:
		require.Equal(m.t, kindFailed, outcome.Kind)
		return
	}
	isAccepted := m.applyImmutability(command)
	m.requireDecision(isAccepted, current, outcome)
	if !isAccepted {
		return
	}
	object := modelObject{version: m.index, content: describeContent(commit.GetObject())}
	if commit.GetStripe() != nil {
		object.attemptIDs = [][]byte{commit.Stripe.AttemptId}
	}
	for _, part := range commit.GetParts() {
		for offset := uint64(0); offset < part.Size; offset += testStripeSize {
			object.attemptIDs = append(object.attemptIDs, m.attached[fmt.Sprintf("%x %d", part.PartId, offset)])
		}
	}
	m.recordWrite(command.Key, object, deletion != nil)
}

// requireDecision checks the outcome of a write that the last entry has decided.
func (m *model) requireDecision(isAccepted bool, previousVersion uint64, outcome *protocol.Outcome) {
	expected := []any{kindFailed, uint64(0), previousVersion}
	if isAccepted {
		expected = []any{kindCommitted, m.index, previousVersion}
	}
	require.Equal(m.t, expected, []any{outcome.Kind, outcome.Version, outcome.PreviousVersion})
}

// drawContent selects one of two contents of the object's size. Its checksum also depends on the part count.
func (m *model) drawContent(object *protocol.Object) {
	object.Crc64 = drawElement(m, "content", []uint64{2, 1}) * min(object.Size, 1)
	object.Checksum = fmt.Append(nil, object.Crc64, object.PartCount)
	object.IsImmutable = drawElement(m, "isImmutable", []bool{true, false, false})
}

func describeContent(object *protocol.Object) string {
	return fmt.Sprint(object.GetSize(), object.GetCrc64())
}

// applyImmutability reports whether a write whose condition holds commits, and then updates requiredContents.
func (m *model) applyImmutability(command *protocol.Command) (isAccepted bool) {
	object := command.GetCommit().GetObject()
	required, isProtected := m.requiredContents[command.Key]
	switch {
	case (object != nil) && isProtected && (m.revision >= protocol.Revision2):
		return describeContent(object) == required
	case (object != nil) && isProtected && m.isWriteOnce:
		return false
	case (object != nil) && (object.IsImmutable || m.isWriteOnce):
		m.requiredContents[command.Key] = describeContent(object)
	case !m.isWriteOnce:
		delete(m.requiredContents, command.Key)
	case isProtected && (m.revision < protocol.Revision2):
		m.requiredContents[command.Key] = "unknown" // Such a tombstone identifies no content.
	}
	return true
}

func (m *model) drawCondition(key string) *protocol.Condition {
	conditions := []*protocol.Condition{{IfAbsent: true}, {IfVersion: m.objects[key].version}, nil}
	return drawElement(m, "condition", conditions)
}

func (m *model) sendCommit(command *protocol.Command, stagedStripes ...*protocol.Stripe) {
	commit := command.GetCommit()
	m.drawContent(commit.Object)
	commit.Condition = m.drawCondition(command.Key)
	if rapid.Bool().Draw(m.rapidT, "isV8") {
		commit.Write = m.newWriteV8()
	}
	m.sendCommand(command, stagedStripes...)
}

// retryCommand stages the stripe of a sent command again, or resolves its write.
func (m *model) retryCommand() {
	command := drawElement(m, "command", m.sent).CloneVT()
	commit, attach := command.GetCommit(), command.GetAttachAttempt()
	switch {
	case commit != nil && rapid.Bool().Draw(m.rapidT, "shouldResolve"):
		m.sendCommand(newResolve(command))
	case commit.GetStripe() != nil:
		commit.Stripe = m.newStripe(command.Key)
		m.sendCommand(command, commit.Stripe)
	case (command.GetCommitPack() != nil) && rapid.Bool().Draw(m.rapidT, "shouldResolve"):
		m.sendCommand(newCommand(m.drawKey(), &protocol.ResolveWrite{Write: command.GetWrite()}))
	case command.GetCommitPack() != nil:
		command = m.restagePack(command)
		m.sendCommand(command, command.GetCommitPack().Stripe)
	case attach != nil:
		attach.Stripe.AttemptId = m.newAttemptID(command.Key)
		m.sendCommand(command, attach.Stripe)
	}
}

// startUpload creates an upload with one part.
func (m *model) startUpload() *modelUpload {
	upload := &modelUpload{key: m.drawKey(), id: m.newUUID()}
	m.uploads = append(m.uploads, upload)
	m.sendCommand(newCreateUpload(upload.key, upload.id, rapid.Bool().Draw(m.rapidT, "isMultipart")))
	m.sendPart(upload)
	return upload
}

func (m *model) sendPart(upload *modelUpload) {
	part := &protocol.Part{Number: drawElement(m, "number", []uint32{1, 2}), PartId: m.newUUID()}
	for range drawElement(m, "stripeCount", []int{0, 2, 1}) {
		attach := m.newAttach(upload.key, upload.id, part.PartId, part.Size)
		m.sendCommand(attach, attach.GetAttachAttempt().Stripe)
		part.Size += testStripeSize
	}
	m.sendCommand(newFinishPart(upload.key, upload.id, part))
	upload.parts = append(upload.parts, part)
}

func (m *model) sendCompletion(upload *modelUpload) {
	parts := map[uint32]*protocol.Part{}
	for range 2 {
		part := drawElement(m, "part", upload.parts)
		parts[part.Number] = part
	}
	ordered := slices.SortedFunc(maps.Values(parts), func(a, b *protocol.Part) int {
		return int(a.Number) - int(b.Number)
	})
	m.sendCommit(m.newCompletion(upload.key, upload.id, ordered...))
}

func (m *model) sendReplacement() {
	records, _, err := m.shard.ScanStripes(m.db, nil, 1000)
	require.NoError(m.t, err)
	stripe := drawElement(m, "stripe", records).Stripe
	fragmentIndex := drawElement(m, "fragment", []uint32{0, 1})
	diskID := drawElement(m, "disk", []protocol.DiskID{1, 2, 4, 5})
	index := slices.Index(stripe.DiskIds, diskID)
	if index >= 0 {
		fragmentIndex = uint32(index)
	}
	attemptID := m.newAttemptID("")
	copy(attemptID[6:14], stripe.AttemptId[6:])
	replace := &protocol.ReplaceFragments{
		Expected: stripe, AttemptId: attemptID, FragmentIndexes: []uint32{fragmentIndex},
		DiskIds: []protocol.DiskID{diskID},
	}
	m.staged = append(m.staged, fragmentCopy{
		diskID, protocol.NewFragmentID(protocol.AttemptID(attemptID), int(fragmentIndex)),
	})
	m.sendCommand(newCommand("", replace))
}

func (m *model) sendRewrite() {
	records, _, err := m.shard.ScanStripes(m.db, nil, 1000)
	require.NoError(m.t, err)
	packID := drawElement(m, "stripe", records).PackID
	pack := m.findPack(packID[:])
	if (pack == nil) || (m.revision < protocol.Revision4) {
		m.rapidT.Skip("a rewrite needs a pack and Revision4")
	}
	rewrite := m.newRewriteOfRanges(pack, pack.LiveRanges)
	m.sendCommand(rewrite, rewrite.GetReplaceStripe().Stripe)
}

// advanceBucketLifecycle takes the control group's next step: seal, decide or create again.
func (m *model) advanceBucketLifecycle() {
	switch {
	case m.revision == protocol.Revision0:
		m.rapidT.Skip("a bucket ID is not reused")
	case m.bucket.GetIsDeleted(), m.bucket.GetIsSealing() && rapid.Bool().Draw(m.rapidT, "isRefused"):
		m.reopenBucket()
	case m.bucket.GetIsSealing():
		require.Empty(m.t, m.objects)
		m.markBucketDeleted()
		rows := reader{keyspace: testPrefix, source: m.db}
		for _, upload := range m.uploads {
			upload.isDead = upload.isDead || (rows.getUpload(testBucketID, upload.key, upload.id) != nil)
		}
	default:
		m.deleteAllKeys()
		m.sent = append(m.sent, m.sealBucket())
	}
}

// deleteAllKeys also ends the retention.
func (m *model) deleteAllKeys() {
	if m.bucket.GetRetentionPolicy() != nil {
		m.setPolicy(versioningDisabled, 0)
		m.advanceTime(2*MaxTickElapsedMs + m.commitMarginMs)
		m.expireHistories()
	}
	for _, key := range modelKeys {
		m.deliverCommand(m.newDelete(key))
	}
}

func (m *model) requireObject(expected modelObject, response *protocol.LookupResponse) (copies []fragmentCopy) {
	require.Equal(m.t, expected.version, response.GetObject().GetVersion())
	spans := protocol.DecodeLocations(response)
	isSamePack := func(id []byte, located *protocol.LocatedSpan) bool { return bytes.Equal(id, located.Span.PackId) }
	require.True(m.t, slices.EqualFunc(expected.attemptIDs, spans, isSamePack), "spans are %v", spans)
	for _, located := range spans {
		require.NoError(m.t, located.Validate())
		copies = append(copies, listCopies(located.Stripe)...)
	}
	return copies
}

// extendRead renews a lease as the client does: only a lookup by ID finds a version that is still retained.
func (m *model) extendRead(read *modelRead) {
	request := &protocol.LookupRequest{BucketId: testBucketID, Key: read.key, VersionId: read.versionID}
	request.Length = wholeObject
	if read.versionID != 0 {
		response, _ := m.shard.Lookup(m.db, request)
		if response.GetObject().GetVersion() == read.object.version {
			m.takeLease(read.key, read.object, read.versionID, m.requireObject(read.object, response))
			return
		}
	}
	result := m.apply(newExtendRead(read.key, read.object.version))
	if result.Error != nil {
		require.Greater(m.t, m.nowUnixMs, read.expiryUnixMs, "a live lease was refused")
		return
	}
	m.reads = append(m.reads, &modelRead{
		read.key, read.object, 0, m.requireObject(read.object, result.Lookup), m.nowUnixMs + testLeaseMs,
	})
}

func (m *model) receiveDeletes(copies []fragmentCopy) {
	for _, c := range copies {
		require.Equal(m.t, verdictDead, m.getVerdict(c))
		delete(m.undeleted, c)
	}
}

func (m *model) takeLease(key string, object modelObject, versionID uint64, copies []fragmentCopy) {
	m.reads = slices.DeleteFunc(m.reads, func(read *modelRead) bool {
		isSameRead := (read.key == key) && (read.object.version == object.version) && (read.versionID == versionID)
		return isSameRead && slices.Equal(read.copies, copies)
	})
	m.reads = append(m.reads, &modelRead{key, object, versionID, copies, m.nowUnixMs + testLeaseMs})
}

// checkInvariants also takes a read lease on every current version.
func (m *model) checkInvariants() {
	for _, c := range m.staged {
		previous := m.verdicts[c]
		verdict := m.getVerdict(c)
		require.GreaterOrEqual(m.t, verdict, previous, "verdicts change from pending to keep to dead only")
		m.verdicts[c] = verdict
		if verdict == verdictKeep {
			m.undeleted[c] = true
		}
	}
	for _, key := range modelKeys {
		if m.bucket.GetIsSealing() || m.bucket.GetIsDeleted() {
			_, err := m.shard.Lookup(m.db, &protocol.LookupRequest{BucketId: testBucketID, Key: key})
			require.Equal(m.t, protocol.Code_STALE_MAP, protocol.GetCode(err))
			continue
		}
		copies := m.requireObject(m.objects[key], m.lookUpRange(key, 0, wholeObject))
		object, exists := m.objects[key]
		if exists {
			m.takeLease(key, object, 0, copies)
		}
	}
	if !m.bucket.GetIsSealing() && !m.bucket.GetIsDeleted() {
		m.checkHistories()
		versions := map[string]uint64{}
		for key, object := range m.objects {
			versions[key] = object.version
		}
		m.requireWatchSources(versions, 1)
	}
	for _, read := range m.reads {
		for _, c := range read.copies {
			require.True(
				m.t, m.nowUnixMs > read.expiryUnixMs || m.verdicts[c] == verdictKeep,
				"fragment %s is not retained under a lease", c.fragmentID,
			)
		}
	}
	require.Len(m.t, m.objects, int(m.shard.GetStats().ObjectCount))
	m.requireConsistentIndex()
}

// sendIndexCommand sends one of the commands that maintain the index by disk and the state of audits.
func (m *model) sendIndexCommand() {
	if m.revision == protocol.Revision0 {
		m.rapidT.Skip("the index needs Revision1")
	}
	unixMs := m.nowUnixMs - drawElement(m, "age", []int64{testYearMs, testLeaseMs, 1000, 0, -1})
	diskID := drawElement(m, "disk", testDiskIDs)
	audited := []*protocol.AuditedDisk{{DiskId: diskID, OpenCount: m.index}}
	command := drawElement(m, "command", []*protocol.Command{
		newCommand("", &protocol.RecordAudits{AuditedDisks: audited, ClearedDiskIds: []protocol.DiskID{1}}),
		newCommand("", &protocol.RecordAudits{SuspectDiskIds: []protocol.DiskID{diskID}}),
		newCommand("", &protocol.CompactIndex{DiskId: diskID, FirstUnixMs: unixMs}),
		newCommand("", &protocol.IndexAttempts{EndUnixMs: unixMs}),
	})
	entryCount := 1
	if command.GetIndexAttempts() != nil {
		entryCount = drawElement(m, "entryCount", []int{3, indexPartitionCount, 2 * indexPartitionCount})
	}
	for range entryCount {
		m.sendCommand(command)
	}
}

// sendSlowTick sends a tick that adds only a commit latency to shard time, and then one that adds nothing.
func (m *model) sendSlowTick() {
	if m.revision < protocol.Revision3 {
		m.rapidT.Skip("commit_ms needs Revision3")
	}
	commitMs := drawElement(m, "commitMs", []uint64{3000, 1000, 50})
	tick := m.newTick(0)
	tick.GetTick().CommitMs = commitMs
	m.nowUnixMs += int64(commitMs)
	m.commitMarginMs = max(m.commitMarginMs, commitMs)
	m.requireSuccess(tick)
	m.applyTick(0)
	m.advanceTime(0)
	m.expireHistories()
}

func (m *model) listActions() map[string]func() {
	return map[string]func(){
		"":              m.checkInvariants,
		"put":           func() { put := m.newPut(m.drawKey()); m.sendCommit(put, put.GetCommit().Stripe) },
		"delete":        func() { m.sendCommand(m.newDelete(m.drawKey())) },
		"batch":         m.sendBatch,
		"redeliver":     func() { m.deliverCommand(drawElement(m, "command", m.sent)) },
		"retry":         m.retryCommand,
		"replace":       m.sendReplacement,
		"rewrite":       m.sendRewrite,
		"part":          func() { m.sendPart(drawElement(m, "upload", m.uploads)) },
		"complete":      func() { m.sendCompletion(drawElement(m, "upload", m.uploads)) },
		"extendRead":    func() { m.extendRead(drawElement(m, "read", m.reads)) },
		"collect":       func() { m.receiveDeletes(m.drainDeletes()) },
		"upgrade":       func() { m.revision = protocol.LatestRevision },
		"index":         m.sendIndexCommand,
		"bucket":        m.advanceBucketLifecycle,
		"policy":        m.changePolicy,
		"undelete":      m.sendUndelete,
		"deleteVersion": m.sendDeleteVersion,
		"tick": func() {
			m.advanceTime(drawElement(m, "duration", []uint64{testRetentionMs, testLeaseMs, 3000, 1000, 10}))
			m.expireHistories()
		},
		"slowCommit": m.sendSlowTick,
		"abortAttempt": func() {
			attemptID := drawElement(m, "copy", m.staged).fragmentID.AttemptID()
			abort := newAbortAttempt(attemptID[:])
			abort.GetAbortAttempts().IsDiskFull = rapid.Bool().Draw(m.rapidT, "isDiskFull")
			m.sendCommand(abort)
		},
		"createUpload": func() { m.startUpload() },
		"putLarge": func() {
			upload := m.startUpload()
			m.sendCommit(m.newCompletion(upload.key, upload.id, upload.parts...))
		},
		"abortUpload": func() {
			upload := drawElement(m, "upload", m.uploads)
			m.sendCommand(newCommand(upload.key, &protocol.AbortUpload{UploadId: upload.id}))
		},
	}
}

func TestShardAgreesWithModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		revision := protocol.LatestRevision - rapid.Uint32Max(protocol.LatestRevision).Draw(t, "revisionLag")
		m := &model{
			replica: newReplicaAtRevision(t, revision), follower: newReplicaAtRevision(t, revision), rapidT: t,
			objects: map[string]modelObject{}, outcomes: map[string]*protocol.Outcome{}, attached: map[string][]byte{},
			verdicts: map[fragmentCopy]protocol.Verdict{}, undeleted: map[fragmentCopy]bool{},
		}
		m.requiredContents = map[string]string{}
		m.histories = map[string][]modelRetained{}
		if (revision >= protocol.Revision2) && rapid.Bool().Draw(t, "hasPolicy") {
			m.changePolicy()
		}
		m.isWriteOnce = drawElement(m, "isWriteOnce", []bool{true, false, false, false})
		// With few slots, rows evict each other; with many, they stay cached.
		m.cachedRowCount = rapid.SampledFrom([]int{1, 4, 1024}).Draw(t, "cachedRowCount")
		m.reload()
		m.onApply = func(data []byte, result *protocol.CommandResult) {
			m.follower.reload()
			require.True(t, result.EqualVT(m.follower.applyEntries(data)[0]))
			require.Equal(t, m.lastWrites, m.follower.lastWrites, "replicas compare a checksum of their writes")
			require.Equal(t, m.shard.GetStats(), m.follower.shard.GetStats())
		}
		actions := map[string]func(*rapid.T){"resizeCache": func(t *rapid.T) {
			m.shard.SetCachedRowCount(rapid.SampledFrom([]int{0, 4, 1024}).Draw(t, "cachedRowCount"))
		}}
		for name, action := range m.listActions() {
			actions[name] = func(*rapid.T) { action() }
		}
		t.Repeat(actions)
		require.Equal(t, m.dumpRows(), m.follower.dumpRows())

		m.onApply = nil
		m.reopenBucket()
		m.deleteAllKeys()
		m.receiveDeletes(m.requireNoLeak())
		require.Empty(t, m.undeleted, "confirmed fragments that no delete names")
		m.checkInvariants()
	})
}
