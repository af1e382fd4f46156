//go:build upgrade

package operations

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/test/upgrade"
)

const (
	mixedWorkerCount  = 6
	keysPerWorker     = 8
	resolveSampleSize = 100
	thinkTime         = 10 * time.Millisecond

	releasedClientName = "released client"
	currentClientName  = "current client"
	s3ClientName       = "S3 client"
)

var (
	nativeClientNames = []string{releasedClientName, currentClientName}
	allClientNames    = []string{releasedClientName, currentClientName, s3ClientName}
)

func pickElement[Element any](elements ...Element) Element { return elements[rand.N(len(elements))] }

func newRandomContent(sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	cryptorand.Read(content)
	return content
}

// mixedLoad sends each call through a random client, so that each release reads, retries and resolves the
// writes of the other. Any failed or wrong call fails the test.
type mixedLoad struct {
	t             *testing.T
	clientsByName map[string]callFunc
	workers       []*mixedWorker
	callCount     atomic.Int64
	// stop ends the workers' background calls.
	stop func()
}

// mixedWorker is the only writer under its prefix, so it knows the right reply to each of its calls.
type mixedWorker struct {
	load   *mixedLoad
	prefix string
	// objectsByKey has the expected reply to a Get of every key that was written.
	objectsByKey     map[string]upgrade.Response
	lastVersionByKey map[string]uint64
	writes           []decidedWrite
}

// decidedWrite is a write with its outcome. version is 0 if its condition failed.
type decidedWrite struct {
	method  string
	request upgrade.Request
	version uint64
}

func startMixedLoad(t *testing.T, clientsByName map[string]callFunc) *mixedLoad {
	l := &mixedLoad{t: t, clientsByName: clientsByName}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for index := range mixedWorkerCount {
		worker := &mixedWorker{
			load: l, prefix: fmt.Sprintf("worker-%d/", index),
			objectsByKey: map[string]upgrade.Response{}, lastVersionByKey: map[string]uint64{},
		}
		l.workers = append(l.workers, worker)
		running.Go(func() {
			for ctx.Err() == nil && !t.Failed() {
				assert.NoError(t, worker.runRandomCall())
				time.Sleep(thinkTime)
			}
		})
	}
	l.stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(l.stop)
	return l
}

// waitForCalls returns after callCount further calls, and ends the test if a call has failed.
func (l *mixedLoad) waitForCalls(callCount int64) {
	expectedCount := l.callCount.Load() + callCount
	isDone := func() bool { return l.t.Failed() || l.callCount.Load() >= expectedCount }
	require.Eventually(l.t, isDone, waitTimeout, thinkTime)
	require.False(l.t, l.t.Failed(), "a call failed")
}

// verifyState reads every key through every client, and resolves a sample of the writes. It requires stop.
func (l *mixedLoad) verifyState() {
	var running sync.WaitGroup
	for _, worker := range l.workers {
		running.Go(func() { assert.NoError(l.t, worker.verifyState()) })
	}
	running.Wait()
}

func (l *mixedLoad) countObjects() (objectCount int) {
	for _, worker := range l.workers {
		objectCount += len(worker.listExpectedKeys())
	}
	return objectCount
}

func (w *mixedWorker) call(clientName, method string, request upgrade.Request) (upgrade.Response, error) {
	request.Bucket = bucketName
	response, err := w.load.clientsByName[clientName](method, request)
	w.load.callCount.Add(1)
	if err != nil {
		return response, fmt.Errorf("%s of %s through the %s: %w", method, request.Key, clientName, err)
	}
	return response, nil
}

func (w *mixedWorker) verifyCall(clientName, method string, request upgrade.Request, expected upgrade.Response) error {
	actual, err := w.call(clientName, method, request)
	if err != nil {
		return err
	}
	isContentEqual := bytes.Equal(actual.Content, expected.Content)
	if actual.Version != expected.Version || !isContentEqual || !slices.Equal(actual.Keys, expected.Keys) {
		return fmt.Errorf("%s of %s through the %s has version %d and keys %q, expected %d and %q; equal content: %t",
			method, request.Key, clientName, actual.Version, actual.Keys, expected.Version, expected.Keys,
			isContentEqual)
	}
	return nil
}

func (w *mixedWorker) runRandomCall() error {
	clientName := pickElement(allClientNames...)
	key := fmt.Sprint(w.prefix, "hot-", rand.N(keysPerWorker))
	draw := rand.N(100)
	switch {
	case draw < 3 || len(w.writes) == 0:
		// No later write replaces this key, so objects from every step of the upgrade remain at its end.
		return w.runWrite(clientName, fmt.Sprint(w.prefix, "cold-", len(w.writes)))
	case draw < 35:
		return w.runWrite(clientName, key)
	case draw < 45:
		return w.repeatWrite(clientName, pickElement(w.writes...))
	case draw < 50:
		return w.resolveWrite(pickElement(w.writes...))
	case draw < 55:
		expected := upgrade.Response{Keys: w.listExpectedKeys()}
		return w.verifyCall(clientName, "List", upgrade.Request{Key: w.prefix}, expected)
	}
	return w.verifyCall(clientName, "Get", upgrade.Request{Key: key}, w.objectsByKey[key])
}

func (w *mixedWorker) runWrite(clientName, key string) error {
	method := pickElement("Put", "Put", "Put", "PutParts", "Delete")
	request := upgrade.Request{Key: key, Identity: client.Identity{WriteID: client.NewWriteID()}}
	if clientName != s3ClientName && rand.N(4) == 0 {
		request.Identity = client.Identity{IdempotencyKey: cryptorand.Text()}
	}
	if method != "Delete" {
		request.Content = newRandomContent(pickElement(1000, 20_000, 100_000))
	}
	currentVersion := w.objectsByKey[key].Version
	switch rand.N(4) {
	case 0:
		request.IfVersion = currentVersion
	case 1:
		request.IfAbsent = method == "Put"
	}
	if request.IfAbsent && currentVersion != 0 {
		w.writes = append(w.writes, decidedWrite{method: method, request: request})
		return w.verifyCall(clientName, method, request, upgrade.Response{})
	}

	response, err := w.call(clientName, method, request)
	if err != nil {
		return err
	}
	if response.Version <= w.lastVersionByKey[key] {
		return fmt.Errorf("%s of %s through the %s got version %d after version %d",
			method, key, clientName, response.Version, w.lastVersionByKey[key])
	}
	w.writes = append(w.writes, decidedWrite{method: method, request: request, version: response.Version})
	w.lastVersionByKey[key] = response.Version
	w.objectsByKey[key] = upgrade.Response{}
	if method != "Delete" {
		w.objectsByKey[key] = upgrade.Response{Version: response.Version, Content: request.Content}
	}
	return nil
}

// repeatWrite expects the first outcome. It resolves a write that clientName cannot send again.
func (w *mixedWorker) repeatWrite(clientName string, write decidedWrite) error {
	if write.method == "PutParts" || (clientName == s3ClientName && write.request.WriteID.IsZero()) {
		return w.resolveWrite(write)
	}
	return w.verifyCall(clientName, write.method, write.request, upgrade.Response{Version: write.version})
}

func (w *mixedWorker) resolveWrite(write decidedWrite) error {
	request := upgrade.Request{Key: write.request.Key, Identity: write.request.Identity}
	return w.verifyCall(pickElement(nativeClientNames...), "Resolve", request, upgrade.Response{Version: write.version})
}

func (w *mixedWorker) listExpectedKeys() (keys []string) {
	for key, object := range w.objectsByKey {
		if object.Version != 0 {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (w *mixedWorker) verifyState() error {
	for key, object := range w.objectsByKey {
		for _, clientName := range allClientNames {
			err := w.verifyCall(clientName, "Get", upgrade.Request{Key: key}, object)
			if err != nil {
				return err
			}
		}
	}
	for range resolveSampleSize {
		err := w.resolveWrite(pickElement(w.writes...))
		if err != nil {
			return err
		}
	}
	return nil
}
