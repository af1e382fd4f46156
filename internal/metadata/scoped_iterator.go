package metadata

import (
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// entryIterator is a shard.ObjectIterator or a shard.VersionIterator.
type entryIterator interface {
	SeekGE(start []byte) bool
	Next() bool
	Key() []byte
	Entry() *protocol.ListEntry
	Close() error
}

// scopedIterator is an entryIterator that skips each range of keys outside scope with one seek.
type scopedIterator struct {
	entryIterator
	scope clustermap.Scope
	// isUnrestricted means that scope contains the iterator's whole prefix.
	isUnrestricted bool
}

func (s *Server) newScopedIterator(
	machine *shard.Shard, bucketID protocol.BucketID, prefix string, scope clustermap.Scope,
) (*scopedIterator, error) {
	iterator, err := machine.NewObjectIterator(s.host.DB(), bucketID, prefix)
	if err != nil {
		return nil, err
	}
	return restrictIterator(iterator, prefix, scope), nil
}

func restrictIterator(iterator entryIterator, prefix string, scope clustermap.Scope) *scopedIterator {
	return &scopedIterator{entryIterator: iterator, scope: scope, isUnrestricted: scope.ContainsPrefix(prefix)}
}

func (i *scopedIterator) SeekGE(start []byte) bool {
	return i.entryIterator.SeekGE(start) && i.skipExcludedKeys()
}

func (i *scopedIterator) Next() bool { return i.entryIterator.Next() && i.skipExcludedKeys() }

func (i *scopedIterator) skipExcludedKeys() (hasKey bool) {
	for !i.isUnrestricted && !i.scope.ContainsKey(string(i.Key())) {
		nextKey, exists := i.scope.FindNextKey(string(i.Key()))
		hasKey = exists && i.entryIterator.SeekGE([]byte(nextKey))
		if !hasKey {
			return false
		}
	}
	return true
}
