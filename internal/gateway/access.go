package gateway

import (
	"net/http"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// authenticate verifies the request's signature, and sets authorization and chunkSigner.
func (c *call) authenticate() error {
	var err error
	if c.isFormUpload() {
		c.authorization, err = c.parseForm()
	} else {
		c.authorization, err = sigv4.Parse(c.request, c.query)
	}
	if err != nil {
		return err
	}
	c.authorization.HostBucket = c.getHostBucket()
	key, err := c.findAccessKey()
	if err != nil {
		return err
	}
	checkErr := c.newClockCheck().checkOwnClock()
	if checkErr != nil {
		return checkErr
	}
	c.chunkSigner, err = c.verifier.Verify(c.request, c.query, c.authorization, key.Secret, c.WallClock())
	if err != nil {
		return err
	}
	if c.form != nil {
		return c.acceptForm()
	}
	return c.restoreHeaders()
}

// restoreHeaders moves back the headers that a presigner has put into the query, so that they are obeyed or refused.
func (r *s3Request) restoreHeaders() error {
	header := r.authorization.ExtractHeaders(r.query)
	removePlaceholderChecksum(header)
	for name, values := range header {
		if !isToken(name) {
			return apierror.InvalidArgument.Errorf("the query parameter %.64q is not a valid header name", name)
		}
		r.request.Header[name] = values
	}
	return nil
}

// removePlaceholderChecksum drops the checksum of an empty body that the JavaScript SDK computes when it
// presigns an upload, whose body it does not know. A checksum from the caller has no x-amz-sdk-checksum-algorithm.
func removePlaceholderChecksum(header http.Header) {
	algorithm := digest.FindAlgorithm(header.Get("X-Amz-Sdk-Checksum-Algorithm"))
	if (algorithm != nil) && (header.Get(algorithm.Header) == digest.Encode(algorithm.New().Sum(nil))) {
		header.Del(algorithm.Header)
		header.Del("X-Amz-Sdk-Checksum-Algorithm")
	}
}

// findAccessKey returns the unrevoked key that the request names. The node credential is not an access key.
func (c *call) findAccessKey() (*protocol.AccessKey, error) {
	keyID := c.authorization.AccessKey
	view := c.Router.View()
	if keyID != protocol.NodeKeyID && (view == nil || view.Key(keyID) == nil) {
		// The key may be newer than the cached map, which GetSecrets refreshes.
		_, err := c.Router.GetSecrets(c.ctx, keyID)
		if protocol.FindUnformedClusterError(err) != nil {
			return nil, apierror.ServiceUnavailable.Errorf("%v", err)
		}
		if (err != nil) && (protocol.GetCode(err) != protocol.Code_UNAUTHENTICATED) {
			return nil, apierror.ServiceUnavailable.Errorf(
				"the access key is not cached and the cluster map is unavailable",
			)
		}
	}
	view = c.Router.View()
	if view != nil {
		key := view.Key(keyID)
		if key != nil && !key.IsRevoked && key.Secret != "" {
			return key, nil
		}
	}
	return nil, errInvalidAccessKey
}

// errInvalidAccessKey omits the key's ID, in case the client sent its secret in that field.
var errInvalidAccessKey = apierror.InvalidAccessKeyID.Errorf("the access key does not exist or is revoked")

// authorizeOperation checks operation.permission.
func (c *call) authorizeOperation() error {
	switch {
	case c.authorization.IsVersion2URL() && slices.Contains(c.operation.parameters, "prefix"):
		return apierror.AccessDenied.Errorf(
			"a presigned URL for %s needs Signature Version 4, because Version 2 does not sign prefix",
			c.operation.name)
	case c.operation.permission == 0:
		return nil
	case c.key == "":
		return c.grants.authorize(c.bucket, c.operation.permission, clustermap.RequireAnyKey(c.query.Get("prefix")))
	}
	return c.grants.authorize(c.bucket, c.operation.permission, clustermap.RequireKey(c.key))
}

// newCaller describes the client to the metadata servers, which apply its grants and name it in the audit log.
func (r *s3Request) newCaller() *protocol.Caller {
	// A proxy may forward any text as the address.
	const maxAddressBytes = 64
	host := r.getClientHost()
	address := strings.ToValidUTF8(host[:min(len(host), maxAddressBytes)], "?")
	caller := &protocol.Caller{Address: address, Interface: protocol.Interface_INTERFACE_S3}
	if r.authorization == nil {
		return caller
	}
	caller.KeyId = r.authorization.AccessKey
	if r.form != nil {
		caller.Interface = protocol.Interface_INTERFACE_S3_FORM
	} else if r.authorization.IsPresigned {
		caller.Interface = protocol.Interface_INTERFACE_S3_PRESIGNED
	}
	return caller
}
