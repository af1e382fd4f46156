package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/membership"
)

// RecoverMetadata makes a stopped metadata server the only voter of every group, with the newest replicas
// in its own data directory and in otherDirectories. See membership.Recover.
func RecoverMetadata(
	ctx context.Context, nodeConfig config.Node, otherDirectories []string, environment Environment,
	retiredNames ...string,
) (err error) {
	if nodeConfig.Role != config.RoleMetadata {
		return fmt.Errorf("node %s has role %s, expected %s", nodeConfig.Name, nodeConfig.Role, config.RoleMetadata)
	}
	if environment.WallClock == nil {
		environment.WallClock = time.Now
	}
	n := &Node{config: nodeConfig, environment: environment, cancel: func(error) {}}
	defer func() { err = errors.Join(err, n.Close()) }()
	directories := append([]string{nodeConfig.DataDirectory}, otherDirectories...)
	for _, directory := range directories {
		if err := n.lockDirectory(directory); err != nil {
			return err
		}
	}
	return membership.Recover(ctx, membership.RecoveryOptions{
		Node: nodeConfig.ToProto(), Directory: nodeConfig.DataDirectory, SourceDirectories: directories,
		FS: environment.FS, ClusterID: nodeConfig.ClusterID, Logger: environment.Logger, Time: environment.WallClock(),
		RetiredNames: retiredNames,
	})
}
