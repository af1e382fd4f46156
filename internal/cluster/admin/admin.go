// Package admin holds the operator's requests to a cluster: status, consistency check, access keys, drains
// and settings. Each function needs a router with an administrator key or the node key, and retries until ctx ends.
package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// ErrOutcomeUnknown marks the error of a change that may have taken effect.
var ErrOutcomeUnknown = errors.New("the change may have been applied")

// Key is an access key. Secret is set by CreateKey only.
type Key struct {
	ID        string    `json:"access_key"`
	Secret    string    `json:"secret_key,omitempty"`
	Name      string    `json:"name"`
	IsAdmin   bool      `json:"is_admin"`
	IsRevoked bool      `json:"is_revoked"`
	Grants    []Grant   `json:"grants"`
	CreatedAt time.Time `json:"created_at,omitzero"`
}

// Grant allows access to the bucket of a name, or to every bucket with "*".
type Grant struct {
	Bucket string `json:"bucket"`
	// Prefix is as in protocol.PrefixGrant.
	Prefix    string `json:"prefix,omitempty"`
	CanRead   bool   `json:"can_read"`
	CanCreate bool   `json:"can_create,omitempty"`
	CanWrite  bool   `json:"can_write"`
}

// encodeRecord uses the fields that v0.2.0 knows only if they express the grant exactly.
func (g Grant) encodeRecord() *protocol.Grant {
	if (g.Prefix == "") && !g.CanCreate {
		return &protocol.Grant{Bucket: g.Bucket, CanRead: g.CanRead, CanWrite: g.CanWrite}
	}
	return &protocol.Grant{Bucket: g.Bucket, PrefixGrant: &protocol.PrefixGrant{
		Prefix: g.Prefix, CanRead: g.CanRead, CanCreate: g.CanCreate, CanWrite: g.CanWrite,
	}}
}

func convertGrant(record *protocol.Grant) Grant {
	grant := record.PrefixGrant
	if grant == nil {
		return Grant{Bucket: record.Bucket, CanRead: record.CanRead, CanWrite: record.CanWrite}
	}
	return Grant{
		Bucket: record.Bucket, Prefix: grant.Prefix,
		CanRead: grant.CanRead, CanCreate: grant.CanCreate, CanWrite: grant.CanWrite,
	}
}

// CreateKey creates a key with a random ID and secret. When it returns, the router's view holds the key.
func CreateKey(ctx context.Context, router *routing.Router, name string, isAdmin bool, grants []Grant) (Key, error) {
	record := &protocol.AccessKey{Name: name, IsAdmin: isAdmin}
	record.Id, record.Secret = protocol.GenerateCredential()
	for _, grant := range grants {
		record.Grants = append(record.Grants, grant.encodeRecord())
	}
	view, err := router.WaitForView(ctx, 0)
	if err != nil {
		return Key{}, err
	}
	request := &protocol.CreateKeyRequest{Key: record, KnownEpoch: view.Epoch()}
	epoch, err := changeMap(ctx, router, protocol.Method_CREATE_KEY, request)
	if err != nil {
		return Key{}, err
	}
	view, err = router.WaitForView(ctx, epoch)
	if err != nil {
		return Key{}, fmt.Errorf("%w: read the new access key %s: %w", ErrOutcomeUnknown, record.Id, err)
	}
	key := ConvertKey(view.Key(record.Id))
	key.Secret = record.Secret
	return key, nil
}

// ListKeys returns every key, recently revoked ones included, sorted by ID.
func ListKeys(ctx context.Context, router *routing.Router) ([]Key, error) {
	view, err := router.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	// A map always has an administrator key, so one without keys was redacted.
	if len(view.Keys()) == 0 {
		return nil, protocol.Errorf(
			protocol.Code_PERMISSION_DENIED, "listing access keys requires an administrator key",
		)
	}
	var keys []Key
	for _, record := range view.Keys() {
		keys = append(keys, ConvertKey(record))
	}
	return keys, nil
}

// ConvertKey returns a map record without its secret.
func ConvertKey(record *protocol.AccessKey) Key {
	key := Key{
		ID: record.Id, Name: record.Name, IsAdmin: record.IsAdmin, IsRevoked: record.IsRevoked, Grants: []Grant{},
	}
	if record.CreatedUnixMs != 0 {
		key.CreatedAt = time.UnixMilli(record.CreatedUnixMs).UTC()
	}
	for _, grant := range record.Grants {
		key.Grants = append(key.Grants, convertGrant(grant))
	}
	return key
}

// RevokeKey returns once the revocation is in the map. Each node closes the key's connections when it receives that
// map; see WaitForRevocation. A caller that revokes its own key may lose its connection before the reply.
func RevokeKey(ctx context.Context, router *routing.Router, id string) error {
	_, err := changeMap(ctx, router, protocol.Method_REVOKE_KEY, &protocol.RevokeKeyRequest{Id: id})
	return err
}

// UpdateSettings passes a copy of the present settings to modify, stores the result even if equal, and returns it.
// If another update comes in between, it calls modify again, which must therefore set only what it means to change.
func UpdateSettings(
	ctx context.Context, router *routing.Router, modify func(*protocol.Settings),
) (*protocol.Settings, error) {
	return UpdateSettingsWithForce(ctx, router, false, modify)
}

// UpdateSettingsWithForce is UpdateSettings with UpdateSettingsRequest.is_forced.
func UpdateSettingsWithForce(
	ctx context.Context, router *routing.Router, isForced bool, modify func(*protocol.Settings),
) (*protocol.Settings, error) {
	var refusedEpoch uint64
	var refusal error
	for {
		view, err := router.Refresh(ctx)
		if err != nil {
			return nil, errors.Join(err, refusal)
		}
		current := view.Settings()
		// A refusal without a concurrent update has another cause, such as the size of the map.
		if refusal != nil && current.Epoch == refusedEpoch {
			return nil, refusal
		}
		settings := current.CloneVT()
		modify(settings)
		// A leader of v0.4.0 would store the field without any check.
		err = current.CheckObjectLayoutRevision(settings.ObjectLayout)
		if err != nil {
			return nil, err
		}
		startsRecoding := settings.RecodesAllBuckets && !current.RecodesAllBuckets
		if startsRecoding && (current.GetEffectiveRevision() < protocol.Revision4) {
			return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "re-coding needs v0.5.0 on every node")
		}
		settings.Epoch = current.Epoch
		request := &protocol.UpdateSettingsRequest{Settings: settings, IsForced: isForced}
		_, err = changeMap(ctx, router, protocol.Method_UPDATE_SETTINGS, request)
		if err == nil {
			return settings, nil
		}
		// An unanswered try may have been applied, and its repetition would undo the other update.
		if errors.Is(err, ErrOutcomeUnknown) || (protocol.GetCode(err) != protocol.Code_PRECONDITION_FAILED) {
			return nil, err
		}
		refusal = err
		refusedEpoch = current.Epoch
	}
}

func changeMap(
	ctx context.Context, router *routing.Router, method protocol.Method, request rpc.Message,
) (epoch uint64, err error) {
	change := new(protocol.MapChange)
	err = router.CallGroup(
		ctx, protocol.ControlGroupID, rpc.Request{Method: method, Message: request, Response: change},
	)
	if err != nil && routing.MayHaveTakenEffect(err) {
		return 0, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return change.Epoch, err
}
