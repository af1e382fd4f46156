package operations

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
)

const (
	bucketName   = "runs"
	loadKeyCount = 48
	loadInterval = 40 * time.Millisecond
)

// load overwrites and reads inline and striped objects. Any failed or wrong operation fails the test.
type load struct {
	deployment *deployment
	store      *client.Client
	values     [loadKeyCount]payload.Value
	versions   [loadKeyCount]uint64
	// stop ends the background operations.
	stop func()
}

func formatKey(index int) string { return fmt.Sprint("key-", index) }

// startLoad creates the bucket and writes every key before it returns.
func (d *deployment) startLoad() *load {
	d.runSuccessfully("bucket", "create", bucketName)
	l := &load{deployment: d}
	l.connect()
	for index := range loadKeyCount {
		require.NoError(d.t, l.putObject(index))
	}
	l.resume()
	d.t.Cleanup(func() { l.stop() })
	return l
}

func (l *load) connect() {
	clientConfig, err := client.LoadConfig(l.deployment.getClientPath())
	require.NoError(l.deployment.t, err)
	l.store, err = client.New(clientConfig)
	require.NoError(l.deployment.t, err)
	store := l.store
	l.deployment.t.Cleanup(func() { store.Close() })
}

// resume starts the background operations with a new client, from the present client.toml.
func (l *load) resume() { l.resumeOnKeys(func() int { return rand.N(loadKeyCount) }) }

// resumeOnKeys is resume for the key indexes that pickIndex returns.
func (l *load) resumeOnKeys(pickIndex func() int) {
	l.connect()
	stopped := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for assert.NoError(l.deployment.t, errors.Join(l.putObject(pickIndex()), l.verifyObject(pickIndex()))) {
			select {
			case <-stopped:
				return
			case <-time.After(loadInterval):
			}
		}
	})
	l.stop = sync.OnceFunc(func() {
		close(stopped)
		running.Wait()
	})
}

func (l *load) putObject(index int) error {
	value := payload.NewValue(formatKey(index), []int64{1000, 20_000, 100_000}[index%3])
	info, err := l.store.Put(context.Background(), bucketName, formatKey(index), value.NewReader(), client.PutOptions{})
	if err == nil && info.Version <= l.versions[index] {
		err = fmt.Errorf("%s got version %d after version %d", info.Key, info.Version, l.versions[index])
	}
	l.values[index] = value
	l.versions[index] = info.Version
	return err
}

func (l *load) verifyObject(index int) error {
	reader, err := l.store.Get(context.Background(), bucketName, formatKey(index), client.GetOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	verifier := payload.NewVerifier(l.values[index], 0)
	_, err = reader.WriteTo(verifier)
	return errors.Join(err, verifier.CheckComplete(formatKey(index)))
}

// finish stops the load and requires that every object is current and has all its fragments.
func (l *load) finish() {
	d := l.deployment
	d.t.Helper()
	l.stop()
	l.connect()
	for index := range loadKeyCount {
		require.NoError(d.t, l.verifyObject(index))
	}
	result := decodeOutput[admin.CheckResult](d, "fsck", "--verify-data")
	require.Zero(d.t, result.DegradedStripeCount)
}
