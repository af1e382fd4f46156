package gateway_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (f *fixture) overwriteSmallKey(fill byte) {
	f.withUserAgent("writer").put("/runs/key", append(make([]byte, 999), fill))
}

func (f *fixture) restartMetadataServers() {
	for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
		node.Kill()
	}
	for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
		require.NoError(f, node.Start())
	}
	f.cluster.WaitUntilReady()
}

func (f *fixture) evictSessions() {
	for index := range 20_000 {
		f.withUserAgent(fmt.Sprint(index)).send("HEAD /runs/key", nil)
	}
}

func TestReadSessionSurvivesCrashRightAfterOpen(t *testing.T) {
	for _, opening := range []string{"HEAD /runs/key", "GET /runs?list-type=2"} {
		for isolatedIndex := range 3 {
			t.Run(fmt.Sprint(opening, isolatedIndex), func(t *testing.T) {
				runWithGateways(t, func(f *fixture) {
					reader := f.withUserAgent(cppSDKAgent)
					f.overwriteSmallKey(1)
					f.send("HEAD /runs/key", nil).requireOK()
					time.Sleep(10 * time.Second)
					leader := f.getLeader("key")
					// The follower that misses the session may be the next leader.
					isolated := f.cluster.ListNodes(config.RoleMetadata)[isolatedIndex]
					if isolated != leader {
						f.cluster.Network.Block(leader.Config.Name, isolated.Config.Name)
					}
					reader.send(opening, nil).requireOK()
					leader.PowerOff()
					f.overwriteSmallKey(2)
					reader.requireRefusal(laterRange)
					f.withUserAgent("new").requireContinuation(make([]byte, 200))
				})
			})
		}
	}
}

func TestFirstRangeAfterListingOpensKeyAtNextLeader(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := f.overwriteKey()
		f.sendListing()
		require.NoError(f, f.getLeader("key").Shutdown())
		f.requireContinuation(content)
		f.overwriteKey()
		f.requireRefusal(laterRange)
	})
}

func TestRangeIsRefusedIfSessionMayBeLost(t *testing.T) {
	faults := map[string]func(*fixture){
		"eviction": (*fixture).evictSessions,
		"eviction and rolling restart": func(f *fixture) {
			f.evictSessions()
			for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
				node.Kill()
				require.NoError(f, node.Start())
				time.Sleep(10 * time.Second)
			}
		},
		"restart of all servers": (*fixture).restartMetadataServers,
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				f.overwriteSmallKey(1)
				f.send("HEAD /runs/key", nil).requireOK()
				time.Sleep(2 * time.Second)
				injectFault(f)
				f.withUserAgent("new").requireContinuation(make([]byte, 200))
				f.overwriteSmallKey(2)
				f.requireRefusal(laterRange)
				f.send("HEAD /runs/key", nil).requireOK()
				f.requireContinuation(make([]byte, 200))
			})
		})
	}
}

func TestRollingRestartRefusesNoUnknownReader(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.requireContinuation(f.overwriteKey())
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			time.Sleep(time.Second)
			require.NoError(f, node.Shutdown())
			require.NoError(f, node.Start())
			f.cluster.WaitUntilReady()
		}
		f.requireContinuation(f.overwriteKey())
	})
}

func TestLostSessionIsRefusedAfterSeveralChanges(t *testing.T) {
	changes := map[string]func(*fixture){
		"rewrite with equal content": func(f *fixture) {
			f.overwriteSmallKey(1)
			f.overwriteSmallKey(2)
		},
		"promotion": func(f *fixture) {
			f.overwriteSmallKey(2)
			writer := f.withUserAgent("writer")
			versionID := writer.send("PUT /runs/key", nil).requireOK().header.Get("x-amz-version-id")
			time.Sleep(time.Second)
			writer.deletePath("/runs/key?versionId=" + versionID)
		},
	}
	for name, changeKey := range changes {
		t.Run(name, func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				f.setVersioning("Enabled").requireOK()
				f.overwriteSmallKey(1)
				f.send("HEAD /runs/key", nil).requireOK()
				f.restartMetadataServers()
				time.Sleep(2 * time.Second)
				changeKey(f)
				f.requireRefusal(laterRange)
			})
		})
	}
}

func TestStaleListingSessionDoesNotHideEviction(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := f.overwriteKey()
		f.sendListing()
		time.Sleep(time.Second)
		leader := f.getLeader("key")
		nodes := f.cluster.ListNodes(config.RoleMetadata)
		follower := nodes[(slices.Index(nodes, leader)+1)%len(nodes)]
		f.cluster.Network.Block(leader.Config.Name, follower.Config.Name)
		f.requireContinuation(content)
		// Continued sessions evict each other, and leave the follower's session of the listing.
		for index := range 10_000 {
			reader := f.withUserAgent(fmt.Sprint(index))
			reader.send("HEAD /runs/key", nil)
			reader.send("GET /runs/key", nil, laterRange)
		}
		leader.PowerOff()
		f.overwriteSmallKey(2)
		f.requireRefusal(laterRange)
	})
}

// openKeysOfAllShards returns paths that f has opened.
func (f *fixture) openKeysOfAllShards() (paths []string) {
	for index := range 60 {
		path := fmt.Sprint("/runs/", index)
		f.withUserAgent("writer").put(path, make([]byte, 1000))
		f.send("HEAD "+path, nil).requireOK()
		paths = append(paths, path)
	}
	return paths
}

func (f *fixture) requireRefusalsAfterOverwrite(paths []string) {
	for _, path := range paths {
		f.withUserAgent("writer").put(path, make([]byte, 1001))
		f.send("GET "+path, nil, laterRange).requireStatus(http.StatusPreconditionFailed)
	}
}

func TestReadSessionSurvivesRestartOfMajority(t *testing.T) {
	for survivorIndex := range 3 {
		t.Run(fmt.Sprint(survivorIndex), func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				time.Sleep(10 * time.Second)
				nodes := f.cluster.ListNodes(config.RoleMetadata)
				survivor := nodes[survivorIndex]
				restarted := slices.Delete(slices.Clone(nodes), survivorIndex, survivorIndex+1)
				// After this restart the survivor has led only its own shards.
				survivor.Kill()
				require.NoError(f, survivor.Start())
				time.Sleep(time.Minute)
				paths := f.openKeysOfAllShards()
				for _, node := range restarted {
					node.Kill()
				}
				for _, node := range restarted {
					require.NoError(f, node.Start())
				}
				time.Sleep(time.Minute)
				survivor.PowerOff()
				f.requireRefusalsAfterOverwrite(paths)
			})
		})
	}
}

// A leader that is elected again after its restart has no session to send to the next server that restarts.
func TestReadSessionSurvivesCrashesInTurn(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		time.Sleep(10 * time.Second)
		paths := f.openKeysOfAllShards()
		nodes := f.cluster.ListNodes(config.RoleMetadata)
		for _, node := range slices.Concat(nodes, nodes) {
			node.Kill()
			require.NoError(f, node.Start())
			time.Sleep(10 * time.Second)
		}
		f.requireRefusalsAfterOverwrite(paths)
		for _, path := range paths {
			f.withUserAgent("new").send("GET "+path, nil, laterRange).requireStatus(http.StatusPartialContent)
		}
	})
}

// The only other replica with the session is unreachable, so the restarted one must report a possible loss.
func TestRestartedReplicaReportsLossUntilItHasFetchedAllCopies(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		time.Sleep(10 * time.Second)
		f.overwriteSmallKey(1)
		leader := f.getLeader("key")
		nodes := f.cluster.ListNodes(config.RoleMetadata)
		leaderIndex := slices.Index(nodes, leader)
		holder := nodes[(leaderIndex+1)%len(nodes)]
		f.cluster.Network.Block(leader.Config.Name, nodes[(leaderIndex+2)%len(nodes)].Config.Name)
		f.send("HEAD /runs/key", nil).requireOK()
		leader.PowerOff()
		holder.Kill()
		require.NoError(f, holder.Start())
		time.Sleep(10 * time.Second)
		f.overwriteSmallKey(2)
		f.requireRefusal(laterRange)
	})
}

func TestRepeatedGetIsRefusedAfterLostSession(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, userAgent := range []string{awsCopyAgent, boto3Agent + " m/b,G,N"} {
			reader := f.withUserAgent(userAgent)
			content := f.overwriteKey()
			reader.send("HEAD /runs/key", nil).requireOK()
			reader.requireContent("/runs/key", content)
			f.restartMetadataServers()
			f.withUserAgent("writer").put("/runs/key", content[1:])
			reader.requireRefusal()

			reader.send("HEAD /runs/key", nil).requireOK()
			reader.send("GET /runs/key", nil).requireOK()
		}
	})
}

func TestRepeatedGetOfShrunkObjectIsRefusedAfterLostSession(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent(awsCopyAgent)
		content := f.overwriteKey()
		reader.send("HEAD /runs/key", nil).requireOK()
		reader.requireContent("/runs/key", content)
		f.restartMetadataServers()
		time.Sleep(2 * time.Second)
		f.overwriteSmallKey(1)
		reader.requireRefusal()
		f.overwriteSmallKey(2)
		reader.requireRefusal()

		reader.sendListing()
		reader.requireContent("/runs/key", append(make([]byte, 999), 2))
	})
}

func (f *fixture) recreateSmallKey(fill byte) {
	f.withUserAgent("writer").deletePath("/runs/key")
	f.overwriteSmallKey(fill)
}

func TestListingsOfSmallRecreatedKeyEvictNoSession(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.overwriteSmallKey(1)
		f.send("HEAD /runs/key", nil).requireOK()
		time.Sleep(2 * time.Second)
		f.recreateSmallKey(2)
		for index := range 20_000 {
			f.withUserAgent(fmt.Sprint(index)).sendListing()
		}
		f.requireRefusal(laterRange)
	})
}

func TestListingOfSmallRecreatedKeyDoesNotHideLaterOverwrite(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.overwriteSmallKey(1)
		f.recreateSmallKey(2)
		f.send("HEAD /runs/key", nil).requireOK()
		f.restartMetadataServers()
		time.Sleep(2 * time.Second)
		f.sendListing()
		f.overwriteSmallKey(3)
		f.requireRefusal(laterRange)
	})
}

func TestWholeGetOfSmallObjectIsServedAfterLostSession(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent(awsCopyAgent)
		f.overwriteSmallKey(1)
		f.overwriteSmallKey(2)
		reader.sendListing()
		f.restartMetadataServers()
		reader.requireContent("/runs/key", append(make([]byte, 999), 2))
	})
}

// "aws s3 sync" sends no HEAD, so only its listing distinguishes its first GET from a retry.
func TestWholeGetAfterListingIsServedDespiteLostSessions(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent(awsCopyAgent)
		f.overwriteSmallKey(1)
		f.restartMetadataServers()
		time.Sleep(5 * time.Second)
		f.overwriteSmallKey(2)
		reader.sendListing()
		reader.requireContent("/runs/key", f.overwriteKey())
	})
}

func TestReopenByOwnWriteSurvivesCrashRightAfterReply(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		paths := f.openKeysOfAllShards()
		f.overwriteSmallKey(1)
		f.send("HEAD /runs/key", nil).requireOK()
		time.Sleep(10 * time.Second)
		leader := f.getLeader("key")
		content := make([]byte, 500)
		// The earlier reopens would delay a background copy of the last one.
		for _, path := range append(paths, "/runs/key") {
			f.put(path, content)
		}
		leader.PowerOff()
		f.requireContinuation(content)
	})
}

func TestLostSessionIsRefusedInRecreatedKey(t *testing.T) {
	for lossIndex, name := range []string{"before the delete", "before the put", "after the put"} {
		t.Run(name, func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				downloader := f.withUserAgent(awsCopyAgent)
				downloader.requireContent("/runs/key", f.overwriteKey())
				f.send("HEAD /runs/key", nil).requireOK()
				steps := []func(){
					func() { f.withUserAgent("writer").deletePath("/runs/key") },
					func() { f.overwriteSmallKey(1) },
				}
				for _, runStep := range slices.Insert(steps, lossIndex, f.restartMetadataServers) {
					time.Sleep(2 * time.Second)
					runStep()
				}
				f.requireRefusal(laterRange)
				downloader.requireRefusal()

				f.send("HEAD /runs/key", nil).requireOK()
				f.requireContinuation(make([]byte, 200))
				downloader.sendListing()
				downloader.requireContent("/runs/key", append(make([]byte, 999), 1))
			})
		})
	}
}

func TestRepeatedGetIsRefusedIfSessionIsLostAfterObjectShrank(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent(awsCopyAgent)
		content := f.overwriteKey()
		reader.send("HEAD /runs/key", nil).requireOK()
		reader.requireContent("/runs/key", content)
		f.overwriteSmallKey(1)
		time.Sleep(2 * time.Second)
		f.restartMetadataServers()
		reader.requireRefusal()

		// The session of a new download has a high priority, so opens of small objects do not evict it.
		reader.sendListing()
		f.withUserAgent("writer").put("/runs/other", nil)
		for index := range 20_000 {
			f.withUserAgent(fmt.Sprint(index)).send("HEAD /runs/other", nil)
		}
		reader.requireContent("/runs/key", append(make([]byte, 999), 1))
	})
}

func TestListingDoesNotHideLostSession(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		userAgents := []string{boto3Agent, rcloneAgent, cppSDKAgent}
		f.overwriteKey()
		for _, userAgent := range userAgents {
			f.withUserAgent(userAgent).send("HEAD /runs/key", nil).requireOK()
		}
		f.restartMetadataServers()
		content := f.overwriteKey()
		time.Sleep(3 * time.Second)
		for _, userAgent := range userAgents {
			reader := f.withUserAgent(userAgent)
			reader.sendListing()
			reader.requireRefusal(laterRange)
			reader.sendListing()
			reader.requireContinuation(content)
		}

		// A new scan starts with the footer.
		for _, userAgent := range []string{"duckdb/1", cppSDKAgent + " exec-env/new"} {
			reader := f.withUserAgent(userAgent)
			reader.sendListing()
			reader.send("GET /runs/key", nil, "Range: bytes=241664-307199").requireStatus(http.StatusPartialContent)
			reader.requireContinuation(content)
		}
	})
}

func TestOpenAfterLostSessionIsDeferredLikeReopen(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		store := f.cluster.NewObjectClient("reader")
		mount := f.withUserAgent("s3fs/1.90 (commit hash unknown; GnuTLS)")
		f.overwriteKey()
		mount.send("HEAD /runs/key", nil).requireOK()
		require.NoError(f, f.statInSession(store, protocol.ReadStep_READ_STEP_OPEN, false, nil))
		f.restartMetadataServers()
		f.overwriteKey()

		startTime := time.Now()
		mount.send("HEAD /runs/key", nil).requireOK()
		require.Greater(f, time.Since(startTime), time.Second, "the kernel's attributes must expire")

		isAbandoned := func() bool { return true }
		err := f.statInSession(store, protocol.ReadStep_READ_STEP_OPEN, false, isAbandoned)
		require.ErrorIs(f, err, objectio.ErrUnavailable)
		listing := &protocol.GuardedListing{ReaderId: 7, Step: protocol.ReadStep_READ_STEP_OPEN, UsesListedSizes: true}
		guard := objectio.ListingGuard{Request: listing, IsAbandoned: isAbandoned}
		_, err = store.ListGuardedPage(f.Context(), bucket, objectio.ListOptions{}, guard)
		require.ErrorIs(f, err, objectio.ErrUnavailable)
		err = f.statInSession(store, protocol.ReadStep_READ_STEP_CONTINUE, false, nil)
		require.ErrorIs(f, err, objectio.ErrPreconditionFailed)
	})
}

// overwriteKey stores 307,200 bytes.
func TestScanStartsInListedContentAfterLostSession(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const footerRange = "Range: bytes=241664-307199"
		f.overwriteKey()
		f.restartMetadataServers()
		content := f.overwriteKey()
		newLister := func(jobName string) *fixture {
			reader := f.withUserAgent(cppSDKAgent + " exec-env/" + jobName)
			reader.sendListing()
			return reader
		}
		for firstRange, isServed := range map[string]bool{
			"241664-307199": true, "0-307199": true, "0-65535": true,
			// These continue a read, or were planned with the size of another version.
			"4096-8191": false, "4096-307199": false, "241664-307198": false, "241664-307200": false,
			"0-299999": false, "0-311295": false,
		} {
			reader := newLister(firstRange)
			if isServed {
				reader.send("GET /runs/key", nil, "Range: bytes="+firstRange).requireStatus(http.StatusPartialContent)
				reader.requireContinuation(content)
			} else {
				reader.requireRefusal("Range: bytes=" + firstRange)
			}
		}

		idleLister := newLister("idle")
		poller := newLister("poller")
		scanner := newLister("scanner")
		scanner.send("GET /runs/key", nil, footerRange).requireStatus(http.StatusPartialContent)
		opener := newLister("opener")
		opener.send("HEAD /runs/key", nil).requireOK()
		f.overwriteKey()

		// Only the listed content is opened.
		idleLister.requireRefusal(footerRange)
		// A reader that has opened the key only by listings scans it again.
		for _, reader := range []*fixture{poller, scanner} {
			reader.sendListing()
			reader.send("GET /runs/key", nil, footerRange).requireStatus(http.StatusPartialContent)
		}
		// The session of a HEAD is known, so its file may still be open.
		opener.sendListing()
		opener.requireRefusal(footerRange)
	})
}
