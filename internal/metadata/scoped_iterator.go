package metadata

import (
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// scopedIterator is an ObjectIterator that skips each range of keys outside scope with one seek.
type scopedIterator struct {
	*shard.ObjectIterator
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
	return &scopedIterator{ObjectIterator: iterator, scope: scope, isUnrestricted: scope.ContainsPrefix(prefix)}, nil
}

func (i *scopedIterator) SeekGE(start []byte) bool {
	return i.ObjectIterator.SeekGE(start) && i.skipExcludedKeys()
}

func (i *scopedIterator) Next() bool { return i.ObjectIterator.Next() && i.skipExcludedKeys() }

func (i *scopedIterator) skipExcludedKeys() (hasKey bool) {
	for !i.isUnrestricted && !i.scope.ContainsKey(string(i.Key())) {
		nextKey, exists := i.scope.FindNextKey(string(i.Key()))
		hasKey = exists && i.ObjectIterator.SeekGE([]byte(nextKey))
		if !hasKey {
			return false
		}
	}
	return true
}
