package client_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestUndeleteRefusesReplacedNullManifest(t *testing.T) {
	const key = "run/manifest.json"
	for name, undelete := range map[string]func(*fixture, *client.Client) error{
		"key": func(f *fixture, store *client.Client) error {
			_, err := store.UndeleteWithRunCheck(f.ctx, bucket, key, client.UndeleteOptions{})
			return err
		},
		"prefix": func(f *fixture, store *client.Client) error {
			_, err := store.UndeletePrefix(f.ctx, bucket, "run", client.UndeletePrefixOptions{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				f.publishFiles(bucket, "run", newRunFiles("first", "first"))
				f.setVersioning(client.VersioningEnabled)
				require.NoError(t, f.deleteKey(key))
				// The first proposal for key opens the intent, after the read of the manifest.
				store := f.newInterceptedClient(protocol.Method_PROPOSE, key, func() {
					f.setVersioning(client.VersioningSuspended)
					f.publishFiles(bucket, "run", newRunFiles("first", "first", "second", "second"))
					f.setVersioning(client.VersioningEnabled)
					assert.NoError(t, f.deleteKey(key))
					assert.NoError(t, f.deleteKey("run/second"))
				})
				err := undelete(f, store)
				f.requireAbsent(key)
				require.Error(t, err)
			})
		})
	}
}
