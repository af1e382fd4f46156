package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	probeBucketName = "probes"
	// probeTimeout bounds one write of the load. The client then looks for another leader.
	probeTimeout = 2 * time.Second
)

// prober writes one key in each shard. The workload's keys are few at a time, so it may
// leave a shard unused while that shard changes its configuration or has no leader.
type prober struct {
	*run
	store *client.Client
	// probes is indexed by shard ID.
	probes []*probe
}

// probe is a key with one writer. Each write requires the last known version, so it reveals a lost predecessor.
type probe struct {
	key string
	// turn guards the other fields, as host.turn does.
	turn    chan struct{}
	version uint64
	// isInDoubt is set if a write that required version has ended without a definite reply.
	isInDoubt bool
}

// startProber creates the keys. The cluster must be free of faults.
func startProber(ctx context.Context, r *run, clientConfig client.Config) (*prober, error) {
	store, err := client.New(clientConfig)
	if err != nil {
		return nil, err
	}
	p := &prober{run: r, store: store, probes: make([]*probe, r.settings.ShardCount)}
	err = p.createKeys(ctx)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create the probe keys: %w", err), store.Close())
	}
	return p, nil
}

func (p *prober) createKeys(ctx context.Context) error {
	err := p.store.CreateBucket(ctx, probeBucketName, client.BucketOptions{})
	if err != nil {
		return err
	}
	view, err := p.router.Refresh(ctx)
	if err != nil {
		return err
	}
	bucketID := view.BucketByName(probeBucketName).GetId()
	for keyIndex, missingCount := 0, len(p.probes); missingCount > 0; keyIndex++ {
		key := fmt.Sprintf("probe-%d", keyIndex)
		shardID := protocol.ComputeShardID(bucketID, key, p.settings.ShardCount)
		if p.probes[shardID] != nil {
			continue
		}
		info, err := p.store.Put(ctx, probeBucketName, key, bytes.NewReader(nil), client.PutOptions{})
		if err != nil {
			return err
		}
		p.probes[shardID] = &probe{key: key, turn: make(chan struct{}, 1), version: info.Version}
		missingCount--
	}
	return nil
}

// writeShard returns nil if it has committed sizeBytes to the shard's key.
func (p *prober) writeShard(ctx context.Context, shardID, sizeBytes int) error {
	written := p.probes[shardID]
	written.turn <- struct{}{}
	defer func() { <-written.turn }()
	options := client.PutOptions{Condition: client.Condition{IfVersion: written.version}}
	info, err := p.store.Put(ctx, probeBucketName, written.key, bytes.NewReader(make([]byte, sizeBytes)), options)
	currentVersion := info.Version
	var failure *client.Error
	switch {
	case errors.Is(err, client.ErrPreconditionFailed) && errors.As(err, &failure):
		currentVersion = failure.CurrentVersion
	case err != nil:
		written.isInDoubt = true
		return err
	}
	switch {
	case currentVersion <= written.version:
		p.workload.AddViolation(history.Durability,
			"shard %d reports version %d of %s after it had reported version %d",
			shardID, currentVersion, written.key, written.version)
	case err != nil && !written.isInDoubt:
		p.workload.AddViolation(history.Linearizability,
			"shard %d reports version %d of %s, but no write has followed version %d",
			shardID, currentVersion, written.key, written.version)
	}
	written.version = currentVersion
	written.isInDoubt = false
	return err
}

// runForEachShard calls action for all shards in parallel.
func (p *prober) runForEachShard(action func(shardID int) error) error {
	shardErrors := make([]error, len(p.probes))
	var running sync.WaitGroup
	for shardID := range p.probes {
		running.Go(func() {
			err := action(shardID)
			if err != nil {
				shardErrors[shardID] = fmt.Errorf("shard %d: %w", shardID, err)
			}
		})
	}
	running.Wait()
	return errors.Join(shardErrors...)
}

// writeEachShard returns nil if every shard has committed an inline write.
func (p *prober) writeEachShard(ctx context.Context) error {
	return p.runForEachShard(func(shardID int) error { return p.writeShard(ctx, shardID, 1) })
}

// readEachShard returns nil if every shard has answered a lookup.
func (p *prober) readEachShard(ctx context.Context) error {
	return p.runForEachShard(func(shardID int) error {
		_, err := p.store.Stat(ctx, probeBucketName, p.probes[shardID].key)
		return err
	})
}

// writeStripe returns nil if it has committed a stripe of k+m fragments.
func (p *prober) writeStripe(ctx context.Context) error {
	sizeBytes := int(p.settings.InlineLimit) + int(p.settings.DataFragments)*int(p.settings.MinFragmentSize)
	return p.writeShard(ctx, 0, sizeBytes)
}

// startLoad writes to each shard at random intervals with a mean of meanInterval, until stop is called.
func (p *prober) startLoad(meanInterval time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	for shardID := range p.probes {
		writers.Go(func() {
			for async.Sleep(ctx, rand.N(2*meanInterval)) == nil {
				writeCtx, cancelWrite := context.WithTimeout(ctx, probeTimeout)
				_ = p.writeShard(writeCtx, shardID, 1) // Faults are active.
				cancelWrite()
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

// deleteKeys removes the keys for good: a late write in doubt fails its condition.
func (p *prober) deleteKeys(ctx context.Context) error {
	return p.runForEachShard(func(shardID int) error {
		_, err := p.store.Delete(ctx, probeBucketName, p.probes[shardID].key, client.DeleteOptions{})
		return err
	})
}
