package mirror_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/mirror"
)

// pause stops a process once, at the first call of wait.
type pause struct {
	reached, released chan struct{}
	once              sync.Once
}

func newPause() *pause { return &pause{reached: make(chan struct{}), released: make(chan struct{})} }

func (p *pause) wait() {
	p.once.Do(func() { close(p.reached) })
	<-p.released
}

func (p *pause) waitAtKey(pausedKey string) func(string) {
	return func(key string) {
		if key == pausedKey {
			p.wait()
		}
	}
}

// runPausedMirror runs a mirror until it reaches p, then calls meanwhile, and returns once the mirror has ended.
func runPausedMirror(source, target *site, options mirror.Options, p *pause, meanwhile func()) mirror.Status {
	m, closeAll := newMirror("paused", source, target, options)
	defer closeAll()
	result := make(chan error)
	go func() { result <- m.CatchUp(source.t.Context()) }()
	<-p.reached
	meanwhile()
	close(p.released)
	require.NoError(source.t, <-result)
	return m.GetStatus()
}

func TestPausedProcessWritesNoOlderVersion(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		// The key is first absent at the target, and then returns to the content that the paused process has seen.
		for range 2 {
			p := newPause()
			target.beforeWrite = p.waitAtKey("key")
			source.putText("key", "b")
			status := runPausedMirror(source, target, mirror.Options{}, p, func() {
				source.putText("key", "a")
				requireCatchUp(source, target, mirror.Options{})
			})
			require.Zero(t, status.CopiedObjectCount)
			target.requireText("key", "a")
		}
	})
}

// pausedConnection pauses before it sends a request that begins with a key of pauses.
type pausedConnection struct {
	net.Conn
	pauses map[string]*pause
}

const completionRequest = "POST /runs/key?uploadId"

// pauseRequests applies to the next mirror that writes to the site.
func (s *site) pauseRequests(pauses map[string]*pause) {
	s.wrapConnection = func(connection net.Conn) net.Conn { return pausedConnection{connection, pauses} }
}

func (c pausedConnection) Write(data []byte) (int, error) {
	for prefix, p := range c.pauses {
		if bytes.HasPrefix(data, []byte(prefix)) {
			p.wait()
		}
	}
	return c.Conn.Write(data)
}

func TestLateCompletionFailsAfterETagHasReturned(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		writeAndMirror := func(content string) {
			source.putText("key", content)
			requireCatchUp(source, target, mirror.Options{})
		}
		// Only a replacement has the ETag of a later one.
		writeAndMirror("c")
		writeAndMirror("a")
		p := newPause()
		target.pauseRequests(map[string]*pause{completionRequest: p})
		source.putText("key", "b")
		status := runPausedMirror(source, target, mirror.Options{}, p, func() {
			writeAndMirror("b")
			writeAndMirror("a")
		})
		require.Zero(t, status.CopiedObjectCount)
		target.requireText("key", "a")
	})
}

func TestLateCompletionFailsAfterRewriteOfEqualContent(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		for _, content := range []string{"c", "a"} {
			source.putText("key", content)
			requireCatchUp(source, target, mirror.Options{})
		}
		creation, listing, completion := newPause(), newPause(), newPause()
		source.putText("key", "b")
		target.pauseRequests(map[string]*pause{
			"POST /runs/key?uploads": creation, "GET /runs?encoding-type=url&prefix=key&uploads": listing,
		})
		older, closeAll := newMirror("older", source, target, mirror.Options{})
		defer closeAll()
		result := make(chan error)
		go func() { result <- older.CatchUp(t.Context()) }()
		<-creation.reached

		source.putText("key", "a")
		target.pauseRequests(map[string]*pause{completionRequest: completion})
		runPausedMirror(source, target, mirror.Options{}, completion, func() {
			close(creation.released)
			<-listing.reached
		})
		close(listing.released)
		require.NoError(t, <-result)
		target.requireText("key", "a")
	})
}

// The gateway checks If-Match, so the newer copy has the same content. MinIO would delete any.
func TestLateDeleteLeavesNewerCopy(t *testing.T) {
	for name, isDeleteSent := range map[string]bool{"before the confirmation": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			runWithSites(t, func(t *testing.T, source, target *site) {
				target.usesS3 = true
				options := mirror.Options{DeleteDelay: time.Second, StateDirectory: t.TempDir()}
				for _, content := range []string{"c", "a"} {
					source.putText("key", content)
					requireCatchUp(source, target, options)
				}
				source.deleteKey("key")
				requireCatchUp(source, target, options)
				time.Sleep(time.Second)
				p := newPause()
				if isDeleteSent {
					target.pauseRequests(map[string]*pause{"DELETE /runs/key": p})
				} else {
					target.beforeWrite = p.waitAtKey("key")
				}
				status := runPausedMirror(source, target, options, p, func() {
					source.putText("key", "a")
					requireCatchUp(source, target, mirror.Options{})
				})
				require.Equal(t, isDeleteSent, status.DeletedObjectCount == 1)
				target.requireText("key", "a")
			})
		})
	}
}

func TestLateBatchKeepsConflictOfLaterTry(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		source.putText("key", "1")
		source.putText("large", generateContent(5<<20))
		p := newPause()
		target.beforeWrite = p.waitAtKey("large")
		m, _ := startFollower("mirror", source, target, mirror.Options{})
		<-p.reached
		target.putText("key", "other")
		source.putText("key", "2")
		time.Sleep(10 * time.Second)
		close(p.released)
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 1, m.GetStatus().ConflictCount)
		target.deleteKey("key")
		target.waitForText("key", "2")
	})
}

func TestPausedSweepKeepsRestoredRun(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		directory := source.publishFiles("42", map[string]string{"a": "1"})
		options := mirror.Options{DeleteDelay: time.Second, StateDirectory: t.TempDir()}
		requireCatchUp(source, target, options)
		source.removeRun("42")
		requireCatchUp(source, target, options)
		time.Sleep(time.Second)
		p := newPause()
		target.beforeWrite = p.waitAtKey("42/a")
		runPausedMirror(source, target, options, p, func() {
			_, err := target.Publish(t.Context(), directory, bucket, "42", client.PublishOptions{})
			require.NoError(t, err)
		})
		target.requireRun("42", directory)
	})
}

func TestPausedCommitOfRunFailsAfterRemovalOfItsFiles(t *testing.T) {
	runWithSites(t, func(_ *testing.T, source, target *site) {
		directory := source.publishFiles("42", map[string]string{"a": "1"})
		p := newPause()
		target.beforeWrite = p.waitAtKey("42/manifest.json")
		runPausedMirror(source, target, mirror.Options{}, p, func() { target.removeRun("42") })
		target.requireRun("42", directory)
	})
}

// recoverFromBackup returns a function that loses every commit since the call.
func (s *site) recoverFromBackup() (restore func()) {
	t := s.t
	fileSystem := filesystem.NewMemory()
	options := backup.Options{Router: s.NewRouter("backup"), FS: fileSystem, Directory: "/backup"}
	require.NoError(t, backup.Run(t.Context(), options))
	return func() {
		reader, err := backup.Open(fileSystem, "/backup")
		require.NoError(t, err)
		nodes := s.ListNodes(config.RoleMetadata)
		for _, node := range nodes {
			node.ReplaceDisk(filesystem.NewMemory())
		}
		for _, node := range nodes {
			require.NoError(t, node.Start())
		}
		time.Sleep(time.Second)
		require.NoError(t, recovery.RecoverGroups(t.Context(), recovery.Options{
			Router: s.NewNodeRouter("operator"), Addresses: slices.Clone(nodes[0].Config.MetadataAddresses),
			Backup: reader, CheckRuns: func(context.Context, *routing.Router) error { return nil },
		}))
	}
}

func TestRecoveredSourceDestroysNoCopy(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		source.putText("changed", "1")
		restore := source.recoverFromBackup()
		source.putText("changed", "2")
		directory := source.publishFiles("42", map[string]string{"a": "1"})
		options := mirror.Options{DeleteDelay: time.Second, ReplacesConflicts: true}
		m, _ := startFollower("mirror", source, target, options)
		target.waitForText("changed", "2")
		time.Sleep(time.Second)

		restore()
		source.putText("later", "1")
		target.waitForText("later", "1")
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 1, m.GetStatus().ConflictCount)
		target.requireText("changed", "2")
		target.requireRun("42", directory)

		requireCatchUp(target, source, mirror.Options{})
		source.requireText("changed", "2")
		source.requireRun("42", directory)
		time.Sleep(10 * time.Second)
		require.Zero(t, m.GetStatus().ConflictCount)
	})
}

// serveWithoutConditions is an S3 store that has no object, and accepts every put.
func serveWithoutConditions(connection net.Conn) {
	defer connection.Close()
	request, err := http.ReadRequest(bufio.NewReader(connection))
	if err != nil {
		return
	}
	_, _ = io.Copy(io.Discard, request.Body)
	status := "200 OK"
	if request.Method == http.MethodHead {
		status = "404 Not Found"
	}
	fmt.Fprintf(connection, "HTTP/1.1 %s\r\nConnection: close\r\nContent-Length: 0\r\n\r\n", status)
}

func TestStoreThatIgnoresConditionsIsRefused(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		target.wrapConnection = func(connection net.Conn) net.Conn {
			_ = connection.Close()
			clientEnd, serverEnd := net.Pipe()
			go serveWithoutConditions(serverEnd)
			return clientEnd
		}
		source.putText("key", "1")
		_, err := catchUp(source, target, mirror.Options{})
		require.ErrorContains(t, err, "ignores If-None-Match")
	})
}

func TestMetadataBeyondOneReplyIsCopied(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		const keyCount = 900
		value := strings.Repeat("x", 16000)
		options := client.PutOptions{UserMetadata: map[string]string{"a": value}, Tags: map[string]string{"b": value}}
		var writers sync.WaitGroup
		for index := range keyCount {
			writers.Go(func() {
				_, _ = source.Put(t.Context(), bucket, fmt.Sprint(index), strings.NewReader(""), options)
			})
		}
		writers.Wait()
		require.EqualValues(t, keyCount, requireCatchUp(source, target, mirror.Options{}).CopiedObjectCount)
		for index := range keyCount {
			info, err := target.Stat(t.Context(), bucket, fmt.Sprint(index))
			require.NoError(t, err)
			require.True(t, (info.UserMetadata["a"] == value) && (info.Tags["b"] == value), "key %d", index)
		}
	})
}
