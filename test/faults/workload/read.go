package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/test/history"
)

// recordLookup ends a call that describes one version, and reports an undocumented error.
func (w *Workload) recordLookup(
	k *key, variant string, operation history.Operation, info client.ObjectInfo, err error,
) history.Result {
	w.endCall(&operation)
	operation.Result = history.Unknown
	switch {
	case err == nil:
		operation.Result = history.Found
		operation.Version = info.Version
		operation.WriteID = info.WriteID
		operation.Size = info.Size
		if k.hasDerivedWriteIDs {
			operation.WriteID = client.WriteID{}
		}
	case isAnyOf(err, client.ErrNotFound, client.ErrBucketNotFound) && operation.Kind != history.Wait:
		operation.Result = history.Absent
	case errors.Is(err, errRangeRefused) && k.hasSingleContent():
		w.AddViolation(history.Contract, "read of %s, which was never overwritten: %v", k.name, err)
	case !isAnyOf(err, client.ErrInvalidRange, errRangeRefused, client.ErrBucketNotFound):
		w.checkReadError(k, time.UnixMilli(operation.CallUnixMs), false, err)
	}
	w.checkBucketAbsence(k.group.bucket, operation.Call, err)
	w.recordCall(k, variant, operation, err)
	w.addAuditedRead(k, operation)
	return operation.Result
}

// checkReadError reports a failure that no fault excuses. isLive means that the reader could always reach its shard.
func (w *Workload) checkReadError(k *key, start time.Time, isLive bool, err error) {
	switch {
	case isAnyOf(err, payload.ErrWrongContent, client.ErrChecksumMismatch):
		w.AddViolation(history.Integrity, "read of %s: %v", k.name, err)
	case errors.Is(err, client.ErrReadLeaseExpired):
		w.countEvent("read lease expired")
		if isLive || time.Since(start) < w.options.Settings.ReadLease.Duration {
			w.AddViolation(history.Retention, "a live read of %s failed after %s: %v", k.name, time.Since(start), err)
		}
	case errors.Is(err, client.ErrUnreadable) && !isAnyOf(err, context.DeadlineExceeded, context.Canceled):
		w.countEvent("unreadable")
		if !w.options.MayBeUnreadable(time.Now().Add(-min(time.Since(start), longTimeout))) {
			w.AddViolation(history.Durability, "read of %s with at most m storage servers impaired: %v", k.name, err)
		}
	case !isUnavailable(err) && !errors.Is(err, client.ErrOutcomeUnknown):
		w.AddViolation(history.Contract, "read of %s: %v", k.name, err)
	}
}

func (w *Workload) runRead(random *rand.Rand, k *key, byteRange *client.Range) {
	caller := w.pickSession(random)
	ctx, cancel := caller.newCallContext(random)
	defer cancel()
	_, _ = w.readObject(ctx, caller.pickStore(random), k, byteRange) // The result is in the history.
}

// ReadRandomObjects gets keys through random clients and gateways, and returns the first error.
// It omits the buckets that are deleted under load, whose calls may wait for a write of the control group.
func (w *Workload) ReadRandomObjects(random *rand.Rand) (err error) {
	const drawCount = 100
	zipf := rand.NewZipf(random, zipfExponent, 1, keysPerGroup-1)
	for drawIndex := 0; (drawIndex < drawCount) && (err == nil); drawIndex++ {
		k, _ := w.keys.acquireKey(random, zipf)
		if k.group.bucket == w.buckets.shared {
			caller := w.pickSession(random)
			ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
			_, err = w.readObject(ctx, caller.pickStore(random), k, nil)
			cancel()
		}
		releaseKey(k)
	}
	if err != nil {
		w.countEvent("required read repeated")
	}
	return err
}

// readObject gets an object or a range, and verifies every byte. An absent key is no error.
func (w *Workload) readObject(
	ctx context.Context, target store, k *key, byteRange *client.Range,
) (isFound bool, err error) {
	start := time.Now()
	operation := w.startCall(history.Operation{Kind: history.Get}, target)
	info, body, err := target.open(ctx, k, byteRange)
	variant := "get"
	offset := int64(0)
	end := info.Size
	if byteRange != nil {
		variant = "range get"
		offset = byteRange.Offset
		end = min(byteRange.Offset+byteRange.Length, info.Size)
	}
	if w.recordLookup(k, variant, operation, info, err) == history.Absent {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer body.Close()
	err = verifyBody(body, k.getContent(info.WriteID, info.Size), offset, end)
	if err != nil {
		w.countEvent("interrupted body")
		w.checkReadError(k, start, false, errors.Join(fmt.Errorf("version %d: %w", info.Version, err), ctx.Err()))
	}
	return true, err
}

// verifyBody checks that body is the range [offset, end) of content.
func verifyBody(body io.Reader, content payload.Value, offset, end int64) error {
	scratch := buffer.Get(128 << 10)
	defer scratch.Release()
	verifier := payload.NewVerifier(content, offset)
	_, err := io.CopyBuffer(verifier, body, scratch.Bytes)
	if verifier.Offset() > end || (err == nil && verifier.Offset() < end) {
		return fmt.Errorf(
			"%w: the range [%d, %d) ended at offset %d", payload.ErrWrongContent, offset, end, verifier.Offset(),
		)
	}
	return err
}

// runSlowRead reads one version in pieces over several leases. A stat before each piece tells
// whether the client can reach the shard: one that could throughout must keep its lease.
func (w *Workload) runSlowRead(random *rand.Rand, k *key) {
	const piecesPerLease = 8
	caller := w.pickSession(random)
	lease := w.options.Settings.ReadLease.Duration
	pieceCount := int64(piecesPerLease + random.IntN(piecesPerLease*(MaxHoldFactor-1)))
	ctx, cancel := context.WithTimeout(caller.ctx, MaxHoldFactor*lease+longTimeout)
	defer cancel()
	start := time.Now()
	operation := w.startCall(history.Operation{Kind: history.Get}, caller.native)
	reader, err := caller.native.Get(ctx, k.getBucketName(), k.name, client.GetOptions{})
	var info client.ObjectInfo
	if err == nil {
		defer reader.Close()
		info = reader.Info()
	}
	if w.recordLookup(k, "slow get", operation, info, err) != history.Found {
		return
	}
	isLive := true
	lastProbeTime := start
	for index := range pieceCount {
		if !w.sleep(lease / piecesPerLease) {
			return
		}
		probeTime := time.Now()
		isLive = w.statKey(ctx, caller.native, k).IsDefinite() && isLive && time.Since(lastProbeTime) < lease/3
		lastProbeTime = probeTime
		offset := info.Size * index / pieceCount
		end := info.Size * (index + 1) / pieceCount
		err := verifyBody(
			io.NewSectionReader(reader, offset, end-offset), k.getContent(info.WriteID, info.Size), offset, end,
		)
		if err != nil {
			w.checkReadError(
				k, start, isLive && time.Since(lastProbeTime) < lease/3,
				errors.Join(fmt.Errorf("version %d: %w", info.Version, err), ctx.Err()),
			)
			return
		}
	}
	if k.seenVersion.Load() != info.Version {
		w.countEvent("slow get outlived its version")
	}
}

func (w *Workload) statKey(ctx context.Context, target store, k *key) history.Result {
	operation := w.startCall(history.Operation{Kind: history.Stat}, target)
	info, err := target.stat(ctx, k)
	return w.recordLookup(k, "stat", operation, info, err)
}

func (w *Workload) runWait(random *rand.Rand, k *key) {
	caller := w.pickSession(random)
	ctx, cancel := context.WithTimeout(caller.ctx, time.Second+10*w.options.ThinkTime)
	defer cancel()
	operation := w.startCall(history.Operation{Kind: history.Wait, AfterVersion: k.seenVersion.Load()}, caller.native)
	info, err := caller.native.Wait(ctx, k.getBucketName(), k.name, operation.AfterVersion)
	w.recordLookup(k, "wait", operation, info, err)
}

// listPage lists a group from a random key on. The page is an observation of every key in its span.
func (w *Workload) listPage(ctx context.Context, random *rand.Rand, target store, listed *group) {
	keys := listed.keys[:]
	options := client.ListOptions{Prefix: listed.prefix, Limit: 1 + random.IntN(2*keysPerGroup)}
	skippedCount := random.IntN(2*keysPerGroup) - keysPerGroup
	if skippedCount > 0 {
		keys, options.StartAfter = keys[skippedCount:], keys[skippedCount-1].name
	}
	operation := w.startCall(history.Operation{Kind: history.List}, target)
	page, err := target.list(ctx, listed.bucket.name, options)
	if err != nil {
		w.recordLookup(keys[0], "list", operation, client.ObjectInfo{}, err)
		return
	}
	w.endCall(&operation)
	entries := page.Entries
	for index, k := range keys {
		if len(entries) == 0 && page.IsTruncated {
			break
		}
		observed := operation
		observed.Result = history.Absent
		if len(entries) > 0 && entries[0].Key == k.name {
			observed.Result = history.Found
			observed.Version = entries[0].Version
			observed.WriteID = entries[0].WriteID
			observed.Size = entries[0].Size
			entries = entries[1:]
		}
		if index == 0 {
			w.recordCall(k, "list", observed, nil)
		} else {
			w.addOperation(k, observed)
		}
	}
	if len(entries) > 0 || len(page.Entries) > options.Limit {
		w.AddViolation(
			history.Listing, "the listing %+v has misordered, unknown or surplus keys: %+v", options, page.Entries,
		)
	}
}
