package objectio

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Grant allows access to a part of a bucket.
type Grant struct {
	// Bucket is a name, or "*" for every bucket.
	Bucket string
	// Prefix "" covers the bucket, "a/" the keys that begin with it, "a" those and the key "a", and "a*" every key
	// that begins with "a".
	Prefix string
	// CanRead allows reading, listing and watching.
	CanRead bool
	// CanCreate allows reading and adding keys, but no overwrite or delete.
	CanCreate bool
	// CanWrite allows writing and deleting, but no reading.
	CanWrite bool
}

// DeriveKeyOptions are the options of DeriveKey.
type DeriveKeyOptions struct {
	// Lifetime is at least one second. The key also expires with its parent.
	Lifetime time.Duration
	// Grants must be within the parent's. Empty inherits those, without an administrator's rights.
	Grants []Grant
}

// DerivedKey is an access key that expires. It serves in a Config and for S3 like any other.
type DerivedKey struct {
	AccessKey string
	SecretKey string
	ExpiresAt time.Time
}

// DeriveKey returns a key with at most the rights of the client's own, after a server has accepted it. The cluster
// stores nothing about it, so it ends only when it expires or its parent is revoked. name appears in the audit log,
// and need not be unique. A grant that the parent lacks gives ErrUnauthenticated, as does an invalid parent.
func (c *Client) DeriveKey(ctx context.Context, name string, options DeriveKeyOptions) (DerivedKey, error) {
	var key DerivedKey
	derivation, err := newKeyDerivation(name, options)
	if err == nil {
		err = c.RunStep(ctx, ErrUnavailable, func(ctx context.Context) (err error) {
			key, err = c.deriveKey(ctx, derivation, options.Lifetime)
			return err
		})
	}
	if err != nil {
		return DerivedKey{}, WrapError("derive key", "", "", err)
	}
	return key, nil
}

func (c *Client) deriveKey(
	ctx context.Context, derivation *protocol.KeyDerivation, lifetime time.Duration,
) (key DerivedKey, _ error) {
	// The map comes with the cluster's time.
	view, err := c.router.WaitForView(ctx, 0)
	if err == nil {
		err = checkDerivedKeySupport(view)
	}
	if err != nil {
		return key, err
	}
	derivation.ExpiresUnixMs = c.wallClock().Add(lifetime).UnixMilli()
	key.AccessKey, key.SecretKey, err = protocol.DeriveCredential(c.config.AccessKey, c.config.SecretKey, derivation)
	if err != nil {
		return key, err
	}
	key.ExpiresAt = protocol.GetKeyExpiry(key.AccessKey)
	return key, c.verifyDerivedKey(ctx, key)
}

func newKeyDerivation(name string, options DeriveKeyOptions) (*protocol.KeyDerivation, error) {
	if options.Lifetime < time.Second {
		return nil, fmt.Errorf("%w: the lifetime is %s, expected at least 1s", ErrInvalidArgument, options.Lifetime)
	}
	derivation := &protocol.KeyDerivation{Name: name, Nonce: rand.Uint64()}
	for _, grant := range options.Grants {
		record := &protocol.Grant{Bucket: grant.Bucket, PrefixGrant: &protocol.PrefixGrant{
			Prefix: grant.Prefix, CanRead: grant.CanRead, CanCreate: grant.CanCreate, CanWrite: grant.CanWrite,
		}}
		err := clustermap.ValidateGrant(record)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
		}
		derivation.Grants = append(derivation.Grants, record)
	}
	return derivation, nil
}

// checkDerivedKeySupport reports now what a job would otherwise meet later: v0.4.0 calls a derived key unknown.
func checkDerivedKeySupport(view *clustermap.View) error {
	for _, node := range view.Nodes() {
		if (node.State != protocol.State_STATE_REMOVED) && !node.IsDown && (node.Revision < protocol.Revision4) {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"keys can be derived only once every node runs v0.5.0; upgrade node %q", node.Name)
		}
	}
	return nil
}

// verifyDerivedKey authenticates with key, because only servers know the grants of its root key.
func (c *Client) verifyDerivedKey(ctx context.Context, key DerivedKey) error {
	config := c.config
	config.AccessKey, config.SecretKey = key.AccessKey, key.SecretKey
	router, err := config.newRouter(c.logger, "")
	if err != nil {
		return err
	}
	defer router.Close()
	_, err = router.WaitForView(ctx, 0)
	return err
}
