package shard

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// This is a prototype of rules D1, D2, D3 and D5 of journal/object-format.md. It has no rules for a recovery.

// tableDelegations maps a bucket ID and a prefix to a protocol.Delegation.
const tableDelegations table = 'G'

type delegatedPrefix struct {
	bucketID protocol.BucketID
	prefix   string
}

func (s *Shard) loadDelegations(r *reader) {
	s.delegations.Clear()
	s.purgedPrefixes = nil
	for key, value := range r.scanPrefix(r.makeKey(tableDelegations)) {
		delegation := &protocol.Delegation{}
		r.decodeRow(key, value, delegation)
		bucketID := protocol.BucketID(binary.BigEndian.Uint32(r.trimTable(key)))
		s.cacheDelegation(bucketID, delegation)
	}
}

// FindDelegation returns the delegation of a prefix of key, or nil.
func (s *Shard) FindDelegation(bucketID protocol.BucketID, key string) *protocol.Delegation {
	for end := 0; ; {
		slashIndex := strings.IndexByte(key[end:], '/')
		if slashIndex < 0 {
			return nil
		}
		end += slashIndex + 1
		delegation, isFound := s.delegations.Load(delegatedPrefix{bucketID, key[:end]})
		if isFound {
			return delegation.(*protocol.Delegation)
		}
	}
}

// checkRoute fails unless the shard serves key. routedPrefix is the delegated prefix that the sender has assumed.
func (s *Shard) checkRoute(bucketID protocol.BucketID, key, routedPrefix string) *protocol.Error {
	delegation := s.FindDelegation(bucketID, key)
	switch {
	case (delegation == nil) && (routedPrefix == ""):
		return nil
	case delegation == nil:
		return newInvalidError("key %.100q is not below a delegated prefix", key)
	case delegation.OwnerShardId != s.id:
		return &protocol.Error{
			Code: protocol.Code_DELEGATED, Message: "the prefix is delegated", DelegatedPrefix: delegation.Prefix,
		}
	case !delegation.IsAccepted:
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "the delegation of %q is not accepted", delegation.Prefix)
	}
	return nil
}

// checkCommandRoute is checkRoute for each key of the command.
func (t *transaction) checkCommandRoute() *protocol.Error {
	command := t.command
	if command.Key == "" {
		return nil
	}
	if (len(t.purgedPrefixes) > 0) && (t.FindDelegation(command.BucketId, command.Key).GetPurgeKey() != "") {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "the rows of a removed run are still being deleted")
	}
	if !command.IsBatch() {
		return t.checkRoute(command.BucketId, command.Key, command.DelegatedPrefix)
	}
	for index := range command.CountMembers() {
		err := t.checkRoute(command.BucketId, command.GetMember(index).Key, command.DelegatedPrefix)
		// The leader has checked that all members are below the prefix.
		if (err != nil) || (command.DelegatedPrefix != "") {
			return err
		}
	}
	return nil
}

// applyDelegate is the Delegate entry or, with is_accepted, the AcceptDelegations entry. Both are idempotent.
func (t *transaction) applyDelegate(request *protocol.Delegation) *protocol.Error {
	bucketID := t.command.BucketId
	t.result.Outcome = &protocol.Outcome{Version: t.index}
	current := t.FindDelegation(bucketID, request.Prefix)
	switch {
	case (current != nil) && (current.Prefix != request.Prefix):
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the prefix %q is delegated", current.Prefix)
	case (current != nil) && (current.IsAccepted || !request.IsAccepted):
		t.result.IsReplayed = true
		return nil
	case (current == nil) && t.hasRowBelow(bucketID, request.Prefix):
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "shard %d has a row below %q", t.id, request.Prefix)
	}
	t.saveDelegation(bucketID, request)
	return nil
}

func (t *transaction) hasRowBelow(bucketID protocol.BucketID, prefix string) bool {
	for _, table := range []table{
		tableVersions, tableRetained, tableTombstones, tableUploads, tableRunUploads, tableIntents, tableDelegations,
	} {
		for range t.scanPrefix(t.makeKey(table).addBucketID(bucketID).addString(prefix)) {
			return true
		}
	}
	return false
}

func (t *transaction) saveDelegation(bucketID protocol.BucketID, delegation *protocol.Delegation) {
	t.setRow(t.makeKey(tableDelegations).addBucketID(bucketID).addString(delegation.Prefix), delegation)
	t.cacheDelegation(bucketID, delegation)
}

// cacheDelegation keeps delegation, which must not be modified afterwards.
func (s *Shard) cacheDelegation(bucketID protocol.BucketID, delegation *protocol.Delegation) {
	name := delegatedPrefix{bucketID, delegation.Prefix}
	s.delegations.Store(name, delegation)
	if delegation.RemovalIndex != 0 {
		s.hasRemovedRun.Store(true)
	}
	index, isFound := slices.BinarySearchFunc(s.purgedPrefixes, name, func(a, b delegatedPrefix) int {
		return cmp.Or(cmp.Compare(a.bucketID, b.bucketID), cmp.Compare(a.prefix, b.prefix))
	})
	switch {
	case !isFound && (delegation.PurgeKey != ""):
		s.purgedPrefixes = slices.Insert(s.purgedPrefixes, index, name)
	case isFound && (delegation.PurgeKey == ""):
		s.purgedPrefixes = slices.Delete(s.purgedPrefixes, index, index+1)
	}
}
