package shard

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/base/rangeset"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

var spanModelKeys = []string{"run/a", "run/b", "run/c"}

// spanLease is a lookup's result, whose fragments must stay until expiryUnixMs.
type spanLease struct {
	key          string
	response     *protocol.LookupResponse
	expiryUnixMs int64
}

// spanModel stores the bytes of each stripe, and checks that every location that the shard returns selects those of
// its object. Unlike model, it predicts no outcome: an object's checksum names the bytes that it must have.
type spanModel struct {
	*replica
	rapidT *rapid.T
	sent   []*protocol.Command
	// payloads is keyed by attempt ID, and contents by checksum.
	payloads, contents map[string][]byte
	// stagedMembers holds every member that was sent for a key, in the form that its commit has.
	stagedMembers map[string][]*protocol.PackMember
	leases        []spanLease
	isDeleted     map[fragmentCopy]bool
}

// drawRecent is drawElement for a spanModel.
func drawRecent[Element any](m *spanModel, label string, elements []Element) Element {
	return drawElement(&model{rapidT: m.rapidT}, label, elements)
}

func (m *spanModel) drawKeys() []string {
	keys := rapid.SliceOfNDistinct(rapid.SampledFrom(spanModelKeys), 1, -1, rapid.ID).Draw(m.rapidT, "keys")
	return slices.Sorted(slices.Values(keys))
}

// sendCommand delivers command now, or only if the "redeliver" action draws it.
func (m *spanModel) sendCommand(command *protocol.Command) {
	m.sent = append(m.sent, command)
	if drawRecent(m, "isDelivered", []bool{false, true, true, true, true}) {
		m.deliverCommand(command)
	}
}

func (m *spanModel) deliverCommand(command *protocol.Command) {
	result := m.apply(command)
	require.NotEqual(m.t, protocol.Code_INVALID_ARGUMENT, result.Error.GetCode(), result.Error.GetMessage())
}

// appendContent adds unique bytes for object to the payload of stripe.
func (m *spanModel) appendContent(stripe *protocol.Stripe, object *protocol.Object) {
	object.Checksum = m.newUUID()
	content := fmt.Appendf(nil, "%0*x", testStripeSize, object.Checksum)
	m.contents[string(object.Checksum)] = content
	m.payloads[string(stripe.AttemptId)] = append(m.payloads[string(stripe.AttemptId)], content...)
}

func (m *spanModel) sendPut() {
	put := m.newPut(m.drawKeys()[0])
	m.appendContent(put.GetCommit().Stripe, put.GetCommit().Object)
	m.sendCommand(put)
}

// sendPack sends a CommitPack or a StagePack.
func (m *spanModel) sendPack(command *protocol.Command) {
	for _, member := range command.GetPack().Members {
		m.appendContent(command.GetPack().Stripe, member.Object)
		member.Condition = drawRecent(m, "condition", []*protocol.Condition{{IfAbsent: true}, nil})
		if command.GetStagePack() != nil {
			m.addStagedMember(&protocol.PackMember{Key: member.Key, Object: member.Object, Condition: member.Condition})
		}
	}
	m.sendCommand(command)
}

func (m *spanModel) addStagedMember(member *protocol.PackMember) {
	m.stagedMembers[member.Key] = append(m.stagedMembers[member.Key], member)
}

func (m *spanModel) sendLargeMember() {
	member := &protocol.PackMember{Key: m.drawKeys()[0], Object: &protocol.Object{Size: testStripeSize}}
	uploadID := m.newUUID()
	member.Parts = []*protocol.Part{{Number: 1, PartId: m.newUUID(), Size: testStripeSize}}
	attach := m.newAttach(member.Key, uploadID, member.Parts[0].PartId, 0)
	m.appendContent(attach.GetAttachAttempt().Stripe, member.Object)
	m.addStagedMember(member)
	m.sendCommand(addRunUpload(newCreateUpload(member.Key, uploadID, false)))
	m.sendCommand(attach)
	m.sendCommand(newFinishPart(member.Key, uploadID, member.Parts[0]))
}

func (m *spanModel) sendMemberCommit() {
	keys := slices.DeleteFunc(slices.Clone(spanModelKeys), func(key string) bool { return m.stagedMembers[key] == nil })
	keys = keys[slices.Index(keys, drawRecent(m, "firstKey", keys)):]
	command := m.newCommitMembers(keys...)
	for index, key := range keys {
		command.GetPack().Members[index] = drawRecent(m, "member", m.stagedMembers[key])
	}
	m.sendCommand(command)
}

func (m *spanModel) drawStripe() StripeRecord {
	records, _, err := m.shard.ScanStripes(m.db, nil, 1000)
	require.NoError(m.t, err)
	return drawRecent(m, "stripe", records)
}

// sendRewrite copies byte by byte, so that it shares no offset arithmetic with the shard.
func (m *spanModel) sendRewrite() {
	record := m.drawStripe()
	pack := m.findPack(record.PackID[:])
	if pack == nil {
		m.rapidT.Skip("the pack of the retired stripe is deleted")
	}
	command := m.newRewriteOfRanges(pack, pack.LiveRanges)
	source := m.payloads[string(pack.Stripe.AttemptId)]
	var payload []byte
	for start, end := range pack.StoredRanges.IterateRanges() {
		for offset := start; offset < end; offset, source = offset+1, source[1:] {
			if pack.LiveRanges.Contains(rangeset.New(offset, 1)) {
				payload = append(payload, source[0])
			}
		}
	}
	m.payloads[string(command.GetReplaceStripe().Stripe.AttemptId)] = payload
	m.sendCommand(command)
}

func (m *spanModel) sendRepair() {
	stripe := m.drawStripe().Stripe
	command := m.newReplace(stripe, 6)
	copy(command.GetReplaceFragments().AttemptId[unixMilliSize:], stripe.AttemptId[unixMilliSize:][:8])
	m.sendCommand(command)
}

// takeLease checks the bytes of response, and keeps one lease for each of its locations.
func (m *spanModel) takeLease(key string, response *protocol.LookupResponse) {
	spans := protocol.DecodeLocations(response)
	require.Len(m.t, spans, 1)
	require.NoError(m.t, spans[0].Validate())
	content := m.payloads[string(spans[0].Stripe.AttemptId)][spans[0].StripeOffset:][:spans[0].Span.Size]
	expected := m.contents[string(response.Object.Checksum)]
	require.True(m.t, bytes.Equal(expected, content), "key %q has the bytes %s, expected %s", key, content, expected)
	m.leases = slices.DeleteFunc(m.leases, func(lease spanLease) bool { return lease.response.EqualVT(response) })
	m.leases = append(m.leases, spanLease{key, response, m.nowUnixMs + testLeaseMs})
}

func (m *spanModel) extendLease() {
	lease := drawRecent(m, "lease", m.leases)
	result := m.apply(newExtendRead(lease.key, lease.response.Object.Version))
	// The lease of a version that is still retained is renewed by a lookup.
	if result.Error == nil {
		m.takeLease(lease.key, result.Lookup)
	}
}

// checkInvariants takes a lease on every current and retained version.
func (m *spanModel) checkInvariants() {
	for _, entry := range m.listVersions("") {
		if entry.Object.IsDeleteMarker {
			continue
		}
		response, err := m.shard.Lookup(m.db, &protocol.LookupRequest{
			BucketId: testBucketID, Key: entry.Key, VersionId: entry.Object.ResolveVersionID(), Length: wholeObject,
		})
		require.NoError(m.t, err)
		m.takeLease(entry.Key, response)
	}
	for _, deleted := range m.drainDeletes() {
		m.isDeleted[deleted] = true
	}
	m.leases = slices.DeleteFunc(m.leases, func(lease spanLease) bool { return m.nowUnixMs > lease.expiryUnixMs })
	for _, lease := range m.leases {
		for _, leased := range listCopies(protocol.DecodeLocations(lease.response)[0].Stripe) {
			require.False(m.t, m.isDeleted[leased], "fragment %s is deleted under a lease", leased.fragmentID)
			require.Equal(m.t, verdictKeep, m.getVerdict(leased))
		}
	}
}

func (m *spanModel) sendVersionCommand(newVersionCommand func(key string, versionID uint64) *protocol.Command) {
	entry := drawRecent(m, "version", m.listVersions(""))
	m.sendCommand(newVersionCommand(entry.Key, entry.Object.ResolveVersionID()))
}

func (m *spanModel) listActions() map[string]func() {
	return map[string]func(){
		"":              m.checkInvariants,
		"put":           m.sendPut,
		"commitPack":    func() { m.sendPack(m.newCommitPack(m.drawKeys()...)) },
		"stagePack":     func() { m.sendPack(m.newStagePack(m.drawKeys()...)) },
		"stageLarge":    m.sendLargeMember,
		"commitMembers": m.sendMemberCommit,
		"delete":        func() { m.sendCommand(m.newDeleteBatch(m.drawKeys()...)) },
		"undelete":      func() { m.sendVersionCommand(m.newUndelete) },
		"deleteVersion": func() { m.sendVersionCommand(m.newDeleteVersion) },
		"rewrite":       m.sendRewrite,
		"repair":        m.sendRepair,
		"extendRead":    m.extendLease,
		"redeliver":     func() { m.deliverCommand(drawRecent(m, "command", m.sent)) },
		"tick":          func() { m.advanceTime(drawRecent(m, "durationMs", []uint64{10, 2000, testLeaseMs, 7000})) },
		"discard": func() {
			drawRecent(m, "discard", []func(){
				m.recordRecovery, m.abortRunUpload, func() { m.renewRunUpload(m.drawKeys()...) },
			})()
		},
		"policy": func() {
			versioning := drawRecent(m, "versioning", []protocol.Versioning{versioningEnabled, versioningDisabled})
			m.setPolicy(versioning, drawRecent(m, "retentionMs", []uint64{longRetentionMs, shortRetentionMs, 0}))
		},
	}
}

func TestEachLocationSelectsTheBytesOfItsObject(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &spanModel{
			replica: newReplica(t), rapidT: t, payloads: map[string][]byte{}, contents: map[string][]byte{},
			stagedMembers: map[string][]*protocol.PackMember{}, isDeleted: map[fragmentCopy]bool{},
		}
		actions := map[string]func(*rapid.T){}
		for name, action := range m.listActions() {
			actions[name] = func(*rapid.T) { action() }
		}
		t.Repeat(actions)
		m.setPolicy(versioningDisabled, 0)
		m.requireSuccess(m.newDeleteBatch(spanModelKeys...))
		m.advanceTime(2*testMultipartMs + pastLeaseMs)
		m.requireNoPackRows()
	})
}
