package expiry_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/expiry"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

const (
	raceSeedCount = 4
	// raceAge is longer than the test, so only the test's own passes, whose clocks are ahead, find objects due.
	raceAge = 1000 * time.Hour
	// The mutants in test/faults/mutants look for this text.
	violationPrefix = "run invariant violated: "
)

var (
	raceFirstSeed  = flag.Uint64("first-seed", 0, "the first seed of TestRunsSurviveRacingCommands")
	raceRoundCount = flag.Int("round-count", 250, "the rounds for each seed of TestRunsSurviveRacingCommands")
)

// TestRunsSurviveRacingCommands interleaves Publish, DeletePrefix, UndeletePrefix and expiry on a run and a nested
// one. Commands pause before random proposals, and may be interrupted while those are in transit. After each step,
// a current manifest must have all its files, and a confirmed key must exist unless a removal ran since.
func TestRunsSurviveRacingCommands(t *testing.T) {
	// One seed's failure ends the others.
	var hasFailed atomic.Bool
	roundCount := *raceRoundCount
	if testing.Short() {
		roundCount /= 5
	}
	for seed := *raceFirstSeed; seed < *raceFirstSeed+raceSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			options := client.BucketOptions{Retention: raceAge}
			// Through a tunnel, a paused command would continue.
			runInConfiguredCluster(t, simcluster.RefuseTunnels, options, func(f *fixture) {
				random := simnet.NewRandom(seed)
				var confirmationCount, lateCount int
				defer func() { hasFailed.CompareAndSwap(false, f.Failed()) }()
				for index := 0; (index < roundCount) && !hasFailed.Load(); index++ {
					r := &raceRound{fixture: f, random: random, outer: fmt.Sprintf("%d/run", index)}
					r.inner = r.outer + "/nested"
					r.prepareRuns()
					r.runSteps()
					confirmationCount += len(r.confirmations)
					lateCount += r.lateCount
				}
				f.Logf("%d confirmations, %d connections resumed after their command", confirmationCount, lateCount)
				require.True(f, hasFailed.Load() || (min(confirmationCount, lateCount) > 0))
			})
		})
	}
}

// raceRound is one schedule, under a prefix of its own.
type raceRound struct {
	*fixture
	random       simnet.Random
	outer, inner string
	// directories holds the local directories by prefix. otherDirectory has other content for outer.
	directories    map[string]string
	otherDirectory string
	// firstManifestID is the first version of the manifest of outer.
	firstManifestID client.VersionID

	// events describes the steps so far. Its length is the round's clock.
	events        []string
	commands      []*raceCommand
	confirmations []confirmation
	lateCount     int
}

type raceCommand struct {
	pausedCommand
	commandKind
	cancel context.CancelFunc
	result chan error
	// endStep is math.MaxInt until the command returns. The removal of the rule ends a pass earlier.
	startStep, endStep int
	hasReturned        bool
	// isSuspended keeps the command paused until no other can proceed.
	isSuspended bool
}

type commandKind struct {
	name string
	// removedPrefix selects the keys that the command may remove, and confirmedPrefix those of its success.
	removedPrefix, confirmedPrefix string
	isPublish, isPass              bool
	run                            func(context.Context, client.Config) error
}

// confirmation promises that only a command which ends at or after startStep removes keys.
type confirmation struct {
	name      string
	keys      []string
	startStep int
}

func (r *raceRound) recordEvent(format string, arguments ...any) {
	r.events = append(r.events, fmt.Sprintf(format, arguments...))
}

func (r *raceRound) writeDirectory(contents map[string]string) string {
	files := fstest.MapFS{}
	for path, content := range contents {
		files[path] = &fstest.MapFile{Data: []byte(content)}
	}
	directory := r.TempDir()
	require.NoError(r, os.CopyFS(directory, files))
	return directory
}

func (r *raceRound) publishRun(directory, prefix string) client.RunInfo {
	run, err := r.store.Publish(r.Context(), directory, bucket, prefix, client.PublishOptions{})
	require.NoError(r, err)
	return run
}

func (r *raceRound) deleteKeys(paths ...string) {
	for _, path := range paths {
		_, err := r.store.Delete(r.Context(), bucket, r.outer+"/"+path, client.DeleteOptions{})
		require.NoError(r, err)
	}
}

// readObject returns a zero ObjectInfo for an absent key.
func (r *raceRound) readObject(key string) (client.ObjectInfo, []byte) {
	reader, err := r.store.Get(r.Context(), bucket, key, client.GetOptions{})
	if errors.Is(err, client.ErrNotFound) {
		return client.ObjectInfo{}, nil
	}
	require.NoError(r, err)
	defer reader.Close()
	content, err := io.ReadAll(reader)
	require.NoError(r, err)
	return reader.Info(), content
}

// prepareRuns publishes both runs, of which the outer one lists the nested manifest, and then deletes some keys.
func (r *raceRound) prepareRuns() {
	r.directories = map[string]string{r.inner: r.writeDirectory(map[string]string{"b": "b"})}
	r.publishRun(r.directories[r.inner], r.inner)
	_, manifest := r.readObject(r.inner + "/manifest.json")
	outerContents := map[string]string{"a": "a", "nested/b": "b", "nested/manifest.json": string(manifest)}
	r.directories[r.outer] = r.writeDirectory(outerContents)
	r.otherDirectory = r.writeDirectory(map[string]string{"a": "other"})
	r.firstManifestID = r.publishRun(r.directories[r.outer], r.outer).ManifestInfo.VersionID
	r.putKeys(r.outer + "/unlisted")
	deletedPaths := []string{"manifest.json", "nested/manifest.json", "a", "nested/b"}
	deletedCount := []int{0, 0, 0, 1, 1, 1, 2, 3, 4}[r.random.IntN(9)]
	r.deleteKeys(deletedPaths[:deletedCount]...)
	r.recordEvent("deleted %q", deletedPaths[:deletedCount])
	if (deletedCount >= 3) && (r.random.IntN(4) > 0) {
		r.publishRun(r.otherDirectory, r.outer)
		isKept := r.random.IntN(2) == 0
		if !isKept {
			r.deleteKeys("manifest.json")
		}
		r.recordEvent("published other content; its manifest is kept: %t", isKept)
	}
	time.Sleep(settleTime)
}

func runWithClient(use func(context.Context, *client.Client) error) func(context.Context, client.Config) error {
	return func(ctx context.Context, clientConfig client.Config) error {
		store, err := client.New(clientConfig)
		if err != nil {
			return err
		}
		defer store.Close()
		return use(ctx, store)
	}
}

func newPublish(directory, prefix string) commandKind {
	kind := commandKind{name: "publish " + prefix, confirmedPrefix: prefix, isPublish: true}
	kind.run = runWithClient(func(ctx context.Context, store *client.Client) error {
		_, err := store.Publish(ctx, directory, bucket, prefix, client.PublishOptions{})
		return err
	})
	return kind
}

func newRemoval(prefix string) commandKind {
	kind := commandKind{name: "rm " + prefix, removedPrefix: prefix}
	kind.run = runWithClient(func(ctx context.Context, store *client.Client) error {
		_, err := store.DeletePrefix(ctx, bucket, prefix, client.DeletePrefixOptions{})
		return err
	})
	return kind
}

// newUndelete counts as a removal only with manifestID, without which it replaces no file of a current run.
func newUndelete(prefix string, manifestID client.VersionID) commandKind {
	kind := commandKind{name: fmt.Sprintf("undelete %s to version %d", prefix, manifestID), confirmedPrefix: prefix}
	if manifestID != 0 {
		kind.removedPrefix = prefix
	}
	kind.run = runWithClient(func(ctx context.Context, store *client.Client) error {
		_, err := store.UndeletePrefix(ctx, bucket, prefix, client.UndeletePrefixOptions{ManifestVersionID: manifestID})
		return err
	})
	return kind
}

// newPass returns a pass for which every object that exists at its start is due.
func (r *raceRound) newPass() commandKind {
	kind := commandKind{name: "expire", removedPrefix: r.outer, isPass: true}
	r.setRules(client.LifecycleRule{Prefix: r.outer + "/", ObjectAge: raceAge})
	kind.run = func(ctx context.Context, clientConfig client.Config) error {
		router, err := config.Client(clientConfig).NewRouter(slog.New(slog.DiscardHandler))
		if err != nil {
			return err
		}
		defer router.Close()
		options := expiry.Options{Router: router}
		options.ReadConfirmedTime = func() (time.Time, bool) { return time.Now().Add(raceAge), true }
		options.Client, err = objectio.New(clientConfig, objectio.WithRouter(router))
		if err != nil {
			return err
		}
		defer options.Client.Close()
		view, err := router.Refresh(ctx)
		if err != nil {
			return err
		}
		return expiry.ApplyRules(ctx, options, view.BucketByName(bucket))
	}
	return kind
}

// drawCommand mostly alternates between deleters and committers.
func (r *raceRound) drawCommand() commandKind {
	prefix := []string{r.outer, r.outer, r.inner}[r.random.IntN(3)]
	isDeleter := r.random.IntN(2) == 0
	if (len(r.commands) > 0) && (r.random.IntN(4) > 0) {
		isDeleter = r.commands[len(r.commands)-1].removedPrefix == ""
	}
	choice := r.random.IntN(7)
	switch {
	case isDeleter && (choice < 3):
		return newRemoval(prefix)
	case isDeleter && (choice < 6):
		return r.newPass()
	case isDeleter:
		return newUndelete(r.outer, r.firstManifestID)
	case choice < 3:
		return newPublish(r.directories[prefix], prefix)
	case choice < 6:
		return newUndelete(prefix, 0)
	}
	return newPublish(r.otherDirectory, r.outer)
}

func (r *raceRound) startCommand() {
	clientConfig := r.cluster.NewClientConfig("command")
	command := &raceCommand{
		commandKind: r.drawCommand(), result: make(chan error, 1), startStep: len(r.events), endStep: math.MaxInt,
	}
	pausePercent := []int{0, 0, 15, 25, 50}[r.random.IntN(5)]
	if len(r.commands) == 0 {
		pausePercent = max(pausePercent, 25)
	}
	command.dial = clientConfig.Dial
	command.shouldPause = func() bool { return r.random.IntN(100) < pausePercent }
	command.changed = make(chan struct{}, 1)
	clientConfig.Dial = command.dialConnection
	ctx, cancel := context.WithCancel(r.Context())
	command.cancel = cancel
	r.commands = append(r.commands, command)
	r.recordEvent("start %s", command.name)
	go func() {
		command.result <- command.run(ctx, clientConfig)
		command.signalChange()
	}()
	r.waitForCommand(command)
}

// waitForCommand waits until the command has returned or has a stopped connection.
func (r *raceRound) waitForCommand(command *raceCommand) {
	for !command.hasReturned && (len(command.result) == 0) && (len(command.listStoppedConnections()) == 0) {
		<-command.changed
	}
	time.Sleep(settleTime)
}

// collectResult records the end of the command, if it has returned.
func (r *raceRound) collectResult(command *raceCommand) {
	if len(command.result) == 0 {
		return
	}
	err := <-command.result
	command.hasReturned = true
	command.endStep = min(command.endStep, len(r.events))
	r.recordEvent("%s returned %v", command.name, err)
	if (err != nil) || (command.confirmedPrefix == "") {
		return
	}
	keys := []string{command.confirmedPrefix + "/manifest.json"}
	if !command.isPublish {
		keys = r.listRunKeys(command.confirmedPrefix)
	}
	r.confirmations = append(r.confirmations, confirmation{command.name, keys, command.startStep})
}

func (r *raceRound) listRunKeys(prefix string) (keys []string) {
	for entry, err := range r.store.List(r.Context(), bucket, client.ListOptions{Prefix: prefix + "/"}) {
		require.NoError(r, err)
		keys = append(keys, entry.Key)
	}
	return keys
}

// removeRule ends every pass. It confirms the present keys, unless another command's deletes may be in transit.
func (r *raceRound) removeRule() {
	r.setRules()
	hasOtherRemoval := false
	for _, command := range r.commands {
		if command.isPass {
			command.endStep = min(command.endStep, len(r.events))
		} else if command.removedPrefix != "" {
			hasOtherRemoval = true
		}
	}
	r.recordEvent("removed the rule")
	if !hasOtherRemoval {
		confirmed := confirmation{"the removal of the rule", r.listRunKeys(r.outer), len(r.events)}
		r.confirmations = append(r.confirmations, confirmed)
	}
}

// advanceCommand interrupts the command, removes its rule or resumes one of its connections.
func (r *raceRound) advanceCommand(command *raceCommand) {
	stopped := command.listStoppedConnections()
	switch {
	case !command.hasReturned && (r.random.IntN(4) == 0):
		r.recordEvent("interrupt %s", command.name)
		command.cancel()
		command.isSuspended = r.random.IntN(4) > 0
		// The command may wait for the outcomes of its writes first.
		for deadline := time.Now().Add(time.Minute); (len(command.result) == 0) && time.Now().Before(deadline); {
			time.Sleep(settleTime)
		}
	case command.isPass && !command.hasReturned && (r.random.IntN(8) == 0):
		r.removeRule()
	case r.random.IntN(4) == 0:
		command.isSuspended = true
	case len(stopped) > 0:
		r.recordEvent("resume %s", command.name)
		if command.hasReturned {
			r.lateCount++
		}
		stopped[r.random.IntN(len(stopped))].resumeConnection()
	}
	r.waitForCommand(command)
}

func (r *raceRound) runSteps() {
	commandCount := 2 + r.random.IntN(3)
	for {
		pending := slices.DeleteFunc(slices.Clone(r.commands), func(command *raceCommand) bool {
			return command.hasReturned && (len(command.listStoppedConnections()) == 0)
		})
		isSuspended := func(command *raceCommand) bool { return command.isSuspended }
		active := slices.DeleteFunc(slices.Clone(pending), isSuspended)
		switch {
		case (len(r.commands) < commandCount) && ((len(active) == 0) || (r.random.IntN(4) == 0)):
			r.startCommand()
		case len(active) > 0:
			r.advanceCommand(active[r.random.IntN(len(active))])
		case len(pending) > 0:
			pending[r.random.IntN(len(pending))].isSuspended = false
			continue
		default:
			for _, command := range r.commands {
				command.cancel()
				command.closeConnections()
			}
			return
		}
		for _, command := range r.commands {
			r.collectResult(command)
		}
		r.checkRun(r.outer)
		r.checkRun(r.inner)
		r.checkConfirmations()
	}
}

func (r *raceRound) reportViolation(format string, arguments ...any) {
	r.Fatalf("%s%s, after these steps:\n%s",
		violationPrefix, fmt.Sprintf(format, arguments...), strings.Join(r.events, "\n"))
}

// checkRun requires that each file has its content, if one version of the manifest is current before and after.
func (r *raceRound) checkRun(prefix string) {
	key := prefix + "/manifest.json"
	info, content := r.readObject(key)
	// Without a content type, the object was uploaded as a file of the outer run.
	if info.SystemMetadata["Content-Type"] == "" {
		return
	}
	var manifest client.Manifest
	require.NoError(r, json.Unmarshal(content, &manifest))
	for _, file := range manifest.Files {
		stored, _ := r.readObject(prefix + "/" + file.Path)
		if stored.Checksum == file.Checksum {
			continue
		}
		later, _ := r.readObject(key)
		if later.Version == info.Version {
			r.reportViolation("%s is current, and lacks %s", key, file.Path)
		}
	}
}

func (r *raceRound) checkConfirmations() {
	if len(r.confirmations) == 0 {
		return
	}
	currentKeys := r.listRunKeys(r.outer)
	for _, confirmed := range r.confirmations {
		for _, key := range confirmed.keys {
			mayRemove := func(command *raceCommand) bool {
				isCovered := (command.removedPrefix != "") && strings.HasPrefix(key, command.removedPrefix+"/")
				return isCovered && (command.endStep >= confirmed.startStep)
			}
			if !slices.Contains(currentKeys, key) && !slices.ContainsFunc(r.commands, mayRemove) {
				r.reportViolation("%s is absent after %s has confirmed it", key, confirmed.name)
			}
		}
	}
}
