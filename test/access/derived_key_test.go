package access

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func (f *fixture) deriveKey(parent rpc.Credential, lifetime time.Duration, grants ...admin.Grant) rpc.Credential {
	options := client.DeriveKeyOptions{Lifetime: lifetime}
	for _, grant := range grants {
		options.Grants = append(options.Grants, client.Grant(grant))
	}
	key, err := f.newClient(parent).DeriveKey(f.Context(), "job", options)
	require.NoError(f, err)
	return rpc.Credential{KeyID: key.AccessKey, Secret: key.SecretKey}
}

// deriveUncheckedKey skips the checks of the client.
func (f *fixture) deriveUncheckedKey(parent rpc.Credential, name string, grants ...*protocol.Grant) rpc.Credential {
	id, secret, err := protocol.DeriveCredential(parent.KeyID, parent.Secret, &protocol.KeyDerivation{
		Name: name, ExpiresUnixMs: time.Now().Add(time.Hour).UnixMilli(), Grants: grants,
	})
	require.NoError(f, err)
	return rpc.Credential{KeyID: id, Secret: secret}
}

// requireRefusalEverywhere tries a new connection to each node.
func (f *fixture) requireRefusalEverywhere(credential rpc.Credential, expectedText string) {
	f.Helper()
	for _, node := range f.listRPCNodes() {
		err := f.probeNode(f.newPool(credential, f.tlsConfig), node)
		f.requireCode(protocol.Code_UNAUTHENTICATED, err)
		require.ErrorContains(f, err, expectedText)
	}
	require.Equal(f, http.StatusForbidden, f.sendS3Request(credential, http.MethodGet, "/"))
}

func TestDerivedKeyHasOnlyItsOwnGrants(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		ctx := f.Context()
		f.putKeys(f.newClient(f.user), "seq1/a", "seq10/a")
		job := f.deriveKey(f.user, time.Hour, createGrant)
		for index, credential := range []rpc.Credential{job, f.deriveKey(job, time.Hour)} {
			store := f.newClient(credential)
			newKey := "seq1/new" + strings.Repeat("0", index)
			f.requireAccess(true, f.readObject(store, "seq1/a"))
			f.requireAccess(false, f.readObject(store, "seq10/a"))
			f.requireAccess(true, getError(f.putObject(store, newKey, client.PutOptions{})))
			f.requireAccess(false, getError(f.putObject(store, newKey, client.PutOptions{})))
			f.requireAccess(false, store.CreateBucket(ctx, "other", client.BucketOptions{}))
			require.Equal(f, http.StatusOK, f.sendS3Request(credential, http.MethodGet, "/runs/seq1/a"))
			require.Equal(f, http.StatusOK, f.sendS3Request(credential, http.MethodPut, "/runs/"+newKey+"s"))
			require.Equal(f, http.StatusForbidden, f.sendS3Request(credential, http.MethodPut, "/runs/seq1/a"))
			require.Equal(f, http.StatusForbidden, f.sendS3Request(credential, http.MethodGet, "/runs/seq10/a"))
		}

		upload, err := f.newClient(job).CreateUpload(ctx, "runs", "seq1/upload", client.UploadOptions{})
		require.NoError(f, err)
		sibling := f.newClient(f.deriveKey(f.user, time.Hour, createGrant))
		f.requireAccess(false, sibling.AbortUpload(ctx, "runs", "seq1/upload", upload.UploadID))
		f.requireAccess(true, f.newClient(job).AbortUpload(ctx, "runs", "seq1/upload", upload.UploadID))
	})
}

func TestDerivedKeyCannotBeWidened(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		job := f.deriveKey(f.user, time.Minute, readGrant)
		wider := f.deriveUncheckedKey(job, "wider", &protocol.Grant{Bucket: "runs", CanRead: true})
		f.requireRefusalEverywhere(wider, "its parent has no read grant")
		// Without the secret, a guess reveals nothing about the parent's grants.
		f.requireRefusalEverywhere(rpc.Credential{KeyID: wider.KeyID, Secret: "guess"}, "wrong secret")
		for _, otherID := range []string{f.user.KeyID, f.deriveUncheckedKey(f.user, "job").KeyID} {
			f.requireRefusalEverywhere(rpc.Credential{KeyID: otherID, Secret: job.Secret}, "wrong secret")
		}
		f.requireRefusalEverywhere(rpc.Credential{KeyID: job.KeyID + "~!", Secret: job.Secret}, "malformed")
		f.requireRefusalEverywhere(f.deriveUncheckedKey(f.getNodeCredential(), "job"), "unknown")

		options := client.DeriveKeyOptions{Lifetime: time.Hour, Grants: []client.Grant{client.Grant(writeGrant)}}
		_, err := f.newClient(job).DeriveKey(f.Context(), "step", options)
		require.ErrorContains(f, err, "its parent has no create or write grant")

		longer := f.deriveUncheckedKey(job, "longer")
		require.Equal(f, http.StatusOK, f.sendS3Request(longer, http.MethodGet, "/"))
		time.Sleep(time.Minute)
		f.requireRefusalEverywhere(longer, "expired at")
	})
}

func TestDerivedKeyIsNoAdministrator(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		job := f.deriveKey(f.administrator, time.Hour)
		f.putKeys(f.newClient(job), "a")
		f.requireAccess(true, f.readObject(f.newClient(job), "a"))
		pool := f.newPool(job, f.tlsConfig)
		getHTTPStatus := f.newHTTPGetter(func(request *http.Request, credential rpc.Credential) {
			request.SetBasicAuth(credential.KeyID, credential.Secret)
		})
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			f.requireCode(protocol.Code_PERMISSION_DENIED, f.callMethod(pool, node, protocol.Method_CREATE_KEY))
			clusterMap := new(protocol.ClusterMap)
			request := rpc.Request{Method: protocol.Method_WATCH_MAP, Response: clusterMap}
			require.NoError(f, getError(pool.Call(f.Context(), node.Config.Address, request)))
			require.Empty(f, clusterMap.Keys)
			require.Equal(f, http.StatusUnauthorized, getHTTPStatus(node.Config.HTTPAddress+"/", job))
		}
	})
}

func TestExpiryEndsOpenConnections(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		ctx := f.Context()
		job := f.deriveKey(f.user, 10*time.Second)
		expiresAt := protocol.GetKeyExpiry(job.KeyID)
		store := f.newClient(job)
		f.putKeys(store, "a")
		staged, err := store.Stage(ctx, "runs", "staged", bytes.NewReader(stripedContent), client.PutOptions{})
		require.NoError(f, err)
		watcher, err := store.Watch(ctx, "runs", client.WatchOptions{Prefix: "late"})
		require.NoError(f, err)
		defer watcher.Close()
		results := make(chan error, 2)
		go func() { results <- getError(store.Wait(ctx, "runs", "late", 0)) }()
		go func() { results <- getError(watcher.ReadObjects(ctx)) }()
		gateway := f.cluster.ListNodes(config.RoleGateway)[0].Config.Address
		link, err := store.Presign(ctx, "runs", "a", client.PresignOptions{Endpoint: "http://" + gateway})
		require.NoError(f, err)
		parsedLink, err := url.Parse(link)
		require.NoError(f, err)
		getHTTPStatus := f.newHTTPGetter(nil)
		pool := f.newPool(job, f.tlsConfig)

		time.Sleep(time.Until(expiresAt) - time.Second)
		require.Equal(f, http.StatusOK, getHTTPStatus(gateway+parsedLink.RequestURI(), rpc.Credential{}))
		for _, node := range f.listRPCNodes() {
			f.requireCode(protocol.Code_PERMISSION_DENIED, f.probeNode(pool, node))
		}
		time.Sleep(time.Until(expiresAt))
		f.putKeys(f.newClient(f.user), "late")
		require.Equal(f, http.StatusForbidden, getHTTPStatus(gateway+parsedLink.RequestURI(), rpc.Credential{}))
		time.Sleep(revocationDelay)
		commitErr := getError(staged.Commit(ctx, client.CommitOptions{}))
		expiryMessage := "expired at " + expiresAt.Format(time.RFC3339)
		for _, err := range []error{<-results, <-results, f.readObject(store, "a")} {
			require.ErrorIs(f, err, client.ErrUnauthenticated)
			require.ErrorContains(f, err, expiryMessage)
		}
		// A commit whose first attempt got no reply has an unknown outcome. The last check shows that it had no effect.
		if !errors.Is(commitErr, client.ErrOutcomeUnknown) {
			require.ErrorIs(f, commitErr, client.ErrUnauthenticated)
		}
		require.ErrorContains(f, commitErr, expiryMessage)
		for _, node := range f.listRPCNodes() {
			f.requireCode(protocol.Code_UNAUTHENTICATED, f.probeNode(pool, node))
		}
		require.ErrorIs(f, f.readObject(f.newClient(f.user), "staged"), client.ErrNotFound)
	})
}

// A connection's timer does not run while its machine is suspended.
func TestExpiryIsCheckedForEachRequest(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		store := f.newClient(f.deriveKey(f.user, time.Hour))
		f.putKeys(store, "a")
		require.NoError(f, store.CreateBucket(f.Context(), "early", client.BucketOptions{}))
		for _, node := range f.cluster.ListNodes("") {
			node.SetClockOffset(2 * time.Hour)
		}
		time.Sleep(10 * time.Second)
		require.ErrorContains(f, getError(store.Stat(f.Context(), "runs", "a")), "expired at")
		require.ErrorContains(f, store.CreateBucket(f.Context(), "late", client.BucketOptions{}), "expired at")
	})
}

func TestExpiryStopsS3Download(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		content := bytes.NewReader(make([]byte, 24<<20))
		require.NoError(f, getError(f.newClient(f.user).Put(f.Context(), "runs", "a", content, client.PutOptions{})))
		job := f.deriveKey(f.user, 5*time.Second)
		gateway := f.cluster.ListNodes(config.RoleGateway)[0].Config.Address
		transport, scheme := f.newHTTPTransport()
		request, err := http.NewRequest(http.MethodGet, scheme+gateway+"/runs/a", nil)
		require.NoError(f, err)
		signRequest(request, job)
		response, err := transport.RoundTrip(request)
		require.NoError(f, err)
		defer response.Body.Close()
		require.Equal(f, http.StatusOK, response.StatusCode)
		time.Sleep(5 * time.Second)
		require.Error(f, getError(io.Copy(io.Discard, response.Body)))
	})
}

func TestRestartWithWrongClockRevivesNoKey(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		job := f.deriveKey(f.user, time.Second)
		// The periodic save stores the parent.
		time.Sleep(35 * time.Second)
		storage, gateway := f.cluster.GetNode("storage-2"), f.cluster.GetNode("gateway-1")
		for _, node := range f.cluster.ListNodes("") {
			f.cluster.Network.Partition([]string{"gateway-1", "storage-2"}, []string{node.Config.Name})
		}
		for _, node := range []*simcluster.Node{storage, gateway} {
			node.PowerOff()
			node.SetClockOffset(-time.Minute)
			require.NoError(f, node.Start())
		}
		time.Sleep(10 * time.Second)
		f.requireCode(protocol.Code_PERMISSION_DENIED, f.probeNode(f.newPool(f.user, f.tlsConfig), storage))
		require.ErrorContains(f, f.probeNode(f.newPool(job, f.tlsConfig), storage), "the cluster's time")
		require.Equal(f, http.StatusServiceUnavailable, f.sendS3Request(job, http.MethodGet, "/runs?location"))
		f.cluster.Network.Heal()
	})
}

func TestRevocationEndsDerivedKeys(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		step := f.deriveKey(f.deriveKey(f.user, time.Hour, createGrant), time.Hour, readGrant)
		pool := f.newPool(step, f.tlsConfig)
		for _, node := range f.listRPCNodes() {
			f.requireCode(protocol.Code_PERMISSION_DENIED, f.probeNode(pool, node))
		}
		require.ErrorContains(f, admin.RevokeKey(f.Context(), f.cluster.NewRouter("admin"), step.KeyID), f.user.KeyID)
		f.revokeKey(f.user)
		for _, node := range f.listRPCNodes() {
			f.requireCode(protocol.Code_UNAUTHENTICATED, f.probeNode(pool, node))
		}
		f.requireRefusalEverywhere(step, "is revoked")
	})
}

func TestAuditLogNamesDerivedKeyAndParent(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		job := f.deriveKey(f.user, time.Hour)
		f.putKeys(f.newClient(job), "a", "a")
		require.Equal(f, http.StatusNoContent, f.sendS3Request(job, http.MethodDelete, "/runs/a"))
		var actions []string
		for _, line := range f.readAuditLog(f.cluster.ListNodes(config.RoleMetadata)[0]) {
			if line.Key == "a" {
				require.Equal(f, []string{job.KeyID, "user/job", f.user.KeyID},
					[]string{line.AccessKey, line.AccessKeyName, line.ParentAccessKey})
				actions = append(actions, line.Action)
			}
		}
		require.ElementsMatch(f, []string{"overwrite", "delete"}, actions)
	})
}

func TestDerivedKeyWithLongestIDWorks(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		job := f.user
		for protocol.MaxDerivedKeyIDBytes-len(job.KeyID) > 100 {
			job = f.deriveUncheckedKey(job, strings.Repeat("n", 40))
		}
		job = f.deriveUncheckedKey(job, strings.Repeat("n", (protocol.MaxDerivedKeyIDBytes-len(job.KeyID)-1)*3/4-9))
		require.InDelta(f, protocol.MaxDerivedKeyIDBytes, len(job.KeyID), 2)
		store := f.newClient(job)
		f.putKeys(store, "a", "a")
		require.Equal(f, http.StatusOK, f.sendS3Request(job, http.MethodGet, "/runs/a"))
		_, err := store.DeriveKey(f.Context(), "step", client.DeriveKeyOptions{Lifetime: time.Hour})
		require.ErrorIs(f, err, client.ErrInvalidArgument)
	})
}

func TestDerivationNeedsEveryNodeUpgraded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store := simcluster.Start(t, simcluster.UseMinRevision).NewClient("admin")
		_, err := store.DeriveKey(t.Context(), "job", client.DeriveKeyOptions{Lifetime: time.Hour})
		require.ErrorContains(t, err, "every node runs v0.5.0")
	})
}

func TestStorageServerAdmitsDerivedKeyAfterRestartWithoutControlGroup(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		validKey, expiredKey := f.deriveKey(f.user, time.Hour), f.deriveKey(f.user, time.Second)
		// The periodic save stores the parent.
		time.Sleep(35 * time.Second)
		for _, node := range f.cluster.ListNodes(config.RoleMetadata)[1:] {
			node.PowerOff()
		}
		time.Sleep(5 * time.Second)
		storage := f.cluster.GetNode("storage-2")
		storage.PowerOff()
		storage.SetClockOffset(-time.Minute)
		require.NoError(f, storage.Start())
		f.requireCode(protocol.Code_PERMISSION_DENIED, f.probeNode(f.newPool(validKey, f.tlsConfig), storage))
		require.ErrorContains(f, f.probeNode(f.newPool(expiredKey, f.tlsConfig), storage), "expired at")
	})
}
