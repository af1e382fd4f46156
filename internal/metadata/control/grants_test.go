package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestPrefixGrantNeedsRevision2AndExcludesBucketPermissions(t *testing.T) {
	grant := &protocol.Grant{Bucket: "runs", CanRead: true, PrefixGrant: &protocol.PrefixGrant{CanCreate: true}}
	key := &protocol.AccessKey{Id: "instrument", Secret: testSecret, Grants: []*protocol.Grant{grant}}
	d := newDraft(newMapFixture(t).Delta(0))
	require.ErrorContains(t, d.createKey(key, 1), "has both")
	grant.CanRead = false
	d.Settings.Revision = protocol.Revision1
	require.ErrorContains(t, d.createKey(key, 1), "v0.3.0")
	d.Settings.Revision = protocol.Revision2
	require.NoError(t, d.createKey(key, 1))
}
