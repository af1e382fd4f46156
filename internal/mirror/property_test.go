package mirror_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/mirror"
)

const (
	propertyStepCount   = 120
	propertyDeleteDelay = 3 * time.Second
)

var (
	propertySeedCount = flag.Uint64("property-seeds", 4, "the histories of TestCommandsAgreeWithModel for each target")

	propertyKeys     = []string{"x", "y", "p/1/a", "p/1/b", "p/notes"}
	propertyPrefixes = []string{"p/1", "p/2", "q"}
)

// modelledSite is a site with its history.
type modelledSite struct {
	*site
	model *modelSite
	name  string
	// stateDirectory belongs to the mirrors from this site.
	stateDirectory string
	// restore is nil without a backup. newVersions holds the versions since that backup.
	restore     func()
	newVersions []versionKey
}

// property draws the operations of clients at both sites, and mirror commands in both directions.
type property struct {
	t            *testing.T
	random       *rand.Rand
	siteA, siteB *modelledSite
	isWriteOnce  bool
	steps        []string
	// changeCount counts the keys that the commands have written or deleted.
	changeCount int
}

func (p *property) drawElement(elements []string) string {
	return elements[p.random.IntN(len(elements))]
}

func (p *property) logStep(format string, arguments ...any) {
	p.steps = append(p.steps, fmt.Sprintf(format, arguments...))
}

func (s *modelledSite) readSnapshot() snapshot {
	objects := snapshot{}
	for _, key := range s.listKeys() {
		info := s.statKey(key)
		attributes := describeAttributes(info.UserMetadata, info.Tags)
		objects[key] = modelObject{info.Version, s.requireAnyText(key), attributes}
		if info.Version != s.model.current[key].version {
			s.newVersions = append(s.newVersions, versionKey{key, info.Version})
		}
	}
	return objects
}

// changeSite runs one operation of a client. A refusal, as of an immutable key, is part of the history.
func (p *property) changeSite(s *modelledSite) {
	ctx, startTime := p.t.Context(), time.Now()
	key, prefix := p.drawElement(propertyKeys), p.drawElement(propertyPrefixes)
	value := p.drawElement([]string{"1", "2"})
	var name string
	var err error
	switch p.random.IntN(12) {
	case 0, 1, 2:
		options := client.PutOptions{UserMetadata: map[string]string{"consent": p.drawElement([]string{"1", "1", "2"})}}
		name = fmt.Sprintf("put %s %s %v", key, value, options.UserMetadata)
		_, err = s.Put(ctx, bucket, key, strings.NewReader(value), options)
	case 3:
		name = "delete " + key
		_, err = s.Delete(ctx, bucket, key, client.DeleteOptions{})
	case 4, 5, 6:
		name = fmt.Sprintf("remove and publish %s %s", prefix, value)
		_, _ = s.DeletePrefix(ctx, bucket, prefix, client.DeletePrefixOptions{})
		directory := writeDirectory(p.t, map[string]string{"a": "1", "b": value})
		// The manifests of equal files must be equal but for their versions.
		setFixedTimes(p.t, directory)
		_, err = s.Publish(ctx, directory, bucket, prefix, client.PublishOptions{})
	case 7:
		name = "publish p in place"
		_, err = s.PublishInPlace(ctx, bucket, "p", client.PublishInPlaceOptions{})
	case 8:
		prefix = p.drawElement([]string{prefix, "p"})
		name = "remove " + prefix
		_, err = s.DeletePrefix(ctx, bucket, prefix, client.DeletePrefixOptions{})
	case 9:
		name = "undelete " + prefix
		_, err = s.UndeletePrefix(ctx, bucket, prefix, client.UndeletePrefixOptions{})
	case 10:
		name = "undelete " + key
		_, err = s.Undelete(ctx, bucket, key, client.UndeleteOptions{})
	default:
		// A mirror cannot tell a tag that a client has set on its copy from one that the source has replaced.
		name = fmt.Sprintf("tag %s %s", key, value)
		if s == p.siteA {
			err = s.SetTags(ctx, bucket, key, map[string]string{"hold": value})
		}
	}
	p.logStep("%s: %s: %v", s.name, name, err)
	s.model.recordChange(s.readSnapshot(), startTime)
}

// recoverSite takes a backup, or restores it. It does so once, since a map records only the latest recovery.
func (p *property) recoverSite(s *modelledSite) {
	switch {
	case s.restore == nil:
		p.logStep("%s: back up", s.name)
		s.restore, s.newVersions = s.recoverFromBackup(), nil
	case len(s.model.isLost) == 0:
		p.logStep("%s: recover", s.name)
		startTime := time.Now()
		s.restore()
		s.model.isLost[versionKey{}] = true
		for _, version := range s.newVersions {
			s.model.isLost[version] = true
		}
		s.model.recordChange(s.readSnapshot(), startTime)
	}
}

// injectFault stops the next command at one of its writes, or fails some of its requests to an S3 store.
func (p *property) injectFault(target *modelledSite, cancel func()) {
	seed := p.random.Uint64()
	if target.usesS3 && (seed%3 != 0) {
		statusCode := []int{http.StatusForbidden, http.StatusInternalServerError}[p.random.IntN(2)]
		p.logStep("the store answers some requests with %d", statusCode)
		target.interceptRequests(func(request *http.Request) int {
			if xxh3.HashStringSeed(request.Method+request.URL.Path+request.URL.Query().Get("prefix"), seed)%8 == 0 {
				return statusCode
			}
			return 0
		})
		return
	}
	p.logStep("the command stops at write %d", seed%5)
	var writeCount atomic.Uint64
	target.beforeWrite = func(string) {
		if writeCount.Add(1) > seed%5 {
			cancel()
		}
	}
}

func (p *property) runCommand(source, target *modelledSite, options mirror.Options, hasFault bool) error {
	ctx, cancel := context.WithCancel(p.t.Context())
	defer cancel()
	if hasFault {
		p.injectFault(target, cancel)
	}
	options.StateDirectory = source.stateDirectory
	m, closeAll := newMirror("mirror", source.site, target.site, options)
	err := m.CatchUp(ctx)
	closeAll()
	if hasFault {
		// The requests in transit arrive.
		time.Sleep(time.Second)
	}
	p.logStep("mirror from %s, overwrite=%t adopt=%t delay=%s: %v",
		source.name, options.ReplacesConflicts, options.AdoptsEqualObjects, options.DeleteDelay, err)
	command := modelCommand{
		source: source.model, target: target.model, after: target.readSnapshot(), deleteDelay: options.DeleteDelay,
		overwrites: options.ReplacesConflicts, isWriteOnce: p.isWriteOnce && (target == p.siteB),
		usesS3: target.usesS3, isCaughtUp: err == nil,
	}
	require.NoError(p.t, command.findViolation(), strings.Join(p.steps, "\n"))
	for key, object := range target.model.current {
		if command.after[key] != object {
			p.changeCount++
		}
	}
	p.changeCount += max(len(command.after)-len(target.model.current), 0)
	command.recordCommand()
	return err
}

func (p *property) runStep() {
	options := mirror.Options{ReplacesConflicts: p.random.IntN(5) == 0, AdoptsEqualObjects: p.random.IntN(5) == 0}
	if p.random.IntN(3) != 0 {
		options.DeleteDelay = propertyDeleteDelay
	}
	switch draw := p.random.IntN(100); {
	case draw < 42:
		p.changeSite(p.siteA)
	case draw < 50:
		p.changeSite(p.siteB)
	case draw < 52:
		p.recoverSite(p.siteA)
	case draw < 62:
		p.logStep("the delay passes")
		time.Sleep(propertyDeleteDelay)
	case (draw < 70) && !p.siteB.usesS3:
		options.DeleteDelay = 0
		_ = p.runCommand(p.siteB, p.siteA, options, p.random.IntN(5) == 0)
	default:
		_ = p.runCommand(p.siteA, p.siteB, options, p.random.IntN(5) == 0)
	}
}

// requireProgress publishes a new state, which must arrive once the operator has removed what the mirror may not.
func (p *property) requireProgress() {
	for _, s := range []*modelledSite{p.siteA, p.siteB} {
		startTime := time.Now()
		for _, key := range slices.Sorted(maps.Keys(s.model.current)) {
			_, isCopy := s.model.originals[versionKey{key, s.model.current[key].version}]
			if (s == p.siteA) || !isCopy || (len(p.siteA.model.isLost) > 0) {
				s.deleteKey(key)
			}
		}
		if s == p.siteA {
			s.publishFiles("p/1", map[string]string{"a": "3", "b": "1"})
			s.publishInPlace("p")
			s.putText("x", "3")
		}
		s.model.recordChange(s.readSnapshot(), startTime)
	}
	options := mirror.Options{DeleteDelay: propertyDeleteDelay}
	_ = p.runCommand(p.siteA, p.siteB, options, false)
	time.Sleep(propertyDeleteDelay)
	require.NoError(p.t, p.runCommand(p.siteA, p.siteB, options, false), strings.Join(p.steps, "\n"))
	require.Equal(p.t, p.siteA.listKeys(), p.siteB.listKeys(), strings.Join(p.steps, "\n"))
}

func runProperty(t *testing.T, siteA, siteB *site, seed uint64) {
	p := &property{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), isWriteOnce: seed%4 == 3,
		siteA: &modelledSite{site: siteA, model: newModelSite(), name: "A", stateDirectory: t.TempDir()},
		siteB: &modelledSite{site: siteB, model: newModelSite(), name: "B", stateDirectory: t.TempDir()},
	}
	require.NoError(t, siteB.CreateBucket(t.Context(), bucket, client.BucketOptions{IsWriteOnce: p.isWriteOnce}))
	siteA.retainVersions()
	// An S3 store does not show that a client has restored a version.
	if !siteB.usesS3 && !p.isWriteOnce {
		siteB.retainVersions()
	}
	for range propertyStepCount {
		p.runStep()
	}
	if !p.isWriteOnce {
		p.requireProgress()
	}
	require.Greater(t, p.changeCount, 3)
}

func TestCommandsAgreeWithModel(t *testing.T) {
	t.Parallel()
	seedCount := *propertySeedCount
	if testing.Short() {
		seedCount = 1
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			runWithEachTarget(t, func(t *testing.T, siteA, siteB *site) { runProperty(t, siteA, siteB, seed) })
		})
	}
}

func setFixedTimes(t *testing.T, directory string) {
	for _, name := range []string{"a", "b", "."} {
		require.NoError(t, os.Chtimes(filepath.Join(directory, name), time.Unix(1e8, 0), time.Unix(1e8, 0)))
	}
}
