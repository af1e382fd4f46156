package gateway

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// policyConfirmations remembers the retention policies that every shard is known to apply. The map has a policy before
// the shards do, and the call that has changed it may have failed in between.
type policyConfirmations struct {
	// epochs maps a protocol.BucketID to the epoch of a confirmed policy.
	epochs sync.Map
	calls  singleflight.Group
}

// confirmPolicy returns once every shard applies the retention policy of bucket, which belongs to view.
func (p *policyConfirmations) confirmPolicy(
	client *objectio.Client, view *clustermap.View, bucket *protocol.Bucket,
) error {
	epoch := bucket.GetRetentionPolicy().GetEpoch()
	confirmedEpoch, _ := p.epochs.Load(bucket.Id)
	if (epoch == 0) || (confirmedEpoch == epoch) {
		return nil
	}
	_, err, _ := p.calls.Do(fmt.Sprint(bucket.Id, epoch), func() (any, error) {
		// Several requests share the call, which the client's step timeout bounds.
		return nil, client.ConfirmRetentionPolicy(context.Background(), view, bucket)
	})
	if err == nil {
		p.epochs.Store(bucket.Id, epoch)
	}
	return err
}
