package client

import (
	"context"
	"errors"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// minProbedBytes is the size from which the lookup of probeCondition is cheap beside the staging
// that it may save. See journal/conditions-and-inlining.md.
const minProbedBytes = 1 << 20

// probeCondition returns ErrPreconditionFailed if it has recorded that outcome for the write, and otherwise nil.
//
// The lookup is only a hint. The rejection is a commit without content, so it is final, and a
// write ID that has already committed keeps its outcome. That commit needs the size and the checksum,
// so an object of several stripes cannot be probed.
func (s *StagedObject) probeCondition(ctx context.Context) error {
	condition := s.options.encode()
	if !s.mayProbe || condition == nil || s.size < minProbedBytes {
		return nil
	}
	response, err := s.client.lookUpKey(ctx, s.target, &protocol.LookupRequest{}, nil)
	if (err != nil && !errors.Is(err, ErrNotFound)) || condition.IsMet(response.Object) {
		return nil
	}
	object, err := s.buildObject(CommitOptions{})
	if err != nil {
		return err
	}
	s.write = s.client.newWrite(s.options.Identity)
	commit := &protocol.Commit{Write: s.write, Condition: condition, Object: object}
	_, err = s.client.commitObject(ctx, "put", s.target, commit)
	if errors.Is(err, ErrPreconditionFailed) {
		return err
	}
	return nil
}
