package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	undoClientCount = 4
	// retentionSlack makes the retention outlast a short read lease with its margin and the sending of deletes.
	retentionSlack     = 5 * time.Second
	maxUndoObjectBytes = 512 << 10
)

// undoVersion is a version that has committed, and that no reply has shown to be expired.
type undoVersion struct {
	id      client.VersionID
	content payload.Value
	// retiredAfter precedes the write that replaced or deleted the version. It is zero for the current version.
	retiredAfter time.Time
}

// undoWrite sends one write ID through a client.
type undoWrite func(context.Context, *client.Client, client.Identity) (client.Outcome, error)

// undoClient is the only user of one key in a bucket with a retention. It repeats each write until that is
// decided, so it always knows the key's versions.
type undoClient struct {
	*Workload
	random *rand.Rand
	key    *key
	// versions is ordered from oldest to newest.
	versions    []*undoVersion
	lastVersion uint64
}

func (u *undoClient) getRetention() time.Duration { return u.buckets.retained.retention }

func (w *Workload) startUndoClients() {
	for index := range uint64(undoClientCount) {
		u := &undoClient{Workload: w, random: rand.New(rand.NewPCG(w.options.Seed, math.MaxUint64-1-index))}
		u.startNewKey()
		w.undoClients = append(w.undoClients, u)
		w.goroutines.Go(u.runSteps)
	}
}

func (u *undoClient) startNewKey() {
	u.key = &key{name: fmt.Sprintf("undo/%016x", u.random.Uint64())}
	u.versions = nil
	u.lastVersion = 0
}

func (u *undoClient) runSteps() {
	for u.sleep(DrawLogUniform(u.random, u.getRetention()/2000, u.getRetention()/16)) {
		if len(u.versions) == 0 {
			u.putVersion()
			continue
		}
		// The oldest versions are the closest to their expiry.
		version := u.versions[u.random.IntN(1+u.random.IntN(len(u.versions)))]
		draw := u.random.IntN(8)
		switch {
		case draw < 2:
			u.putVersion()
		case draw == 2:
			u.deleteCurrent()
		case (draw == 3) && !u.isContentCurrent(version):
			u.undeleteVersion(version)
		default:
			_ = u.verifyVersion(version) // It reports the errors that no fault excuses.
		}
	}
}

// isContentCurrent reports whether an undelete of version has nothing to undo.
func (u *undoClient) isContentCurrent(version *undoVersion) bool {
	newest := u.versions[len(u.versions)-1]
	return newest.retiredAfter.IsZero() && (newest.content == version.content)
}

func (u *undoClient) putVersion() {
	content := payload.Value{Seed: u.random.Uint64(), Size: min(u.drawSize(u.random), maxUndoObjectBytes)}
	put := func(ctx context.Context, store *client.Client, identity client.Identity) (client.Outcome, error) {
		options := client.PutOptions{Identity: identity}
		info, err := store.Put(ctx, u.buckets.retained.name, u.key.name, content.NewReader(), options)
		return client.Outcome{Version: info.Version, VersionID: info.VersionID}, err
	}
	outcome, err := u.decideWrite("retained put", put)
	if err == nil {
		u.versions = append(u.versions, &undoVersion{id: outcome.VersionID, content: content})
	}
}

func (u *undoClient) deleteCurrent() {
	deletion := func(ctx context.Context, store *client.Client, identity client.Identity) (client.Outcome, error) {
		return store.Delete(ctx, u.buckets.retained.name, u.key.name, client.DeleteOptions{Identity: identity})
	}
	_, _ = u.decideWrite("retained delete", deletion) // It has updated u.versions.
}

func (u *undoClient) undeleteVersion(version *undoVersion) {
	undelete := func(ctx context.Context, store *client.Client, identity client.Identity) (client.Outcome, error) {
		options := client.UndeleteOptions{Identity: identity, VersionID: version.id}
		return store.Undelete(ctx, u.buckets.retained.name, u.key.name, options)
	}
	outcome, err := u.decideWrite("undelete", undelete)
	if errors.Is(err, client.ErrNotFound) {
		u.recordExpiry(version)
	}
	if err != nil {
		return
	}
	if outcome.VersionID == version.id {
		// The cluster is at Revision3, where an undelete moves the version.
		u.forgetVersion(version)
	}
	restored := &undoVersion{id: outcome.VersionID, content: version.content}
	u.versions = append(u.versions, restored)
	_ = u.verifyVersion(restored) // It reports the errors that no fault excuses.
}

// decideWrite repeats a write until it has committed, and then retires the current version, or until it has failed
// with ErrNotFound. If it stays undecided, the client continues with a new key.
func (u *undoClient) decideWrite(variant string, send undoWrite) (outcome client.Outcome, err error) {
	startTime := time.Now()
	identity := client.Identity{WriteID: u.pickSession(u.random).native.NewWriteID()}
	tryWrite := func() (client.Outcome, error) {
		caller := u.pickSession(u.random)
		ctx, cancel := caller.newCallContext(u.random)
		defer cancel()
		outcome, err := send(ctx, caller.native.Client, identity)
		if isAnyOf(err, client.ErrPreconditionFailed, client.ErrWriteIDConflict, client.ErrWriteAborted) {
			u.AddViolation(history.ExactlyOnce, "%s without a condition or a resolve: %v", variant, err)
		}
		return outcome, err
	}
	outcome, err = tryWrite()
	for (err != nil) && !errors.Is(err, client.ErrNotFound) {
		elapsed := time.Since(startTime)
		isRunning := u.sleep(min(time.Millisecond+elapsed/4, longTimeout))
		if !isRunning || (elapsed > u.getRetention()) {
			u.countEvent(variant + ": undecided")
			u.startNewKey()
			return client.Outcome{}, err
		}
		outcome, err = tryWrite()
	}
	if err != nil {
		return client.Outcome{}, err
	}
	u.countEvent(variant + ": committed")
	repeated, repeatErr := tryWrite()
	if errors.Is(repeatErr, client.ErrNotFound) || ((repeatErr == nil) && (repeated != outcome)) {
		u.AddViolation(history.ExactlyOnce, "%s of %s had the outcome %+v, and then %+v with the error %v",
			variant, u.key.name, outcome, repeated, repeatErr)
	}
	if outcome.Version <= u.lastVersion {
		u.AddViolation(history.Linearizability, "%s of %s got version %d after version %d",
			variant, u.key.name, outcome.Version, u.lastVersion)
	}
	u.lastVersion = outcome.Version
	if (len(u.versions) > 0) && u.versions[len(u.versions)-1].retiredAfter.IsZero() {
		u.versions[len(u.versions)-1].retiredAfter = startTime
	}
	return outcome, nil
}

func (u *undoClient) forgetVersion(version *undoVersion) {
	u.versions = slices.DeleteFunc(u.versions, func(other *undoVersion) bool { return other == version })
}

// recordExpiry follows a reply which says that version does not exist.
func (u *undoClient) recordExpiry(version *undoVersion) {
	if version.retiredAfter.IsZero() {
		u.AddViolation(history.Durability, "the current version of %s, with ID %s, is absent", u.key.name, version.id)
	} else {
		age := time.Since(version.retiredAfter)
		if age < u.getRetention() {
			u.AddViolation(history.Retention, "version ID %s of %s is absent after %s, but the retention is %s",
				version.id, u.key.name, age, u.getRetention())
		}
	}
	u.countEvent("retained version expired")
	u.forgetVersion(version)
}

// verifyVersion reads the current version without its ID, and any other one with it.
func (u *undoClient) verifyVersion(version *undoVersion) error {
	caller := u.pickSession(u.random)
	ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
	defer cancel()
	isCurrent := version.retiredAfter.IsZero()
	var options client.GetOptions
	if !isCurrent {
		options.VersionID = version.id
	}
	startTime := time.Now()
	reader, err := caller.native.Get(ctx, u.buckets.retained.name, u.key.name, options)
	if errors.Is(err, client.ErrNotFound) {
		u.recordExpiry(version)
		return nil
	}
	if err == nil {
		defer reader.Close()
		info := reader.Info()
		if (info.VersionID != version.id) || (isCurrent && (info.Version != u.lastVersion)) {
			u.AddViolation(history.Linearizability, "a get of %s returned version %d with ID %s, expected ID %s",
				u.key.name, info.Version, info.VersionID, version.id)
		}
		err = verifyBody(reader, version.content, 0, version.content.Size)
	}
	if err != nil {
		u.checkReadError(u.key, startTime, false, errors.Join(err, ctx.Err()))
		return err
	}
	if !isCurrent {
		u.countEvent("retained get: found")
	}
	return nil
}

// removeRetainedBucket reads every version that is left, and then requires that they expire under a short retention.
// It requires Stop.
func (w *Workload) removeRetainedBucket() {
	for _, u := range w.undoClients {
		for _, version := range slices.Clone(u.versions) {
			err := w.retryFinalCall(func() error { return u.verifyVersion(version) })
			if err != nil {
				w.AddViolation(history.Retention, "version ID %s after the faults ended: %v", version.id, err)
				break
			}
		}
	}
	caller := w.sessions[0].Load()
	update := client.BucketUpdate{Retention: new(time.Second), MayShortenRetention: true}
	err := w.retryFinalCall(func() error {
		return caller.native.UpdateBucket(caller.ctx, w.buckets.retained.name, update)
	})
	if err != nil {
		w.AddViolation(history.Progress, "after the faults ended: %v", err)
	}
	w.removeBucket(w.buckets.retained)
}
