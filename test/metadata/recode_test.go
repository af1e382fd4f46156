package metadata_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

var wideCoding = client.Coding{DataFragments: 6, ParityFragments: 3}

func configureRecoding(options *simcluster.Options) {
	configureShortTimers(options)
	options.StorageCount = 10
}

func (f *fixture) setCoding(coding client.Coding, age time.Duration) {
	update := client.BucketUpdate{Coding: &coding, RecodeAfter: &age}
	require.NoError(f.t, f.store.UpdateBucket(f.t.Context(), bucketName, update))
}

func TestRecodingKeepsVersionsAndOpenReaders(t *testing.T) {
	for _, layout := range []uint32{protocol.ObjectLayout1, protocol.ObjectLayout2} {
		t.Run(fmt.Sprint("layout ", layout), func(t *testing.T) {
			configure := func(options *simcluster.Options) {
				configureRecoding(options)
				options.Settings.ObjectLayout = layout
			}
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				infos := map[string]client.ObjectInfo{}
				for key, size := range map[string]int{"small": stripedSize, "medium": 300_001, "large": 17 << 20} {
					f.putObject(key, size)
					infos[key], _ = f.store.Stat(t.Context(), bucketName, key)
				}
				options := client.GetOptions{Range: &client.Range{Length: 1}}
				reader, err := f.store.Get(t.Context(), bucketName, "medium", options)
				require.NoError(t, err)
				defer reader.Close()
				_, err = admin.UpdateSettings(t.Context(), f.router, func(settings *protocol.Settings) {
					settings.ObjectLayout = protocol.ObjectLayout2
				})
				require.NoError(t, err)

				f.setCoding(wideCoding, time.Minute)
				time.Sleep(50 * time.Second)
				require.Equal(t, []string{"4+2"}, f.listCodings("medium"))
				time.Sleep(compactionTime)
				f.waitForFragmentCount(4 + 9 + 2*9)
				require.Equal(t, []string{"1+3"}, f.listCodings("small"))
				require.Equal(t, []string{"6+3", "6+3"}, f.listCodings("large"))
				tail, err := io.ReadAll(io.NewSectionReader(reader, 100_000, 200_001))
				require.NoError(t, err)
				require.True(t, bytes.Equal(f.contents["medium"][100_000:], tail))
				for key, before := range infos {
					after, err := f.store.Stat(t.Context(), bucketName, key)
					require.NoError(t, err)
					require.Equal(t, before, after)
				}
				for _, name := range f.listStripeNodes("large")[:3] {
					f.GetNode(name).Kill()
				}
				f.requireContents()
			})
		})
	}
}

func TestLargeStripeGetsTheLowestDataCountThatHoldsIt(t *testing.T) {
	runSimulation(t, configureRecoding, func(t *testing.T, f *fixture) {
		f.putObject("key", protocol.MaxRewrittenFragmentBytes)
		require.Equal(t, []string{"4+2"}, f.listCodings("key"))
		f.setCoding(client.Coding{DataFragments: 1, ParityFragments: 2}, 0)
		time.Sleep(compactionTime)
		require.Equal(t, []string{"2+2"}, f.listCodings("key"))
		f.waitForRedundancy(func(r admin.Redundancy) bool { return (r.StripeCount == 1) && (r.DueStripeCount == 0) })
		f.requireContents()

		// A stripe that is too large for the cluster's k must not keep the cluster's tolerance low.
		f.changeCoding(1, 3, true)
		f.waitForMinStoredParityCount(3)
		require.Equal(t, []string{"2+3"}, f.listCodings("key"))
		f.requireContents()
	})
}

// A full stripe of layout 1 has no room for the header of a rewrite within MaxFragmentBytes.
func TestRecodedFullStripeSurvivesTheLossOfAZone(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		useThreeZones(options)
		options.StorageCount = 18
		options.Settings.DataFragments = 8
		options.Settings.ParityFragments = 3
		options.Settings.ObjectLayout = protocol.ObjectLayout1
	}
	for _, coding := range []client.Coding{wideCoding, {DataFragments: 8, ParityFragments: 4}} {
		name := fmt.Sprintf("%d+%d", coding.DataFragments, coding.ParityFragments)
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				f.putObject("key", 8*protocol.MaxFragmentBytes)
				f.changeSettings(func(settings *protocol.Settings) { settings.ObjectLayout = protocol.ObjectLayout2 })
				f.changeCoding(coding.DataFragments, coding.ParityFragments, true)
				time.Sleep(compactionTime)
				require.Equal(t, []string{name}, f.listCodings("key"))
				f.waitForMinStoredParityCount(coding.ParityFragments)
				f.requireEachZoneLossIsSurvived()
			})
		})
	}
}

// In three zones, 4+2 fits and 6+2 does not. Only a stripe that a cluster's k of 6 has filled needs the latter.
func TestBucketReturnsFromAWideCodingUnlessAStripeIsTooLarge(t *testing.T) {
	if testing.Short() {
		t.Skip("the re-coding of full stripes takes a minute under the race detector")
	}
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		useThreeZones(options)
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		updateBucket := func(update client.BucketUpdate) error {
			return f.store.UpdateBucket(t.Context(), bucketName, update)
		}
		stopRecoding := client.BucketUpdate{StopsRecoding: true}
		useDefault := client.BucketUpdate{Coding: &client.Coding{}}
		waitForCensus := func() {
			f.WaitUntil(time.Hour, func() error {
				if !f.refreshView().Settings().StoredCodings.IsCounted {
					return errors.New("the shards have not yet counted their codings")
				}
				return nil
			})
		}
		f.waitForHealthyStatus()
		f.putObject("key", 4*protocol.MaxFragmentBytes)
		for _, isCounted := range []bool{false, true} {
			f.setCoding(wideCoding, 0)
			time.Sleep(compactionTime)
			require.Contains(t, f.listCodings("key"), "6+3")
			require.NoError(t, updateBucket(stopRecoding))
			if isCounted {
				waitForCensus()
			}
			require.NoError(t, updateBucket(useDefault))
			time.Sleep(compactionTime)
			require.Contains(t, f.listCodings("key"), "4+2")
		}

		require.NoError(t, updateBucket(stopRecoding))
		f.changeCoding(6, 3, false)
		time.Sleep(time.Minute)
		f.putObject("large", 6*protocol.MaxFragmentBytes)
		f.changeCoding(4, 2, false)
		require.ErrorContains(t, updateBucket(useDefault), "re-coded as 6+2")
		waitForCensus()
		require.ErrorContains(t, updateBucket(useDefault), "re-coded as 5+2")
	})
}

func TestFragmentAboveTheClientLimitIsAdoptedRebuiltAndMoved(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureRecoding(options)
		options.Settings.RepairDelay.Duration = 20 * time.Second
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putObject("key", 2*(protocol.MaxRewrittenFragmentBytes-protocol.ChunkBytes))
		backup := f.copyMetadata()
		f.changeCoding(2, 2, true)
		f.waitForFragmentCount(4)
		f.restoreMetadata(backup)
		f.waitForHealthyStatus()
		require.NoError(t, f.confirmRecovery(false))
		f.waitForFragmentCount(4)
		require.Equal(t, []string{"2+2"}, f.listCodings("key"))

		names := f.listStripeNodes("key")
		f.GetNode(names[0]).Kill()
		require.NoError(t, admin.DrainNode(t.Context(), f.router, names[1]))
		time.Sleep(time.Minute)
		require.NotContains(t, f.listStripeNodes("key"), names[0])
		require.NotContains(t, f.listStripeNodes("key"), names[1])
		require.Zero(t, f.runClusterCheck().DegradedStripeCount)
		f.GetNode(names[2]).Kill()
		f.GetNode(names[3]).Kill()
		f.requireContents()
	})
}

func TestRecoveryFromBeforeRecodingReadsEveryObject(t *testing.T) {
	runSimulation(t, configureRecoding, func(t *testing.T, f *fixture) {
		const objectCount = 20
		f.putFullStripes("key-", objectCount)
		backup := f.copyMetadata()
		f.setCoding(wideCoding, 0)
		f.waitForFragmentCount(9 * objectCount)

		f.restoreMetadata(backup)
		f.waitForHealthyStatus()
		f.requireContents()
		require.NoError(t, f.confirmRecovery(false))
		f.waitForFragmentCount(9 * objectCount)
		f.requireContents()
	})
}

// A leader of v0.4.0 would accept both requests, so the client must refuse them by itself.
func TestClientRefusesRecodingBeforeRevision4(t *testing.T) {
	runSimulation(t, simcluster.UseMinRevision, func(t *testing.T, f *fixture) {
		const expected = "re-coding needs v0.5.0 on every node"
		err := f.store.UpdateBucket(t.Context(), bucketName, client.BucketUpdate{Coding: &wideCoding})
		require.ErrorContains(t, err, expected)
		_, err = admin.UpdateSettings(t.Context(), f.router, func(s *protocol.Settings) { s.RecodesAllBuckets = true })
		require.ErrorContains(t, err, expected)
	})
}
