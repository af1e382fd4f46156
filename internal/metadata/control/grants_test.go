package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestPrefixGrantExcludesBucketPermissions(t *testing.T) {
	grant := &protocol.Grant{Bucket: "runs", CanRead: true, PrefixGrant: &protocol.PrefixGrant{CanCreate: true}}
	key := &protocol.AccessKey{Id: "instrument", Secret: testSecret, Grants: []*protocol.Grant{grant}}
	d := newDraft(newMapFixture(t).Delta(0))
	require.ErrorContains(t, d.createKey(key, 1), "has both")
	grant.CanRead = false
	require.NoError(t, d.createKey(key, 1))
}
