package expiry

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

type manifestVersion struct {
	key     string
	version uint64
}

// expireObjects deletes the due current versions under prefix.
func (p *pass) expireObjects(ctx context.Context, prefix string) error {
	options := objectio.ListOptions{Prefix: prefix}
	for {
		err := p.admitRequests(ctx, pageRequestCount)
		if err != nil {
			return err
		}
		page, err := p.Client.ListPage(ctx, p.bucket.Name, options)
		if err != nil {
			return err
		}
		var due []runfence.Object
		for _, entry := range page.Entries {
			options.StartAfter = entry.Key
			if p.isDue(entry.Key, entry.ModifiedAt, getObjectAgeMs) {
				due = append(due, objectio.NewObservedObject(entry))
			}
		}
		err = p.deleteObjects(ctx, due)
		if (err != nil) || !page.IsTruncated {
			return err
		}
	}
}

// deleteObjects deletes the due objects of one page, unless a manifest that is not due or an open intent keeps them.
func (p *pass) deleteObjects(ctx context.Context, due []runfence.Object) error {
	if len(due) == 0 {
		return nil
	}
	err := p.confirmRules(ctx)
	if err != nil {
		return err
	}
	deleter := runfence.Deleter{
		Concurrency: maxConcurrentRequests, Fence: runfence.NewSingleFencer(maxConcurrentRequests, p.fenceManifest),
		SelectAction: p.selectAction, Delete: p.deleteObject,
		GetMapEpoch: func() uint64 { return p.Router.View().Epoch() },
		OnKept: func(_ runfence.Object, manifestKey string) {
			p.keptCount.Add(1)
			p.keptManifestKey.Store(&manifestKey)
		},
	}
	return deleter.DeleteObjects(ctx, due)
}

// fenceManifest leaves an intent open, so that a pass never makes a committer start again.
func (p *pass) fenceManifest(ctx context.Context, key string) (*protocol.FenceResult, error) {
	operation := &protocol.Command_FenceManifest{FenceManifest: &protocol.FenceManifest{KeepsIntent: true}}
	result, err := p.proposeCommand(ctx, &protocol.Command{Key: key, Operation: operation})
	return result.GetFence(), err
}

func (p *pass) selectAction(ctx context.Context, manifest runfence.Object) (runfence.Action, error) {
	if p.isDue(manifest.Key, manifest.ModifiedAt, getObjectAgeMs) {
		return runfence.DeleteManifest, nil
	}
	if p.isCovered(manifest.Key) || !p.isUnrelated(ctx, manifest) {
		return runfence.KeepRun, nil
	}
	return runfence.IgnoreManifest, nil
}

// isCovered reports whether a rule expires key at some age.
func (p *pass) isCovered(key string) bool {
	rule, _ := p.bucket.Lifecycle.FindRule(key, getObjectAgeMs)
	return rule != nil
}

// isUnrelated reports whether manifest is known to list no covered key. It reads each version once per pass.
func (p *pass) isUnrelated(ctx context.Context, manifest runfence.Object) bool {
	version := manifestVersion{manifest.Key, manifest.Version}
	isUnrelated, isCached := p.unrelatedManifests.Load(version)
	if !isCached {
		isListed, err := runs.New(p.Client).HasListedKey(ctx, p.bucket.Name, manifest.Key, p.isCovered)
		if err != nil {
			p.Logger.Warn("a manifest cannot be read, so nothing below it expires in this pass", "error", err)
		}
		isUnrelated = (err == nil) && !isListed
		p.unrelatedManifests.Store(version, isUnrelated)
	}
	return isUnrelated == true
}

func (p *pass) deleteObject(ctx context.Context, object runfence.Object) (isAbsent bool, err error) {
	request := &protocol.Delete{Write: p.newWrite(), Condition: object.NewCondition()}
	command := &protocol.Command{Key: object.Key, Operation: &protocol.Command_Delete{Delete: request}}
	return p.sendRemoval(ctx, command, getObjectAgeMs)
}
