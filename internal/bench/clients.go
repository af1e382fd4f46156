package bench

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
)

// openClients opens this generator's clients of the workload and of the background load. The bucket must exist.
// The caller calls closeClients, also after an error.
func (g *generator) openClients() error {
	clientCount := g.CountOwnClients()
	pollerCount := g.getShare(g.PollerCount)
	watcherCount := g.getShare(g.WatcherCount)
	g.accessKeys = make([]admin.Key, clientCount+pollerCount+watcherCount+g.getShare(g.BulkJobCount))
	if g.HasKeyPerClient {
		g.announcePhase("creating the access keys")
		err := g.forEachAccessKey(g.ctx, g.createAccessKey)
		if err != nil {
			return fmt.Errorf("create an access key for each client: %w", err)
		}
	}
	for clientIndex, key := range g.accessKeys {
		opened, err := g.withAccessKey(key).newStore(clientIndex)
		if err != nil {
			return err
		}
		switch {
		case clientIndex < clientCount:
			g.stores = append(g.stores, opened)
		case clientIndex < clientCount+pollerCount:
			g.pollerStores = append(g.pollerStores, opened)
		case clientIndex < clientCount+pollerCount+watcherCount:
			g.watcherStores = append(g.watcherStores, opened)
		default:
			g.bulkStores = append(g.bulkStores, opened)
		}
	}
	g.cumulativeWeights = computeCumulativeWeights(clientCount, g.ClientSkew)
	return nil
}

// closeClients also revokes the access keys that openClients created, even if the run was cancelled.
func (g *generator) closeClients() {
	for _, opened := range slices.Concat(g.stores, g.pollerStores, g.watcherStores, g.bulkStores) {
		opened.close()
	}
	g.accessKeys = slices.DeleteFunc(g.accessKeys, func(key admin.Key) bool { return key.ID == "" })
	if len(g.accessKeys) == 0 {
		return
	}
	err := g.forEachAccessKey(context.WithoutCancel(g.ctx), revokeAccessKey)
	if err != nil {
		g.announcePhase(fmt.Sprintf("leaving access keys named %s: %v", g.Bucket, err))
	}
}

type accessKeyAction func(ctx context.Context, router *routing.Router, key *admin.Key) error

func (g *generator) createAccessKey(ctx context.Context, router *routing.Router, key *admin.Key) (err error) {
	grants := []admin.Grant{{Bucket: g.Bucket, CanRead: true, CanWrite: true}}
	*key, err = admin.CreateKey(ctx, router, g.Bucket, false, grants)
	return err
}

func revokeAccessKey(ctx context.Context, router *routing.Router, key *admin.Key) error {
	return admin.RevokeKey(ctx, router, key.ID)
}

// forEachAccessKey applies action to each element of accessKeys, and stops at the first error.
func (g *generator) forEachAccessKey(ctx context.Context, action accessKeyAction) error {
	router, err := g.newRouter()
	if err != nil {
		return err
	}
	defer router.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, g.getShare(exchangeConcurrency)))
	for index := range g.accessKeys {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, g.getRequestTimeout())
			defer cancel()
			return action(ctx, router, &g.accessKeys[index])
		})
	}
	return group.Wait()
}

func (o *Options) newRouter() (*routing.Router, error) {
	return config.Client(o.Config).NewRouter(slog.New(slog.DiscardHandler))
}

// withAccessKey returns the options with the credentials of key, or unchanged if key is the zero value.
func (o *Options) withAccessKey(key admin.Key) *Options {
	if key.ID == "" {
		return o
	}
	changed := *o
	changed.Config.AccessKey = key.ID
	changed.Config.SecretKey = key.Secret
	changed.S3.AccessKey = key.ID
	changed.S3.SecretKey = key.Secret
	return &changed
}

// computeCumulativeWeights returns the prefix sums of 1/rank^skew, for the ranks 1 to clientCount.
func computeCumulativeWeights(clientCount int, skew float64) []float64 {
	sums := make([]float64, clientCount)
	var sum float64
	for index := range sums {
		sum += math.Pow(float64(index+1), -skew)
		sums[index] = sum
	}
	return sums
}

// pickStore returns a random client of the workload, with the distribution that ClientSkew selects.
func (g *generator) pickStore() store {
	totalWeight := g.cumulativeWeights[len(g.cumulativeWeights)-1]
	index, _ := slices.BinarySearch(g.cumulativeWeights, rand.Float64()*totalWeight)
	return g.stores[index]
}

// newStore returns a client with connections of its own. Like an SDK, an S3 client has one endpoint.
func (o *Options) newStore(clientIndex int) (store, error) {
	if len(o.S3.Endpoints) == 0 {
		native, err := client.New(o.Config, o.getTraceOptions()...)
		return nativeStore{client: native, bucket: o.Bucket, auditsReads: o.AuditsReads}, err
	}
	tlsConfig, err := config.Client(o.Config).NewTLSConfig()
	if err != nil {
		return nil, err
	}
	defaultScheme := "http://"
	if tlsConfig != nil {
		defaultScheme = "https://"
		tlsConfig.ServerName = ""
	}
	text := o.S3.Endpoints[(clientIndex*o.GeneratorCount+o.GeneratorIndex)%len(o.S3.Endpoints)]
	if !strings.Contains(text, "://") {
		text = defaultScheme + text
	}
	endpoint, err := url.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("s3-endpoints: %w", err)
	}
	return newS3Store(o.S3, endpoint, tlsConfig, o.Bucket), nil
}
