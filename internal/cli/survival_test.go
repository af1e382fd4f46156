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

func TestInitNamesWhatStopsTheCluster(t *testing.T) {
	for _, testCase := range []struct {
		dataCount, rackLimit        uint32
		storageRacks, metadataRacks string
		expectedLine                string
	}{
		{2, 2, "aaaabbbb", "abb", `the loss of a rack: no, since a metadata group would lose its majority without ` +
			`"b"; reads outlast any other`},
		{2, 2, "aaaabbbb", "aaabbb", `the loss of a rack: no, since a metadata group would lose its majority without ` +
			`"a"; reads outlast any other`},
		{2, 2, "aaaabbbb", "abc", "the loss of a rack: reads only, since the other racks could take 2 of a stripe's " +
			"4 fragments"},
		{2, 2, "aaaabbbb", "abc", "without a rack, a restarted metadata server is not ready: it needs 6 of the 8 " +
			"witnesses"},
		{2, 2, "aaaabbb", "abc", `the loss of a rack: no, since the witnesses would lose their quorum without "a"; ` +
			"reads outlast any other"},
		{2, 2, "aaabbb", "abc", "the loss of a rack: no, since the witnesses would lose their quorum"},
		{1, 0, "abc", "xyz", "every request stops without 2 storage machines: it needs 2 of the 3 witnesses, " +
			"and 3 work"},
		{2, 0, "abcd", "xyz", "without 2 storage machines, a restarted metadata server is not ready: it needs 3 of " +
			"the 4 witnesses"},
	} {
		nodes := inventory.Inventory{Settings: config.NewFleetSettings()}
		nodes.Settings.DataFragments = testCase.dataCount
		nodes.Settings.ParityFragments = 2
		nodes.Settings.MaxFragmentsPerRack = testCase.rackLimit
		for role, racks := range map[string]string{
			config.RoleStorage: testCase.storageRacks, config.RoleMetadata: testCase.metadataRacks,
		} {
			for index, rack := range racks {
				server := config.Server{Name: fmt.Sprint(role, index), Role: role, Rack: string(rack)}
				nodes.Servers = append(nodes.Servers, server)
			}
		}
		require.Contains(t, predictSurvival(nodes).ListLines(), testCase.expectedLine)
	}
}
