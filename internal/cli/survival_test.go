package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
)

func TestInitPredictsWhatTheLossOfAZoneLeaves(t *testing.T) {
	for expected, shape := range map[string]struct {
		dataCount                       uint32
		storageCount, metadataZoneCount int
	}{
		"yes": {6, 15, 3},
		"reads only, since the other zones could take 8 of a stripe's 9 fragments": {6, 12, 3},
		"no, since one zone may hold more than 3 fragments of a stripe":            {8, 18, 3},
		"no, since a metadata group would lose its majority":                       {6, 15, 2},
	} {
		nodes := inventory.Inventory{Settings: config.NewFleetSettings()}
		nodes.Settings.DataFragments = shape.dataCount
		addServers := func(role string, serverCount, zoneCount int) {
			for index := range serverCount {
				nodes.Servers = append(nodes.Servers,
					config.Server{Name: fmt.Sprint(role, index), Role: role, Zone: fmt.Sprint(index % zoneCount)})
			}
		}
		addServers(config.RoleMetadata, 6, shape.metadataZoneCount)
		addServers(config.RoleStorage, shape.storageCount, 3)
		require.Equal(t, []string{
			"the loss of a zone: " + expected, "reads outlast the loss of 3 storage and 1 metadata machines",
		}, predictSurvival(nodes).ListLines())
	}
}
