package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestConflictingZonesAreRefused(t *testing.T) {
	first := config.Server{Name: "first", Role: config.RoleStorage, Rack: "rack-1", Zone: "room-a"}
	for expectedError, second := range map[string]config.Server{
		`"second" has none`:    {Name: "second", Role: config.RoleMetadata, Rack: "rack-2"},
		"need different names": {Name: "second", Role: config.RoleStorage, Rack: "rack-1", Zone: "room-b"},
		"differ only in case":  {Name: "second", Role: config.RoleStorage, Rack: "rack-2", Zone: "Room A"},
	} {
		require.ErrorContains(t, Inventory{Servers: []config.Server{first, second}}.checkConflicts(), expectedError)
	}
	require.NoError(t, Inventory{Servers: []config.Server{first, {Name: "s3", Role: config.RoleGateway}}}.checkZones())
}
