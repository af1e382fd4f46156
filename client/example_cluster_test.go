package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// exampleTB lets an example, which has no testing.T, own a cluster.
type exampleTB struct {
	testing.TB
	cleanups []func()
}

func (*exampleTB) Helper()                                {}
func (*exampleTB) Name() string                           { return "example" }
func (*exampleTB) Errorf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
func (t *exampleTB) Cleanup(cleanup func())               { t.cleanups = append(t.cleanups, cleanup) }

// startExampleCluster returns a client of an in-memory cluster with the bucket "runs".
func startExampleCluster() (store *client.Client, stop func()) {
	t := &exampleTB{}
	store = simcluster.Start(t, func(options *simcluster.Options) {
		options.MetadataCount = 1
		options.Settings.ReplicaCount = 1
		options.Settings.ShardCount = 1
	}).NewClient("example")
	err := store.CreateBucket(context.Background(), bucket, client.BucketOptions{})
	if err != nil {
		panic(err)
	}
	return store, func() {
		for _, cleanup := range slices.Backward(t.cleanups) {
			cleanup()
		}
	}
}
