package workload

import (
	"bytes"
	"context"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/test/history"
)

// readGroup looks up all keys of a group in one batch, which is an observation of each, and verifies what it reads.
func (w *Workload) readGroup(ctx context.Context, caller *session, read *group) {
	const variant = "batched get"
	names := make([]string, len(read.keys))
	for index, k := range read.keys {
		names[index] = k.name
	}
	states := make([]objectio.KeyState, len(names))
	operation := w.startCall(history.Operation{Kind: history.Get}, caller.native)
	err := caller.objects.LookUpBatch(ctx, read.bucket.name, names, objectio.LookupBatchOptions{LocatesContent: true},
		func(index int, state objectio.KeyState) { states[index] = state })
	if err != nil {
		w.recordLookup(read.keys[0], variant, operation, client.ObjectInfo{}, err)
		return
	}
	var readIndexes []int
	for index, state := range states {
		var keyErr error
		if state.Info.Version == 0 {
			keyErr = client.ErrNotFound
		}
		w.recordLookup(read.keys[index], variant, operation, state.Info, keyErr)
		if state.IsReadableInBatch() {
			readIndexes = append(readIndexes, index)
		}
	}
	for _, planned := range objectio.PlanBatchReads(states, readIndexes) {
		err := caller.objects.ReadBatch(ctx, planned, func(index int, content []byte, isRead bool) error {
			if !isRead {
				w.countEvent("batched read failed")
				return nil
			}
			k, info := read.keys[index], states[index].Info
			return verifyBody(bytes.NewReader(content), k.getContent(info.WriteID, info.Size), 0, info.Size)
		})
		if err != nil {
			w.AddViolation(history.Integrity, "batched read of %s: %v", read.prefix, err)
		}
	}
}
