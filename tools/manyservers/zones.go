package main

// This file has the phases in which a whole zone fails.

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cli/supervisor"
	"github.com/curlew-genomics/cpstore/internal/config"
)

const (
	// zonePhasePrefix begins the names of the phases that need --zones.
	zonePhasePrefix = "zone-"
	// partitionPhase also needs root, to give the servers a group.
	partitionPhase = "zone-partition"
)

// listLeaderZone returns the servers in the zone of the control leader, whose loss delays the new map the longest.
func (c *cluster) listLeaderZone(ctx context.Context) ([]config.Server, error) {
	status, err := c.getStatus(ctx)
	if err != nil {
		return nil, err
	}
	servers := c.inventory.Servers
	index := slices.IndexFunc(servers, func(server config.Server) bool { return server.Name == status.ControlLeader })
	if (index < 0) || !status.Survival.Zone.KeepsWrites {
		return nil, fmt.Errorf("the control leader is %q, and the survival of a zone's loss is %q",
			status.ControlLeader, status.Survival.Zone)
	}
	return slices.DeleteFunc(slices.Clone(servers), func(server config.Server) bool {
		return server.Zone != servers[index].Zone
	}), nil
}

// runZoneOutage has a zone fail for one steady period, and waits until the stripes of that period are spread.
func (c *cluster) runZoneOutage(ctx context.Context, result figures, inject, undo func([]config.Server) error) error {
	err := c.waitForHealth(ctx)
	if err != nil {
		return err
	}
	servers, err := c.listLeaderZone(ctx)
	if err != nil {
		return err
	}
	result["server_count"] = len(servers)
	err = cmp.Or(inject(servers), c.runSteadyPeriod(ctx, result))
	status, statusError := c.getStatus(ctx)
	result["concentrated_stripe_count"] = status.Survival.ConcentratedStripeCount
	startTime := time.Now()
	err = cmp.Or(err, statusError, undo(servers), c.waitForHealth(ctx))
	result["healthy_seconds"] = measureSecondsSince(startTime)
	return err
}

func (c *cluster) killZone(ctx context.Context, result figures) error {
	kill := func(servers []config.Server) error {
		c.stopServers(servers, (*supervisor.Process).Kill)
		return nil
	}
	return c.runZoneOutage(ctx, result, kill, func(servers []config.Server) error {
		return c.startServers(ctx, servers)
	})
}

func (c *cluster) pauseZone(ctx context.Context, result figures) error {
	newSender := func(signal syscall.Signal) func([]config.Server) error {
		return func(servers []config.Server) error {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			for _, server := range servers {
				c.processes[server.Name].Signal(signal)
			}
			return nil
		}
	}
	return c.runZoneOutage(ctx, result, newSender(syscall.SIGSTOP), newSender(syscall.SIGCONT))
}

// cutOffZone drops the packets from the zone's servers and to their ports, in the tool's own namespace.
// All servers share one address, so a packet from the zone is recognized by the group that owns its socket.
func (c *cluster) cutOffZone(ctx context.Context, result figures) error {
	runNft := func(script string) error {
		command := exec.CommandContext(ctx, "nft", "-f", "-")
		command.Stdin = strings.NewReader(script)
		output, err := command.CombinedOutput()
		if err != nil {
			return fmt.Errorf("run nft(8): %w: %s", err, output)
		}
		return nil
	}
	dropPackets := func(servers []config.Server) error {
		var ports []string
		for _, server := range servers {
			ports = append(ports, strings.TrimPrefix(server.Address, serverHost+":"))
		}
		return runNft(fmt.Sprintf("table ip zone { chain output { type filter hook output priority 0; "+
			"meta skgid %d drop; tcp dport { %s } drop; }; }", c.getGroupID(servers[0]), strings.Join(ports, ", ")))
	}
	return c.runZoneOutage(ctx, result, dropPackets, func([]config.Server) error {
		return runNft("delete table ip zone")
	})
}

// getGroupID returns a group ID that only the servers of one zone have.
func (c *cluster) getGroupID(server config.Server) int {
	const firstGroupID = 50_000
	return firstGroupID + slices.IndexFunc(c.inventory.Servers, func(other config.Server) bool {
		return other.Zone == server.Zone
	})
}
