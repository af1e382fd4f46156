package runs

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

var modelDirectories = []string{"", "a", "a/b", "c"}

// modelWriter changes a modelFileSystem. No content and no mode recurs, and all contents have one size.
type modelWriter struct {
	*modelFileSystem
	changeCount int
	// contents has each content by its checksum.
	contents map[objectio.Checksum]string
}

func (w *modelWriter) drawContent() string {
	w.changeCount++
	content := fmt.Sprintf("%06d", w.changeCount)
	w.contents[xxh3.HashString128(content).Bytes()] = content
	return content
}

func (w *modelWriter) drawPath() string {
	return path.Join(modelDirectories[w.random.IntN(len(modelDirectories))], fmt.Sprint("name", w.random.IntN(3)))
}

func (w *modelWriter) createLeaf(entryPath string) {
	mode := uint32(syscall.S_IFREG | 0o400)
	if w.random.IntN(4) == 0 {
		mode = syscall.S_IFLNK | 0o777
	}
	w.createEntry(entryPath, mode, w.drawContent())
}

func (w *modelWriter) renameEntry(oldPath, newPath string) {
	entry := w.entries[oldPath]
	w.setEntry(oldPath, nil)
	w.setEntry(newPath, entry)
}

// changeAnyEntry makes one atomic change.
func (w *modelWriter) changeAnyEntry() {
	entryPath := w.drawPath()
	entry := w.entries[entryPath]
	operation := w.random.IntN(6)
	switch {
	case (entry == nil) || (operation == 0):
		w.createLeaf(entryPath)
	case operation == 1:
		w.setEntry(entryPath, nil)
	case (operation == 2) || (entry.mode&syscall.S_IFMT == syscall.S_IFLNK):
		// Without a change time, nothing shows that a file of the same size and time has taken a path.
		newPath := w.drawPath()
		if w.hasChangeTime || (w.entries[newPath] == nil) {
			w.renameEntry(entryPath, newPath)
		}
	case operation == 3:
		entry.mode++
		entry.changedAt = w.getTimestamp()
	default:
		w.writeEntry(entry, w.drawContent())
	}
	w.recordState()
}

// evadeListing keeps the file "evader" in the run, but replaces it or moves it away while its directory is listed.
func (w *modelWriter) evadeListing(listedPath string, moves bool) {
	oldPath := path.Join(listedPath, "evader")
	if w.entries[oldPath] == nil {
		return
	}
	if moves {
		w.renameEntry(oldPath, path.Join(modelDirectories[w.random.IntN(len(modelDirectories))], "evader"))
	} else {
		w.createEntry(oldPath, syscall.S_IFREG|0o400, w.drawContent())
	}
	w.recordState()
}

// modelScenario is drawn from a seed.
type modelScenario struct {
	modelTraits
	// A change precedes one in changeInterval requests, until changeBudget is used up.
	changeBudget, changeInterval int
	hasEvader, isEvaderMoved     bool
	// An excluded entry changes at each of excludedBudget listings.
	excludedBudget int
}

func drawScenario(random *rand.Rand) (s modelScenario) {
	drawDuration := func(values ...time.Duration) time.Duration { return values[random.IntN(len(values))] }
	s.resolution = drawDuration(time.Nanosecond, time.Second, 2*time.Second)
	s.clockSkew = drawDuration(-time.Hour, -time.Hour, 0, time.Hour) + time.Duration(random.Int64N(int64(time.Second)))
	s.cacheLifetime = drawDuration(0, 900*time.Millisecond)
	s.hasChangeTime, s.hasStableNumbers = random.IntN(2) == 0, random.IntN(3) > 0
	s.changeBudget, s.changeInterval = random.IntN(4), 1+random.IntN(150)
	s.hasEvader, s.isEvaderMoved = random.IntN(4) == 0, random.IntN(2) == 0
	s.excludedBudget = random.IntN(2) * random.IntN(12)
	return s
}

// startScenario fills the model, and returns its writer.
func startScenario(model *modelFileSystem, random *rand.Rand, s modelScenario) *modelWriter {
	model.resetModel(random, s.modelTraits, time.Now())
	w := &modelWriter{modelFileSystem: model, contents: map[objectio.Checksum]string{}}
	for _, directory := range modelDirectories[1:] {
		w.createEntry(directory, syscall.S_IFDIR|0o755, "")
	}
	for range 5 {
		w.createLeaf(w.drawPath())
	}
	w.createEntry("a/evader", syscall.S_IFREG|0o400, w.drawContent())
	if s.changeBudget > 0 {
		// The caches then predate a change.
		for _, directory := range modelDirectories {
			w.readListing(directory)
		}
		for _, entryPath := range slices.Sorted(maps.Keys(w.entries)) {
			w.readAttributes(entryPath)
		}
		w.changeAnyEntry()
	}
	w.history = []string{w.describeEntries()}
	w.onRequest = func(listedPath string) {
		if (s.changeBudget > 1) && (random.IntN(s.changeInterval) == 0) {
			s.changeBudget--
			w.changeAnyEntry()
		}
		if (listedPath != "/") && (s.excludedBudget > 0) {
			s.excludedBudget--
			w.createLeaf(path.Join(listedPath, "scratch.tmp"))
		}
		if s.hasEvader {
			w.evadeListing(listedPath, s.isEvaderMoved)
		}
	}
	return w
}

// readStableManifest has the local steps of a publication.
func readStableManifest(ctx context.Context, directory string) (Manifest, error) {
	p := &publication{options: PublishOptions{Exclude: []string{"*.tmp"}}, prefix: "run"}
	err := p.scanAndValidate(ctx, directory)
	if err == nil {
		p.scan.onCacheWait = nil
		p.manifest = p.scan.manifest
		err = p.scan.settleStates(ctx)
	}
	for index := 0; (err == nil) && (index < len(p.manifest.Files)); index++ {
		file := &p.manifest.Files[index]
		file.Version = 1
		err = p.scan.readFile(ctx, file, objectio.DigestSelection{}, make([]byte, file.Size))
	}
	if err == nil {
		err = p.verifyDirectory(ctx)
	}
	if err != nil {
		return Manifest{}, err
	}
	p.scan.updateAttributes()
	return p.manifest, nil
}

// describeManifest has the format of modelFileSystem.describeEntries.
func describeManifest(manifest Manifest, contents map[objectio.Checksum]string) string {
	var lines []string
	addLine := func(entryPath string, fileType uint64, mode, content string) {
		permissions, _ := strconv.ParseUint(mode, 8, 32)
		lines = append(lines, fmt.Sprintf("%s %o %s", entryPath, fileType|permissions, content))
	}
	for _, file := range manifest.Files {
		addLine(file.Path, syscall.S_IFREG, file.Mode, contents[file.Checksum])
	}
	for _, directory := range manifest.Directories {
		addLine(directory.Path, syscall.S_IFDIR, directory.Mode, "")
	}
	for _, link := range manifest.Links {
		addLine(link.Path, syscall.S_IFLNK, "777", link.Target)
	}
	return strings.Join(slices.Sorted(slices.Values(lines)), "\n")
}

func TestManifestEqualsTheDirectoryAtOneInstant(t *testing.T) {
	model := &modelFileSystem{}
	model.resetModel(rand.New(rand.NewPCG(0, 0)), modelTraits{}, time.Now())
	mountPoint := mountModel(t, model)
	seedCount := uint64(200)
	if testing.Short() {
		seedCount = 30
	}
	acceptedChangeCount := 0
	for seed := range seedCount {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			scenario := drawScenario(random)
			model.mutex.Lock()
			writer := startScenario(model, random, scenario)
			model.mutex.Unlock()
			stopClock := runModelClock(t.Context(), model)
			manifest, err := readStableManifest(t.Context(), mountPoint)
			stopClock()
			model.mutex.Lock()
			defer model.mutex.Unlock()
			description := fmt.Sprintf("seed %d, %+v", seed, scenario)
			if (scenario.changeBudget == 0) && !scenario.hasEvader {
				require.NoError(t, err, description)
			}
			if err == nil {
				require.Contains(t, model.history, describeManifest(manifest, writer.contents), description)
				require.NoError(t, manifest.validateManifest(), description)
				acceptedChangeCount += min(len(model.history)-1, 1)
			}
		})
	}
	require.Positive(t, acceptedChangeCount, "runs that succeeded although the directory had changed")
}

// runModelClock passes the simulated time to model, whose server runs outside the bubble.
func runModelClock(ctx context.Context, model *modelFileSystem) (stopClock func()) {
	ctx, cancel := context.WithCancel(ctx)
	var clock sync.WaitGroup
	clock.Go(func() {
		for async.Sleep(ctx, 9*time.Millisecond) == nil {
			model.mutex.Lock()
			model.now = time.Now()
			model.mutex.Unlock()
		}
	})
	return func() {
		cancel()
		clock.Wait()
	}
}

// The state of the directory then differs at each read, so only a watch shows that its selected entries are the same.
func TestExcludedEntriesOfALocalDirectoryMayChangeContinuously(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/reads", nil, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for async.Sleep(ctx, time.Millisecond) == nil {
			_ = os.WriteFile(directory+"/scratch.tmp", nil, 0o600)
			_ = os.Remove(directory + "/scratch.tmp")
		}
	})
	manifest, err := readStableManifest(t.Context(), directory)
	require.NoError(t, err)
	require.Len(t, manifest.Files, 1)
}

func TestExcludedEntriesMayChangeInAnotherDirectoryBeforeEachScan(t *testing.T) {
	directory := t.TempDir()
	for index := range maxScanCount {
		require.NoError(t, os.Mkdir(path.Join(directory, strconv.Itoa(index)), 0o700))
	}
	exclude, err := parseGlobs([]string{"*.tmp"})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(directory+"/reads", nil, 0o600))
	scan, err := localRun{directory: directory, exclude: exclude}.scanDirectory(t.Context())
	require.NoError(t, err)
	check := newStabilityCheck(scan)
	for index := 0; (index < maxScanCount) && !check.isStable; index++ {
		require.NoError(t, scan.settleStates(t.Context()))
		require.NoError(t, os.WriteFile(path.Join(directory, strconv.Itoa(index), "scratch.tmp"), nil, 0o600))
		differences, err := check.scanAgain(t.Context())
		require.NoError(t, err)
		require.Empty(t, differences)
	}
	require.True(t, check.isStable)
}

// hookedContext calls onCheck in Err, which each listing calls.
type hookedContext struct {
	context.Context
	onCheck func()
}

func (c hookedContext) Err() error {
	c.onCheck()
	return nil
}

func TestSnapshotToleratesOnlyChangesOfExcludedEntries(t *testing.T) {
	exclude, err := parseGlobs([]string{"*.tmp"})
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(directory+"/lane", 0o700))
	scan, err := localRun{directory: directory, exclude: exclude}.scanDirectory(t.Context())
	require.NoError(t, err)
	for localPath, expectedDigestCount := range map[string]int{"a.tmp": 2, "lane/a.tmp": 2, "a": 0, "lane/a": 0} {
		ctx := hookedContext{Context: t.Context(), onCheck: func() {
			require.NoError(t, os.WriteFile(path.Join(directory, localPath), nil, 0o600))
			require.NoError(t, os.Remove(path.Join(directory, localPath)))
		}}
		digests, err := scan.snapshotDirectories(ctx, []string{""}, true)
		require.NoError(t, err)
		require.Len(t, digests, expectedDigestCount, localPath)
	}
}

func TestInvalidManifestIsNotStored(t *testing.T) {
	file, link := ManifestFile{Path: "a", Version: 1}, ManifestLink{Path: "a", Target: "b"}
	for name, manifest := range map[string]Manifest{
		"repeated file":      {Files: []ManifestFile{file, file}},
		"repeated link":      {Links: []ManifestLink{link, link}},
		"repeated directory": {Directories: []ManifestDirectory{{Path: "a"}, {Path: "a"}}},
		"two types":          {Files: []ManifestFile{file}, Links: []ManifestLink{link}},
		"no version":         {Files: []ManifestFile{{Path: "a"}}},
	} {
		// Without a client, a put would panic.
		p := &publication{manifest: manifest}
		_, err := p.putManifest(t.Context(), objectio.Condition{}, nil)
		require.ErrorIs(t, err, objectio.ErrInvalidManifest, name)
	}
}
