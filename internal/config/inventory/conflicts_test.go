package inventory_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
)

func TestConflictingServersAreRefused(t *testing.T) {
	for expected, change := range map[string]func(*config.Server){
		``:                               func(s *config.Server) { s.Disks = []string{"/data/1", "/data/10"} },
		`rack "rack-1 ", which differ`:   func(s *config.Server) { s.Rack = "rack-1 " },
		`rack "Rack-1", which differ`:    func(s *config.Server) { s.Rack = "Rack-1" },
		`rack "rack_1\u200b", which`:     func(s *config.Server) { s.Rack = "rack_1\u200b" },
		`rack "rack1", which differ`:     func(s *config.Server) { s.Rack = "rack1" },
		`machine "NODE-1", which differ`: func(s *config.Server) { s.Machine = "NODE-1" },
		`name "Node-1", which differ`:    func(s *config.Server) { s.Name = "Node-1" },
		`but in racks "rack-1" and`:      func(s *config.Server) { s.Machine = "node-1" },
		`"rack-0" and "node-0"`: func(s *config.Server) {
			s.Role, s.Machine, s.Rack = "gateway", "node-0", ""
		},
		`"node-3" has none`:         func(s *config.Server) { s.Rack = "" },
		`the address host-1:7400`:   func(s *config.Server) { s.Address = "HOST-1.:07400" },
		`the address host-1:7499`:   func(s *config.Server) { s.Address = "host-1:7401" },
		`the address host-3:7400`:   func(s *config.Server) { s.HTTPAddress = "0.0.0.0:7400" },
		`/a/b of node "node-3" is`:  func(s *config.Server) { s.Disks = []string{"/a/b", "/a/"} },
		`/data of node "node-3" is`: func(s *config.Server) { s.Disks = []string{"/"} },
	} {
		listed := inventory.Inventory{Settings: config.NewDevSettings()}
		listed.Settings.ReplicaCount = 1
		listed.Settings.DataFragments = 1
		listed.Settings.ParityFragments = 1
		listed.Settings.MaxFragmentsPerRack = 1
		for index, role := range []string{"metadata", "storage", "storage", "storage"} {
			listed.Servers = append(listed.Servers, config.Server{
				Name: fmt.Sprint("node-", index), Role: role, Rack: fmt.Sprint("rack-", index), DataDirectory: "/data",
				Address: fmt.Sprintf("host-%d:7400", index), HTTPAddress: "127.0.0.1:7499",
			})
		}
		change(&listed.Servers[3])
		if expected == "" {
			require.NoError(t, listed.Validate())
		} else {
			require.ErrorContains(t, listed.Validate(), expected)
		}
	}
}

func TestSeparatorBetweenDigitsDistinguishesLabels(t *testing.T) {
	listed := inventory.Inventory{Settings: config.NewDevSettings()}
	listed.Settings.ReplicaCount = 1
	listed.Settings.DataFragments = 1
	listed.Settings.ParityFragments = 1
	for index, rack := range []string{"rack-1-11", "rack-11-1", "rack-111"} {
		listed.Servers = append(listed.Servers, config.Server{
			Name: fmt.Sprint("node-", index), Role: "storage", Rack: rack, DataDirectory: "/data",
			Address: fmt.Sprintf("host-%d:7400", index),
		})
	}
	listed.Servers[0].Role = "metadata"
	require.NoError(t, listed.Validate())
}
