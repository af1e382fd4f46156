package compatibility

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
	"github.com/curlew-genomics/cpstore/internal/mirror"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const (
	// secondSitePrefix precedes the names of that site's nodes in a fixture.
	secondSitePrefix = "second-site."
	mirroredKey      = "mirrored"
)

// startSecondSite starts the mirror's target, which has three zones, on its part of fileSystems.
func startSecondSite(t *testing.T, fileSystems map[string]*filesystem.Memory) *simcluster.Cluster {
	return simcluster.Start(t, func(options *simcluster.Options) {
		options.MetadataCount = 1
		options.StorageCount = 3
		options.FileSystems = map[string]*filesystem.Memory{}
		for name, fileSystem := range fileSystems {
			nodeName, isAtSecondSite := strings.CutPrefix(name, secondSitePrefix)
			if isAtSecondSite {
				options.FileSystems[nodeName] = fileSystem
			}
		}
		options.Settings.ShardCount = 1
		options.Settings.ReplicaCount = 1
		options.Settings.DataFragments = 2
		options.Settings.ParityFragments = 1
		options.ConfigureServer = func(server *config.Server) {
			server.Zone = "zone" + server.Name[strings.LastIndex(server.Name, "-"):]
		}
		options.ConfigureSecrets = func(secrets *inventory.Secrets) {
			secrets.ClusterID = "second-site"
			secrets.Genesis.AdminAccessKey = "fixture-admin"
			secrets.Genesis.AdminSecretKey = "fixture-secret"
		}
	})
}

// mirrorRuns copies a bucket to the second site.
func mirrorRuns(t *testing.T, source, target *simcluster.Cluster, bucket string) {
	store, err := mirror.NewClusterTarget(target.NewClientConfig("mirror"))
	require.NoError(t, err)
	defer store.Close()
	options := mirror.Options{Bucket: bucket, Logger: slog.New(slog.DiscardHandler)}
	copier, err := mirror.New(source.NewClientConfig("mirror"), store, options)
	require.NoError(t, err)
	defer copier.Close()
	require.NoError(t, copier.CatchUp(t.Context()))
}

// verifyMirror requires that the stamps at the target still identify its objects as copies: a mirror rewrites none,
// and replaces the one whose source changes.
func verifyMirror(t *testing.T, source, target *simcluster.Cluster, bucket string) {
	ctx := t.Context()
	status, err := target.GetStatus()
	require.NoError(t, err)
	require.True(t, status.Survival.IsZoneRuleInForce)
	store := target.NewClient("reader")
	var copies []client.ObjectInfo
	for entry, err := range store.List(ctx, bucket, client.ListOptions{Prefix: "kept/"}) {
		require.NoError(t, err)
		copies = append(copies, entry.ObjectInfo)
	}
	require.Len(t, copies, runObjectCount)
	const changedSize = 6_000
	writer := &phaseWriter{t: t, store: source.NewClient("reader")}
	writer.putObject(bucket, mirroredKey, changedSize)

	mirrorRuns(t, source, target, bucket)
	for _, expected := range copies {
		info, err := store.Stat(ctx, bucket, expected.Key)
		require.NoError(t, err)
		require.Equal(t, expected.Version, info.Version, expected.Key)
	}
	_, err = store.Verify(ctx, bucket, "kept", client.VerifyOptions{Directory: createRunDirectory(t)})
	require.NoError(t, err)
	require.EqualValues(t, changedSize, verifyContent(t, store, bucket, mirroredKey).Size)
}
