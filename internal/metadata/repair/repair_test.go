package repair_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func isDegraded(status *admin.Status) bool { return status.DegradedStripeCount > 0 }

func (f *fixture) killStorageNodes(numbers ...int) {
	for _, number := range numbers {
		f.getStorageNode(number).Kill()
	}
}

func (f *fixture) getRepairedCount() uint64 {
	time.Sleep(5 * time.Second) // Reports travel in heartbeats.
	return f.waitForStatus(time.Minute, func(*admin.Status) bool { return true }).Repair.RepairedFragmentCount
}

func TestObjectsSurviveLossRepairAndSecondLoss(t *testing.T) {
	useDefaultTimers := func(options *simcluster.Options) {
		defaults := config.NewDevSettings()
		options.Settings.RepairDelay = defaults.RepairDelay
		options.Settings.ReadLease = defaults.ReadLease
	}
	runWithCluster(t, useDefaultTimers, func(_ *testing.T, f *fixture) {
		f.putObject("two stripes", 17<<20)
		f.killStorageNodes(1, 2)
		f.waitForStatus(time.Minute, isDegraded)
		f.waitUntilRepaired(11 * time.Minute)
		f.killStorageNodes(3, 4)
		f.requireReadable()
	})
}

func TestLossBeyondParityFailsClearlyAndRecovers(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, f *fixture) {
		f.killStorageNodes(1, 2, 3)
		time.Sleep(2 * repairDelay)
		result := f.checkCluster(false)
		require.NotZero(t, result.UnreadableObjectCount)
		f.waitForStatus(time.Minute, func(status *admin.Status) bool {
			return status.UnreadableStripeCount == result.UnreadableObjectCount
		})
		for key := range f.objects {
			err := f.readObject(key)
			if slices.Contains(result.UnreadableObjects, bucket+"/"+key) {
				require.ErrorIs(t, err, client.ErrUnreadable)
			} else {
				require.NoError(t, err)
			}
		}
		// One server suffices to read, and to rebuild what the other two held.
		require.NoError(t, f.getStorageNode(1).Start())
		f.waitUntilRepaired(time.Minute)
		f.requireReadable()
	})
}

func TestBriefOutageTriggersNoRebuild(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, f *fixture) {
		f.killStorageNodes(1)
		degradedCount := f.checkCluster(false).DegradedStripeCount
		require.NotZero(t, degradedCount)
		f.waitForStatus(repairDelay/2, func(status *admin.Status) bool {
			return status.DegradedStripeCount == degradedCount
		})
		require.NoError(t, f.getStorageNode(1).Start())
		time.Sleep(2 * repairDelay)
		f.waitUntilRepaired(time.Second)
		require.Zero(t, f.getRepairedCount())
	})
}

func TestRepairWaitsForValidTargetAndSurvivesLeaderChange(t *testing.T) {
	runWithCluster(t, func(options *simcluster.Options) { options.StorageCount = 6 }, func(t *testing.T, f *fixture) {
		f.killStorageNodes(1)
		time.Sleep(2 * repairDelay)
		require.Zero(t, f.getRepairedCount(), "no server may hold two fragments of a stripe")
		f.GetLeader(0).Kill()
		f.waitForStatus(time.Minute, func(status *admin.Status) bool {
			return status.DegradedStripeCount == objectCount
		})
		f.AddNode(config.RoleStorage)
		f.waitUntilRepaired(time.Minute)
	})
}

func TestLeastRedundantStripesAreRepairedFirst(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.ShardCount = 1
		options.StorageCount = 10
	}
	runWithCluster(t, configure, func(_ *testing.T, f *fixture) {
		f.putObjects("more", 60)
		f.requireRepairInOrderOfRedundancy()
	})
}

func (f *fixture) requireRepairInOrderOfRedundancy() {
	f.Network.SetDefaultDelay(5 * time.Millisecond)
	f.killStorageNodes(1, 2)
	f.waitUntilRepaired(2 * repairDelay)
	repairTimes := map[int][]int64{}
	for key := range f.objects {
		replacements := f.lookUpStripe(key).Replacements
		if len(replacements) > 0 {
			repairTimes[len(replacements)] = append(
				repairTimes[len(replacements)], protocol.AttemptID(replacements[0].AttemptId).UnixMilli(),
			)
		}
	}
	require.Less(f.t, slices.Max(repairTimes[2]), slices.Min(repairTimes[1]))
}

func TestDrainMovesVersionsUploadsAndGarbage(t *testing.T) {
	runWithCluster(t, func(options *simcluster.Options) { options.StorageCount = 6 }, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		partContent := testutil.GenerateBytes(objectBytes)
		upload, err := f.store.CreateUpload(ctx, bucket, "upload", client.UploadOptions{})
		require.NoError(t, err)
		staged, err := f.store.StagePart(
			ctx, bucket, "upload", upload.UploadID, 1, bytes.NewReader(partContent), client.PartOptions{},
		)
		require.NoError(t, err)
		part, err := staged.Finish(ctx, client.CommitOptions{})
		require.NoError(t, err)
		oldContent := f.objects["object-0"]
		reader, err := f.store.Get(ctx, bucket, "object-0", client.GetOptions{})
		require.NoError(t, err)
		defer reader.Close()
		f.putObject("object-0", objectBytes)

		f.AddNode(config.RoleStorage)
		f.WaitUntilReady()
		require.NoError(t, admin.DrainNode(ctx, f.router, "storage-1"))
		time.Sleep(readLease)
		require.Contains(t, f.getFragmentCounts(), "storage-1", "readers may still use the old copies")
		f.waitForStatus(time.Minute, func(status *admin.Status) bool {
			return !slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool {
				return node.Name == "storage-1"
			})
		})
		f.killStorageNodes(1, 2, 3)

		content, err := io.ReadAll(io.NewSectionReader(reader, 0, objectBytes))
		require.NoError(t, err)
		require.True(t, bytes.Equal(oldContent, content))
		_, err = f.store.CompleteUpload(
			ctx, bucket, "upload", upload.UploadID, []client.PartInfo{part}, client.CompleteOptions{},
		)
		require.NoError(t, err)
		f.objects["upload"] = partContent
		f.requireReadable()
	})
}

func TestAddedServerReceivesItsShareOnce(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects("more", 260)
		name := f.AddNode(config.RoleStorage).Config.Name
		time.Sleep(5 * repairDelay)
		counts := f.getFragmentCounts()
		share := float64(6*len(f.objects)) / 9
		require.InDelta(t, share, counts[name], 0.15*share)
		result := f.checkCluster(false)
		require.Equal(
			t, []uint64{0, 0, 6 * result.ObjectCount},
			[]uint64{result.DegradedStripeCount, result.OrphanFragmentCount, result.FragmentCount},
		)
		time.Sleep(2 * repairDelay)
		require.Equal(t, counts, f.getFragmentCounts())
		f.requireReadable()
	})
}

func TestEmptiedDiskIsRefilledWithoutDelay(t *testing.T) {
	runWithCluster(t, func(options *simcluster.Options) { options.StorageCount = 6 }, func(t *testing.T, f *fixture) {
		f.getStorageNode(1).ReplaceDisk(filesystem.NewMemory())
		require.NoError(t, f.getStorageNode(1).Start())
		f.waitUntilRepaired(repairDelay / 2)
		f.killStorageNodes(2, 3)
		f.requireReadable()
	})
}

func TestRolledBackDiskIsAuditedPromptly(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.StorageCount = 6
		options.Settings.RepairDelay.Duration = time.Hour
	}
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute) // The audit after the first election has ended.
		oldDisk := f.getStorageNode(1).GetFileSystem().Clone()
		f.putObjects("later", objectCount)
		f.getStorageNode(1).ReplaceDisk(oldDisk)
		require.NoError(t, f.getStorageNode(1).Start())
		f.waitUntilRepaired(time.Minute)
		require.EqualValues(t, objectCount, f.getRepairedCount())
		f.killStorageNodes(2, 3)
		f.requireReadable()
	})
}

func TestFlippedBitIsRepaired(t *testing.T) {
	for name, discover := range map[string]func(*fixture){
		"after a read": func(f *fixture) {
			// A read of the whole object takes any k fragments, but this range needs the damaged one.
			options := client.GetOptions{Range: &client.Range{Length: 64}}
			reader, err := f.store.Get(f.t.Context(), bucket, "object-0", options)
			require.NoError(f.t, err)
			defer reader.Close()
			content, err := io.ReadAll(reader)
			require.NoError(f.t, err)
			require.Equal(f.t, f.objects["object-0"][:64], content)
			f.requireReadable()
		},
		"after a check and the disk's report": func(f *fixture) {
			require.EqualValues(f.t, 1, f.checkCluster(true).DegradedStripeCount)
			time.Sleep(repairDelay)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, nil, func(t *testing.T, f *fixture) {
				time.Sleep(10 * time.Second)
				f.flipBit("object-0")
				discover(f)
				require.EqualValues(t, 1, f.getRepairedCount())
				require.Zero(t, f.checkCluster(true).DegradedStripeCount)
			})
		})
	}
}

func (f *fixture) lookUpStripe(key string) *protocol.Stripe {
	return f.LookUpSpans(f.router, bucket, key)[0].Stripe
}

func TestReportsAreAuthorizedAndVerified(t *testing.T) {
	runWithCluster(t, func(options *simcluster.Options) {
		options.Settings.ShardCount = 1
	}, func(t *testing.T, f *fixture) {
		stripe := f.lookUpStripe("object-0")
		fragmentID := stripe.FragmentID(0)
		report := rpc.Request{
			Method:  protocol.Method_REPORT_FRAGMENTS,
			Message: &protocol.ReportFragmentsRequest{DiskId: stripe.DiskIds[0], FragmentIds: fragmentID[:]},
		}
		require.NoError(t, f.router.CallGroup(t.Context(), 0, report))
		require.Zero(t, f.getRepairedCount(), "the fragment is intact")

		key, err := admin.CreateKey(
			t.Context(), f.router, "other", false, []admin.Grant{{Bucket: "other", CanRead: true}},
		)
		require.NoError(t, err)
		clientConfig := f.NewClientConfig("other")
		clientConfig.AccessKey = key.ID
		clientConfig.SecretKey = key.Secret
		router, err := config.Client(clientConfig).NewRouter(nil)
		require.NoError(t, err)
		defer router.Close()
		for _, request := range []rpc.Request{
			report, {Method: protocol.Method_CHECK_SHARD, Message: &protocol.CheckShardRequest{}},
		} {
			require.Equal(
				t, protocol.Code_PERMISSION_DENIED, protocol.GetCode(router.CallGroup(t.Context(), 0, request)),
			)
		}
	})
}

func TestCheckIgnoresFragmentsReclaimedWhileItRuns(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.StorageCount = 6
		options.Settings.ShardCount = 1
		options.Settings.ReadLease.Duration = time.Second
	}
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		// Verifying 256 objects takes four requests per disk, and the deletes overtake the last ones.
		f.putObjects("more", 256-objectCount)
		leaderName := f.GetLeader(0).Config.Name
		for _, node := range f.ListNodes(config.RoleStorage) {
			f.Network.SetDelay(node.Config.Name, leaderName, 1500*time.Millisecond)
		}
		var check errgroup.Group
		response := &protocol.CheckShardResponse{}
		start := time.Now()
		check.Go(func() error {
			return f.router.CallGroup(t.Context(), 0, rpc.Request{
				Method: protocol.Method_CHECK_SHARD, Message: &protocol.CheckShardRequest{VerifyData: true},
				Response: response,
			})
		})
		time.Sleep(100 * time.Millisecond)
		for key := range f.objects {
			_, err := f.store.Delete(t.Context(), bucket, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
		require.NoError(t, check.Wait())
		require.GreaterOrEqual(
			t, time.Since(start), 4*1500*time.Millisecond, "the check must have scanned the stripes before the deletes",
		)
		require.Zero(t, response.DegradedStripeCount)
	})
}

func TestRepairProceedsUnderWrongLeaderClock(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.StageTimeout.Duration = 10 * time.Second
		options.Settings.WriteIDRetention.Duration = 20 * time.Second
	}
	runWithCluster(t, configure, func(_ *testing.T, f *fixture) {
		time.Sleep(time.Minute) // The horizon has passed the objects' IDs.
		for _, node := range f.ListNodes(config.RoleMetadata) {
			node.SetClockOffset(-time.Hour)
		}
		f.killStorageNodes(1)
		f.waitUntilRepaired(2 * repairDelay)
	})
}

// The other server on the lost one's machine is a valid target for every stripe, so
// random targets would give it more than its share, and the repair would wait for it.
func TestRepairDoesNotQueueOnOneServer(t *testing.T) {
	const serverCount, fragmentBytes = 14, 64 << 10
	configure := func(options *simcluster.Options) {
		options.StorageCount = serverCount
		options.Settings.RepairRate = fragmentBytes
		serverIndex := 0
		options.ConfigureServer = func(server *config.Server) {
			if server.Role == config.RoleStorage {
				server.Machine = fmt.Sprint("machine-", serverIndex/2)
				serverIndex++
			}
		}
	}
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		f.putObjects("more", 1400)
		f.killStorageNodes(1)
		f.waitUntilRepaired(20 * repairDelay)
		totalCount := 0
		siblingCount := 0
		for key := range f.objects {
			stripe := f.lookUpStripe(key)
			for _, replacement := range stripe.Replacements {
				totalCount++
				view := f.router.View()
				if view.NodeByDisk(stripe.DiskIds[replacement.FragmentIndex]).Name == "storage-2" {
					siblingCount++
				}
			}
		}
		// A fair share is 1/13; random targets give the sibling about 1/5.
		require.Less(t, siblingCount, totalCount/8)
	})
}

func TestCommitAfterTheAuditOfARolledBackDiskIsRepaired(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.StorageCount = 6
		options.Settings.RepairDelay.Duration = time.Hour
	}
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		oldDisk := f.getStorageNode(1).GetFileSystem().Clone()
		f.objects["late"] = testutil.GenerateBytes(objectBytes)
		staged, err := f.store.Stage(
			t.Context(), bucket, "late", bytes.NewReader(f.objects["late"]), client.PutOptions{},
		)
		require.NoError(t, err)
		f.getStorageNode(1).ReplaceDisk(oldDisk)
		require.NoError(t, f.getStorageNode(1).Start())
		time.Sleep(2 * time.Minute)
		_, err = staged.Commit(t.Context(), client.CommitOptions{})
		require.NoError(t, err)
		time.Sleep(10 * time.Minute)
		require.EqualValues(t, 1, f.getRepairedCount())
	})
}

// listStagedStripe returns the first stripe of an open upload's first part.
func (f *fixture) listStagedStripe(key, uploadID string) *protocol.Stripe {
	view, err := f.router.Refresh(f.t.Context())
	require.NoError(f.t, err)
	request := &protocol.ListPartsRequest{
		BucketId: view.BucketByName(bucket).Id, Key: key, Limit: 1, AcceptsSpans: true,
	}
	request.UploadId, err = hex.DecodeString(strings.ReplaceAll(uploadID, "-", ""))
	require.NoError(f.t, err)
	listParts := func() *protocol.ListPartsResponse {
		response := &protocol.ListPartsResponse{}
		call := rpc.Request{Method: protocol.Method_LIST_PARTS, Message: request, Response: response}
		shardID := protocol.ComputeShardID(request.BucketId, key, view.Settings().ShardCount)
		require.NoError(f.t, f.router.CallGroup(f.t.Context(), shardID, call))
		return response
	}
	request.PartId = listParts().Parts[0].PartId
	return protocol.DecodeLocations(listParts())[0].Stripe
}

// An operator takes the next disk out after a clean check, so the check must cover what is not visible yet.
func TestCheckCoversOpenUploads(t *testing.T) {
	runWithCluster(t, nil, func(t *testing.T, f *fixture) {
		upload, err := f.store.CreateUpload(t.Context(), bucket, "upload", client.UploadOptions{})
		require.NoError(t, err)
		f.objects["upload"] = testutil.GenerateBytes(objectBytes)
		staged, err := f.store.StagePart(
			t.Context(), bucket, "upload", upload.UploadID, 1, bytes.NewReader(f.objects["upload"]),
			client.PartOptions{},
		)
		require.NoError(t, err)
		_, err = staged.Finish(t.Context(), client.CommitOptions{})
		require.NoError(t, err)
		f.FlipFragmentBit(f.router, f.listStagedStripe("upload", upload.UploadID), 0)
		result := f.checkCluster(true)
		require.EqualValues(t, objectCount, result.ObjectCount)
		require.EqualValues(t, 1, result.DegradedStripeCount)
		delete(f.objects, "upload")
		f.waitUntilRepaired(5 * time.Minute)
		require.Zero(t, f.checkCluster(true).DegradedStripeCount)
	})
}

func TestRebalanceWithoutValidMoveBacksOff(t *testing.T) {
	// Every stripe has a fragment on each server, so the first server's disks stay emptier than the others.
	const cycleInterval, cycleCount = 10 * time.Second, 16
	configure := func(options *simcluster.Options) {
		options.StorageCount = 6
		options.ConfigureServer = func(server *config.Server) {
			if server.Name == "storage-1" {
				server.Disks = nil
				for index := range 12 {
					server.Disks = append(server.Disks, fmt.Sprint(simcluster.DataDirectory, "/disk-", index))
				}
			}
		}
		options.Settings.RepairDelay.Duration = cycleInterval
	}
	runWithCluster(t, configure, func(t *testing.T, f *fixture) {
		time.Sleep(cycleCount*cycleInterval + time.Second)
		scannedCount := f.sumRepairMetric("scanned_stripes")
		require.NotZero(t, scannedCount)
		require.Less(t, scannedCount, cycleCount*objectCount)

		added := f.AddNode(config.RoleStorage)
		time.Sleep(3 * cycleInterval)
		require.NotZero(t, f.countReferences(added.Config.Name))
	})
}
