package control

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	minSecretBytes, maxSecretBytes = 16, 128
	maxRevokedKeyCount             = 4096
)

// keyIDPattern excludes the separators of S3 credential scopes and of HTTP Basic. An upper bound would take 0.3 ms
// to compile at the start of every command.
var keyIDPattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{3,}$`)

func validateAccessKey(key *protocol.AccessKey) error {
	switch {
	case !keyIDPattern.MatchString(key.GetId()) || (len(key.GetId()) > 128):
		return protocol.Errorf(
			protocol.Code_INVALID_ARGUMENT,
			"access key ID %.80q must have 3 to 128 letters, digits, underscores, dots and hyphens", key.GetId(),
		)
	case key.Id == protocol.NodeKeyID:
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "access key ID %q is reserved", key.Id)
	case len(key.Secret) < minSecretBytes || len(key.Secret) > maxSecretBytes:
		return protocol.Errorf(
			protocol.Code_INVALID_ARGUMENT, "the secret has %d bytes, expected %d to %d", len(key.Secret),
			minSecretBytes, maxSecretBytes,
		)
	case len(key.Name) > maxLabelBytes:
		return protocol.Errorf(
			protocol.Code_INVALID_ARGUMENT, "the access key's name has %d bytes, the limit is %d", len(key.Name),
			maxLabelBytes,
		)
	case len(key.Grants) > MaxGrantsPerKey:
		return protocol.Errorf(
			protocol.Code_INVALID_ARGUMENT, "the access key has %d grants, the limit is %d", len(key.Grants),
			MaxGrantsPerKey,
		)
	}
	for _, grant := range key.Grants {
		err := validateGrant(grant)
		if err != nil {
			return err
		}
	}
	return nil
}

func validateGrant(grant *protocol.Grant) error {
	prefixGrant := grant.PrefixGrant
	prefix := prefixGrant.GetPrefix()
	coversBucket := grant.CanRead || grant.CanWrite
	var problem string
	switch {
	case coversBucket && (prefixGrant != nil):
		problem = "has both prefix_grant and a permission on the whole bucket"
	case !coversBucket && !prefixGrant.GetCanRead() && !prefixGrant.GetCanWrite() && !prefixGrant.GetCanCreate():
		problem = "allows neither read nor write nor create"
	case (len(prefix) > protocol.MaxKeyBytes) || !utf8.ValidString(prefix):
		problem = fmt.Sprintf("has the prefix %.80q, expected at most %d bytes of UTF-8", prefix, protocol.MaxKeyBytes)
	case strings.Contains(strings.TrimSuffix(prefix, "*"), "*"):
		problem = fmt.Sprintf("has the prefix %.80q, but * is allowed only at the end", prefix)
	case grant.Bucket == clustermap.AllBuckets:
		return nil
	default:
		return protocol.ValidateBucketName(grant.Bucket)
	}
	return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "the grant on bucket %.80q %s", grant.Bucket, problem)
}

func (d *draft) findKey(id string) *protocol.AccessKey {
	return findRecord(d.Keys, func(key *protocol.AccessKey) bool { return key.Id == id })
}

func (d *draft) createKey(key *protocol.AccessKey, nowUnixMs int64) error {
	err := validateAccessKey(key)
	if err != nil {
		return err
	}
	created := (&protocol.AccessKey{
		Id: key.Id, Secret: key.Secret, Name: key.Name, IsAdmin: key.IsAdmin, Grants: key.Grants,
	}).CloneVT()
	existing := d.findKey(key.Id)
	if existing != nil {
		created.Epoch = existing.Epoch
		created.CreationEpoch = existing.CreationEpoch
		created.CreatedUnixMs = existing.CreatedUnixMs
		if !created.EqualVT(existing) {
			return protocol.Errorf(
				protocol.Code_ALREADY_EXISTS, "access key ID %q is already in use or revoked", key.Id,
			)
		}
		return nil
	}
	err = d.checkAccessCapacity(created)
	if err != nil {
		return err
	}
	created.CreatedUnixMs = nowUnixMs
	d.Keys = append(d.Keys, created)
	return nil
}

func (d *draft) revokeKey(id string) error {
	key := d.findKey(id)
	if key == nil {
		return protocol.Errorf(protocol.Code_NOT_FOUND, "access key %.80q does not exist", id)
	}
	isOtherAdmin := func(other *protocol.AccessKey) bool { return other != key && other.IsAdmin && !other.IsRevoked }
	if key.IsAdmin && !slices.ContainsFunc(d.Keys, isOtherAdmin) {
		return protocol.Errorf(
			protocol.Code_PRECONDITION_FAILED, "access key %q is the last administrator key; create another one first",
			id,
		)
	}
	if !key.IsRevoked {
		d.pruneRevokedKeys()
		key.IsRevoked = true
		key.Secret = ""
		key.Grants = nil
	}
	return nil
}

// pruneRevokedKeys drops the older half of the revoked keys once there are maxRevokedKeyCount.
func (d *draft) pruneRevokedKeys() {
	var revocationEpochs []uint64
	for _, key := range d.base.Keys {
		if key.IsRevoked {
			revocationEpochs = append(revocationEpochs, key.Epoch)
		}
	}
	if len(revocationEpochs) < maxRevokedKeyCount {
		return
	}
	slices.Sort(revocationEpochs)
	d.PrunedKeyEpoch = revocationEpochs[len(revocationEpochs)-maxRevokedKeyCount/2-1]
}

// checkKeyRequestAge refuses a request that may be a duplicate of one whose key was revoked and dropped since.
func (d *draft) checkKeyRequestAge(request *protocol.CreateKeyRequest) error {
	if (request.KnownEpoch == 0) || (request.KnownEpoch >= d.PrunedKeyEpoch) {
		return nil
	}
	return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
		"the request is based on epoch %d, but keys that were revoked up to epoch %d are forgotten",
		request.KnownEpoch, d.PrunedKeyEpoch)
}
