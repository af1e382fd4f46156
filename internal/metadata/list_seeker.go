package metadata

import (
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
)

// shardSeeker finds the first key of a listing in each of some confirmed shards. Most shards have no key of a run, and
// opening an iterator costs almost as much as its seek. So one that has found nothing moves on to the next shard.
// It was opened after that shard's confirmation too, and therefore shows each write that was acknowledged before it.
type shardSeeker struct {
	openIterator iteratorOpener
	scope        clustermap.Scope
	start        []byte
	// positioned holds the iterators that have a key. spare has none, and may be nil.
	positioned []*scopedIterator
	spare      *scopedIterator
}

func (s *shardSeeker) seekShard(machine *shard.Shard) error {
	err := s.prepareSpare(machine)
	if (err == nil) && s.spare.SeekGE(s.start) {
		s.positioned = append(s.positioned, s.spare)
		s.spare = nil
	}
	return err
}

// prepareSpare makes s.spare an iterator of machine.
func (s *shardSeeker) prepareSpare(machine *shard.Shard) (err error) {
	if s.spare != nil {
		objects, isMovable := s.spare.entryIterator.(*shard.ObjectIterator)
		if isMovable {
			return objects.MoveToShard(machine)
		}
		err = s.closeSpare()
	}
	if err == nil {
		s.spare, err = s.openIterator(machine, s.scope)
	}
	return err
}

func (s *shardSeeker) closeSpare() (err error) {
	if s.spare != nil {
		err = s.spare.Close()
		s.spare = nil
	}
	return err
}

// closeIterators returns the first error of any iterator, without which their results are complete.
func (s *shardSeeker) closeIterators() error {
	err := s.closeSpare()
	for _, iterator := range s.positioned {
		err = cmp.Or(err, iterator.Close())
	}
	return err
}
