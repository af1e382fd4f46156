package shard

import (
	"cmp"
	"slices"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	shortRetentionMs = 2000
	longRetentionMs  = 30_000
	nullVersionID    = uint64(protocol.NullVersionID)

	versioningDisabled  = protocol.Versioning_VERSIONING_DISABLED
	versioningEnabled   = protocol.Versioning_VERSIONING_ENABLED
	versioningSuspended = protocol.Versioning_VERSIONING_SUSPENDED
)

// modelRetained is a retained version or a delete marker.
type modelRetained struct {
	modelObject
	isMarker      bool
	retiredUnixMs int64
}

// setPolicy changes the leader's map only. The next command delivers the policy.
func (r *replica) setPolicy(versioning protocol.Versioning, retentionMs uint64) {
	r.bucket = cmp.Or(r.bucket, &protocol.Bucket{Id: testBucketID})
	r.bucket.Epoch++
	r.bucket.RetentionPolicy = &protocol.RetentionPolicy{
		Epoch: r.bucket.Epoch, Versioning: versioning, RetentionMs: retentionMs,
	}
}

func (r *replica) newUndelete(key string, versionID uint64) *protocol.Command {
	return newCommand(key, &protocol.Undelete{Write: r.newWrite(), VersionId: versionID})
}

func (r *replica) newDeleteVersion(key string, versionID uint64) *protocol.Command {
	return newCommand(key, &protocol.DeleteVersion{Write: r.newWrite(), VersionId: versionID})
}

// listVersions returns the entries below prefix, and opens a new iterator for each of them.
func (r *replica) listVersions(prefix string) (entries []*protocol.ListEntry) {
	request := &protocol.ListObjectsRequest{BucketId: testBucketID, Prefix: prefix}
	for hasEntry := true; hasEntry; {
		iterator, err := r.shard.NewVersionIterator(r.db, request)
		require.NoError(r.t, err)
		hasEntry = iterator.SeekGE(request.Start)
		if hasEntry {
			entry := iterator.Entry()
			entries = append(entries, entry)
			request.Start = []byte(entry.Key)
			request.EndSequence = entry.Sequence
		}
		require.NoError(r.t, iterator.Close())
	}
	return entries
}

func (m *model) getRetentionMs() uint64 { return m.bucket.GetRetentionPolicy().GetRetentionMs() }

func (m *model) getVersioning() protocol.Versioning {
	if m.getRetentionMs() > 0 {
		return versioningEnabled
	}
	return m.bucket.GetRetentionPolicy().GetVersioning()
}

func (m *model) skipUnlessVersionsAreSupported() {
	if m.revision < protocol.Revision2 {
		m.rapidT.Skip("retained versions need Revision2")
	}
}

func (m *model) changePolicy() {
	m.skipUnlessVersionsAreSupported()
	if m.bucket.GetIsDeleted() {
		m.rapidT.Skip("the bucket is deleted")
	}
	versionings := []protocol.Versioning{versioningDisabled, versioningSuspended, versioningEnabled}
	retentionMs := drawElement(m, "retentionMs", []uint64{shortRetentionMs, 0, longRetentionMs, 0})
	m.setPolicy(drawElement(m, "versioning", versionings), retentionMs)
}

func (m *model) drawVersionID(key string) uint64 {
	versionIDs := []uint64{m.index, nullVersionID, m.objects[key].versionID}
	for _, retained := range m.histories[key] {
		versionIDs = append(versionIDs, retained.versionID)
	}
	return drawElement(m, "versionID", versionIDs)
}

func (m *model) sendUndelete() {
	m.skipUnlessVersionsAreSupported()
	key := m.drawKey()
	m.sendCommand(m.newUndelete(key, m.drawVersionID(key)))
}

func (m *model) sendDeleteVersion() {
	m.skipUnlessVersionsAreSupported()
	key := m.drawKey()
	command := m.newDeleteVersion(key, m.drawVersionID(key))
	command.GetDeleteVersion().BypassesRetention = rapid.Bool().Draw(m.rapidT, "bypassesRetention")
	m.sendCommand(command)
}

func (m *model) findRetainedIndex(key string, versionID uint64) int {
	return slices.IndexFunc(m.histories[key], func(entry modelRetained) bool { return entry.versionID == versionID })
}

func (m *model) dropRetained(key string, versionID uint64) {
	index := m.findRetainedIndex(key, versionID)
	if index >= 0 {
		m.histories[key] = slices.Delete(m.histories[key], index, index+1)
	}
}

func (m *model) pushRetained(key string, object modelObject, isMarker bool) {
	if m.getVersioning() != versioningDisabled {
		entry := modelRetained{modelObject: object, isMarker: isMarker, retiredUnixMs: m.nowUnixMs}
		m.histories[key] = slices.Insert(m.histories[key], 0, entry)
	}
}

// retireCurrent removes the current version and any entry with nextID, before the latter is added.
func (m *model) retireCurrent(key string, nextID uint64) {
	current, exists := m.objects[key]
	if exists {
		m.pushRetained(key, current, false)
	}
	delete(m.objects, key)
	m.dropRetained(key, nextID)
}

// recordWrite applies a committed put of object, or a delete.
func (m *model) recordWrite(key string, object modelObject, isDelete bool) {
	object.versionID = nullVersionID
	if m.getVersioning() == versioningEnabled {
		object.versionID = m.index
	}
	if isDelete && (m.getVersioning() == versioningDisabled) {
		// No delete marker takes the ID of a retained null version, which stays until the next tick.
		delete(m.objects, key)
		return
	}
	m.retireCurrent(key, object.versionID)
	if isDelete {
		m.pushRetained(key, object, true)
		return
	}
	_, object.isImmutable = m.requiredContents[key]
	m.objects[key] = object
}

func (o modelObject) getOriginVersion() uint64 {
	if o.versionID == nullVersionID {
		return o.version
	}
	return cmp.Or(o.originVersion, o.versionID)
}

// restoreObject makes object current, and removes the retained entry with its ID.
func (m *model) restoreObject(key string, object modelObject) {
	object.version = m.index
	object.isImmutable = object.isImmutable || m.objects[key].isImmutable
	m.retireCurrent(key, object.versionID)
	m.objects[key] = object
	if object.isImmutable {
		m.requiredContents[key] = object.content
	}
}

// applyUndelete reports whether the command commits.
func (m *model) applyUndelete(key string, versionID uint64) bool {
	index := m.findRetainedIndex(key, versionID)
	current, exists := m.objects[key]
	if !exists && (versionID == 0) {
		index = slices.IndexFunc(m.histories[key], func(entry modelRetained) bool { return !entry.isMarker })
	}
	if (index < 0) || m.histories[key][index].isMarker {
		return false
	}
	required, isProtected := m.requiredContents[key]
	if isProtected && (required != m.histories[key][index].content) {
		return false
	}
	object := m.histories[key][index].modelObject
	if m.revision >= protocol.Revision4 {
		if exists && (current.getOriginVersion() == object.getOriginVersion()) {
			return false
		}
		object.originVersion = object.getOriginVersion()
		object.versionID = m.index
	}
	m.restoreObject(key, object)
	return true
}

// applyDeleteVersion reports whether the command commits.
func (m *model) applyDeleteVersion(key string, request *protocol.DeleteVersion) bool {
	index := m.findRetainedIndex(key, request.VersionId)
	current, exists := m.objects[key]
	isCurrent := exists && (current.versionID == request.VersionId)
	hasContent := isCurrent || ((index >= 0) && !m.histories[key][index].isMarker)
	if hasContent && (m.getRetentionMs() > 0) && !request.BypassesRetention {
		return false
	}
	m.dropRetained(key, request.VersionId)
	if isCurrent {
		delete(m.objects, key)
	}
	if isCurrent && !m.isWriteOnce {
		delete(m.requiredContents, key)
	}
	wasLatest := isCurrent || (!exists && (index == 0))
	if wasLatest && (len(m.histories[key]) > 0) && !m.histories[key][0].isMarker {
		m.restoreObject(key, m.histories[key][0].modelObject)
	}
	return true
}

// expireHistories follows ticks.
func (m *model) expireHistories() {
	if (m.getRetentionMs() == 0) && (m.getVersioning() != versioningDisabled) {
		return
	}
	for key, history := range m.histories {
		m.histories[key] = slices.DeleteFunc(history, func(entry modelRetained) bool {
			return m.nowUnixMs-entry.retiredUnixMs > int64(m.getRetentionMs()+m.commitMarginMs)+MaxTickElapsedMs
		})
	}
}

// checkHistories compares the listing, lookups by ID and the counters, and takes a lease on each retained version.
func (m *model) checkHistories() {
	var expected, listed [][]any
	usage := &protocol.BucketUsage{}
	for _, key := range modelKeys {
		current, exists := m.objects[key]
		if exists {
			expected = append(expected, []any{key, current.versionID, current.version, false, true})
			m.readByVersionID(key, current)
			usage.AddUsage(&protocol.BucketUsage{ObjectCount: 1, ObjectBytes: current.computeSize()})
		}
		for index, entry := range m.histories[key] {
			isLatest := !exists && (index == 0) && entry.isMarker
			expected = append(expected, []any{key, entry.versionID, entry.version, entry.isMarker, isLatest})
			if entry.isMarker {
				usage.DeleteMarkerCount++
				continue
			}
			m.readByVersionID(key, entry.modelObject)
			usage.AddUsage(&protocol.BucketUsage{RetainedCount: 1, RetainedBytes: entry.computeSize()})
		}
	}
	for _, entry := range m.listVersions("") {
		object := entry.Object
		description := []any{
			entry.Key, object.ResolveVersionID(), object.Version, object.IsDeleteMarker, entry.IsLatest,
		}
		listed = append(listed, description)
	}
	require.Equal(m.t, expected, listed)
	usages, err := m.shard.ReadUsage(m.db, testBucketID, testBucketID)
	require.NoError(m.t, err)
	counted := cmp.Or(usages[testBucketID], &protocol.BucketUsage{})
	require.True(m.t, usage.EqualVT(counted), "the usage is %v, expected %v", counted, usage)
}

func (o modelObject) computeSize() uint64 { return uint64(len(o.attemptIDs)) * testStripeSize }

func (m *model) readByVersionID(key string, object modelObject) {
	request := &protocol.LookupRequest{BucketId: testBucketID, Key: key, Length: wholeObject}
	request.VersionId = object.versionID
	response, err := m.shard.Lookup(m.db, request)
	require.NoError(m.t, err)
	m.takeLease(key, object, object.versionID, m.requireObject(object, response))
}
