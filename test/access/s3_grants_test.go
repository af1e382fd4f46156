package access

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// sendS3Request sends a request without a body, and returns its status.
func (f *fixture) sendS3Request(credential rpc.Credential, method, path string) int {
	getHTTPStatus := f.newHTTPGetter(func(request *http.Request, credential rpc.Credential) {
		request.Method = method
		signRequest(request, credential)
	})
	return getHTTPStatus(f.cluster.ListNodes(config.RoleGateway)[0].Config.Address+path, credential)
}

// Package gateway tests the other operations.
func TestPrefixGrantsLimitS3Operations(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		owner := f.newClient(f.user)
		for index, grant := range []admin.Grant{readGrant, createGrant, writeGrant} {
			credential := f.createKey("restricted", false, grant)
			time.Sleep(revocationDelay)
			for _, prefix := range []string{"seq1/", "seq10/", "seq2/../seq1/"} {
				key := fmt.Sprint(prefix, index)
				f.putKeys(owner, key)
				requireStatus := func(isGranted bool, expected int, method, key string) {
					if !isGranted || (prefix != "seq1/") {
						expected = http.StatusForbidden
					}
					require.Equal(f, expected, f.sendS3Request(credential, method, "/runs/"+key), "%s %s", method, key)
				}
				requireStatus(!grant.CanWrite, http.StatusOK, http.MethodGet, key)
				requireStatus(!grant.CanRead, http.StatusOK, http.MethodPut, key+".new")
				requireStatus(grant.CanWrite, http.StatusOK, http.MethodPut, key)
				requireStatus(grant.CanWrite, http.StatusNoContent, http.MethodDelete, key+"?tagging")
				requireStatus(grant.CanWrite, http.StatusNoContent, http.MethodDelete, key)
			}
		}
	})
}
