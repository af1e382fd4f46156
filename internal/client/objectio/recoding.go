package objectio

import (
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Coding is an erasure code. The zero value stands for the cluster's.
type Coding struct{ DataFragments, ParityFragments uint32 }

// Recoding makes the cluster rewrite a bucket's objects in the background. Their versions do not change.
type Recoding struct {
	Coding Coding
	// After is the age from which an object is re-coded. New objects are written in the cluster's coding.
	After time.Duration
}

func (u BucketUpdate) encodeRecoding(view *clustermap.View, request *protocol.UpdateBucketRequest) error {
	hasChange := (u.Coding != nil) || (u.RecodeAfter != nil)
	if hasChange && u.StopsRecoding {
		return fmt.Errorf("%w: the update stops the re-coding, and also sets its coding or age", ErrInvalidArgument)
	}
	if !hasChange && !u.StopsRecoding {
		return nil
	}
	// A leader of v0.4.0 would ignore the field.
	if hasChange && (view.Settings().GetEffectiveRevision() < protocol.Revision4) {
		return fmt.Errorf("%w: re-coding needs v0.5.0 on every node", ErrInvalidArgument)
	}
	request.Recoding = &protocol.RecodeUpdate{StopsRecoding: u.StopsRecoding}
	if u.Coding != nil {
		request.Recoding.DataFragmentCount = &u.Coding.DataFragments
		request.Recoding.ParityFragmentCount = &u.Coding.ParityFragments
	}
	if u.RecodeAfter == nil {
		return nil
	}
	if *u.RecodeAfter < 0 {
		return fmt.Errorf("%w: RecodeAfter is %s, expected 0 or more", ErrInvalidArgument, *u.RecodeAfter)
	}
	request.Recoding.AfterMs = new(uint64(u.RecodeAfter.Milliseconds()))
	return nil
}

func decodeRecoding(policy *protocol.RecodePolicy) *Recoding {
	if policy == nil {
		return nil
	}
	return &Recoding{
		Coding: Coding{DataFragments: policy.DataFragmentCount, ParityFragments: policy.ParityFragmentCount},
		After:  time.Duration(policy.AfterMs) * time.Millisecond,
	}
}
