package mirror

import (
	"cmp"
	"context"
	"io"

	"golang.org/x/sync/semaphore"
)

// hookedTarget lets a test pause a process between its lookups and a write.
type hookedTarget struct {
	Target
	beforeWrite func(key string)
}

// WithHook returns a Target that calls beforeWrite before each put and each delete.
func WithHook(target Target, beforeWrite func(key string)) Target {
	return hookedTarget{target, beforeWrite}
}

func (t hookedTarget) putObject(ctx context.Context, w *write, source io.Reader) error {
	t.beforeWrite(w.key)
	return t.Target.putObject(ctx, w, source)
}

func (t hookedTarget) putSmallObjects(ctx context.Context, writes []*write) {
	for _, w := range writes {
		t.beforeWrite(w.key)
	}
	t.Target.putSmallObjects(ctx, writes)
}

func (t hookedTarget) deleteObjects(ctx context.Context, objects []targetObject) (map[string]error, error) {
	t.beforeWrite(objects[0].Key)
	return t.Target.deleteObjects(ctx, objects)
}

// CopyAsRunFile copies one key as an enclosing run does that reaches it before the listing.
func (m *Mirror) CopyAsRunFile(ctx context.Context, key string) error {
	err := m.openBuckets(ctx)
	if err != nil {
		return err
	}
	d := m.newDispatcher(ctx, false)
	d.addItem(&item{key: key, isRunFile: true, nestedRunTurn: semaphore.NewWeighted(1)})
	return cmp.Or(d.finishItems(ctx), m.status.describeProblems())
}

// LimitQueueToOneBatch requires that no batch has more than minBatchWeight keys.
func (m *Mirror) LimitQueueToOneBatch() { m.queueCapacity = minBatchWeight }

// LimitProblems replaces maxProblemCount.
func (m *Mirror) LimitProblems(problemCount int) { m.status.problemCapacity = problemCount }

// LimitRunBudgetToOneManifest requires that no manifest exceeds minManifestWeightBytes.
func (m *Mirror) LimitRunBudgetToOneManifest() {
	m.runBudget = semaphore.NewWeighted(minManifestWeightBytes)
}
