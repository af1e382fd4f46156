package main

import (
	"context"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// waitForLostDisk returns as soon as the cluster map has a lost disk or node.
func waitForLostDisk(ctx context.Context, clientConfig client.Config) error {
	router, err := config.Client(clientConfig).NewRouter(nil)
	if err != nil {
		return err
	}
	defer router.Close()
	for {
		view, err := router.Refresh(ctx)
		if err != nil {
			return err
		}
		hasLostDisk := slices.ContainsFunc(view.Disks(), func(disk *protocol.Disk) bool {
			const lost = protocol.State_STATE_LOST
			return (disk.State == lost) || (view.NodeByDisk(disk.Id).GetState() == lost)
		})
		if hasLostDisk {
			return nil
		}
		time.Sleep(10 * time.Millisecond)
	}
}
