package faults

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/config"
)

// rollback restarts a metadata server from a snapshot of its running disk, which lacks its last commits.
// Of the other metadata servers, holders have those commits too, and lagging ones are down while they are made.
type rollback struct {
	*fault
	target           *host
	holders, lagging []*host
}

// planRollback lets restart start servers after the rollback. The others start when the fault is undone.
func (f *fault) planRollback(isPowerCut bool, restart func(*rollback) error) {
	target := f.pickDamageTarget(config.RoleMetadata, false)
	if target == nil {
		return
	}
	peers := slices.DeleteFunc(f.pickHosts(config.RoleMetadata, len(f.hosts)), func(peer *host) bool {
		return peer == target
	})
	laggingCount := int(f.settings.ReplicaCount / 2)
	r := &rollback{fault: f, target: target, lagging: peers[:laggingCount]}
	r.holders = peers[laggingCount : 2*laggingCount]
	f.targets = slices.Concat([]*host{target}, r.holders, r.lagging)
	f.inject = func() error {
		err := r.commitAfterSnapshot()
		if err != nil {
			return err
		}
		err = errors.Join(r.crashServers(isPowerCut), target.runExclusively(target.stopServer, target.restoreDisk))
		if err != nil {
			return err
		}
		err = restart(r)
		r.probeShards()
		return err
	}
}

// probeShards tries to commit to each shard, which reveals a lost commit of the previous call.
func (r *rollback) probeShards() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*probeTimeout)
	defer cancel()
	_ = r.prober.writeEachShard(ctx) // A shard may be unavailable during a fault.
}

// commitAfterSnapshot takes the snapshot, and returns once it is between one commit and 3 s old.
func (r *rollback) commitAfterSnapshot() error {
	err := r.stopServers(r.lagging, (*host).stopServer)
	r.probeShards()
	time.Sleep(drawLogUniform(r.random, 10*time.Millisecond, 3*time.Second))
	// The copy takes time, in which running holders would elect other leaders.
	err = errors.Join(err, setPaused(r.holders, true), r.target.runExclusively(r.target.saveRunningDisk),
		setPaused(r.holders, false))
	if r.random.IntN(3) == 0 {
		r.workload.StartBurst(burstCallCount)
		time.Sleep(drawLogUniform(r.random, time.Millisecond, 3*time.Second))
	}
	if r.random.IntN(2) == 0 {
		r.probeShards()
		return err
	}
	// After a single commit, no later log write has saved what a holder knows about the target.
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	_ = r.prober.writeShard(ctx, r.random.IntN(int(r.settings.ShardCount)), 1) // As in probeShards.
	return err
}

func (r *rollback) crashServers(isPowerCut bool) error {
	if isPowerCut {
		return r.stopServers(r.listServers(), func(server *host) error { return server.machine.powerOff(0) })
	}
	return r.stopServers(append(slices.Clone(r.holders), r.target), (*host).stopServer)
}

// restartAllServers starts the holders first, so that they answer the target's questions. They are then slow to reach
// the lagging servers, which gives the target the chance to win their votes.
func (r *rollback) restartAllServers() error {
	err := startServers(r.holders)
	time.Sleep(drawLogUniform(r.random, 10*time.Millisecond, time.Second))
	if r.random.IntN(2) == 0 {
		delay := drawLogUniform(r.random, 100*time.Millisecond, time.Second)
		err = errors.Join(err, r.addSendDelay(r.holders, r.lagging, delay))
	}
	return errors.Join(err, startServers(append(slices.Clone(r.lagging), r.target)))
}

// restartWithoutHolders leaves the only servers that have the last commits down.
func (r *rollback) restartWithoutHolders() error {
	return startServers(filterHosts(r.listServers(), func(server *host) bool {
		return !slices.Contains(r.holders, server)
	}))
}
