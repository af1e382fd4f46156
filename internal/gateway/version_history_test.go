package gateway_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestSelfCopyOfNullVersionKeepsConcurrentPut(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, node := range f.cluster.ListNodes(config.RoleStorage) {
			for _, gatewayNode := range f.cluster.ListNodes(config.RoleGateway) {
				f.cluster.Network.SetDelay(node.Config.Name, gatewayNode.Config.Name, 20*time.Millisecond)
			}
		}
		const nullSource = sourceHeader + "?versionId=null"
		old := make([]byte, 64<<10)
		for _, retireNull := range []func(){
			func() {},
			func() { f.put("/runs/source", []byte("numbered")) },
			func() { f.deletePath("/runs/source") },
		} {
			f.setVersioning("Suspended").requireOK()
			f.put("/runs/source", old)
			f.setVersioning("Enabled").requireOK()
			retireNull()
			f.setVersioning("Suspended").requireOK()
			upload := f.createUpload("/runs/source")
			f.put(upload+"&partNumber=1", nil, nullSource)

			result := make(chan reply)
			go func() { result <- f.send("PUT /runs/source", nil, nullSource, "X-Amz-Metadata-Directive: REPLACE") }()
			time.Sleep(10 * time.Millisecond)
			f.put("/runs/source", []byte("new"))
			(<-result).requireStatus(http.StatusPreconditionFailed)
			f.send("POST "+upload, formatCompletion(old)).requireStatus(http.StatusPreconditionFailed)
			f.requireContent("/runs/source", []byte("new"))
		}
	})
}

func TestPurgeOfDeletedKeyMakesNoVersionCurrent(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.setVersioning("Enabled").requireOK()
		// The targets exceed the concurrency, so in request order the marker would go before the oldest versions.
		var versionIDs []string
		for range 200 {
			versionIDs = append(versionIDs, f.put("/runs/key", nil).getVersionID())
		}
		versionIDs = append(versionIDs, f.deletePath("/runs/key").getVersionID())
		slices.Reverse(versionIDs)

		isCurrent := make(chan bool, 1)
		go func() {
			_, err := f.store.Wait(f.Context(), bucket, "key", 0)
			isCurrent <- err == nil
		}()
		time.Sleep(time.Second)
		result := f.send("POST /runs?delete", formatVersionDeletion("key", versionIDs...)).requireOK()
		require.Equal(f, versionIDs, result.findElements("VersionId"))
		require.Empty(f, f.send("GET /runs?versions", nil).findElements("VersionId"))
		time.Sleep(time.Second)
		require.Empty(f, isCurrent)
		f.put("/runs/key", nil)
		require.True(f, <-isCurrent)
	})
}

// Before Revision4, an undelete moves a version, so that its ID is not its position.
func TestVersionListingContinuesAtDeletedID(t *testing.T) {
	runWithOptions(t, "http", simcluster.UseMinRevision, func(f *fixture) {
		f.setVersioning("Enabled").requireOK()
		var ids []string
		for range 5 {
			ids = append(ids, f.put("/runs/key", nil).getVersionID())
		}
		undeletedID, err := client.ParseVersionID(ids[0])
		require.NoError(f, err)
		_, err = f.store.Undelete(f.Context(), bucket, "key", client.UndeleteOptions{VersionID: undeletedID})
		require.NoError(f, err)
		listAfter := func(marker string) []string {
			page := f.send("GET /runs?versions&key-marker=key&version-id-marker="+marker, nil)
			return page.requireOK().findElements("VersionId")
		}

		f.deletePath("/runs/key?versionId=" + ids[0])
		require.Equal(f, []string{ids[4], ids[3], ids[2], ids[1]}, listAfter(ids[0]))
		f.put("/runs/key", nil)
		f.deletePath("/runs/key?versionId=" + ids[4])
		f.deletePath("/runs/key?versionId=" + ids[2])
		require.Equal(f, []string{ids[3], ids[1]}, listAfter(ids[0]))
		require.Equal(f, []string{ids[1]}, listAfter(ids[2]))
	})
}

// rclone and mc read at a time by selecting the newest entry of a version listing up to that time.
func TestUndeleteKeepsTheResultOfPointInTimeReads(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.setVersioning("Enabled").requireOK()
		f.put("/runs/key", []byte("A"))
		time.Sleep(time.Second)
		expectedID := f.put("/runs/key", []byte("B")).getVersionID()
		readTime := time.Now().Add(time.Second)
		time.Sleep(2 * time.Second)
		f.deletePath("/runs/key")
		_, err := f.store.Undelete(f.Context(), bucket, "key", client.UndeleteOptions{})
		require.NoError(f, err)

		page := f.send("GET /runs?versions", nil).requireOK()
		index := slices.IndexFunc(page.findElements("LastModified"), func(text string) bool {
			modifiedAt, err := time.Parse(time.RFC3339, text)
			require.NoError(f, err)
			return modifiedAt.Before(readTime)
		})
		require.Equal(f, expectedID, page.findElements("VersionId")[index])
	})
}

func TestRefusedPurgeKeepsNewestDeleteMarker(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		require.NoError(f, f.store.UpdateBucket(f.Context(), bucket, client.BucketUpdate{Retention: new(time.Hour)}))
		writer := f.withReadWriteKey()
		versionID := writer.put("/runs/key", []byte("removed")).getVersionID()
		markerID := writer.deletePath("/runs/key").getVersionID()
		result := writer.send("POST /runs?delete", formatVersionDeletion("key", markerID, versionID)).requireOK()
		require.Equal(f, []string{"AccessDenied", "AccessDenied"}, result.findElements("Code"))
		f.requireAbsent("/runs/key")

		require.Empty(f, writer.send("POST /runs?delete", formatVersionDeletion("key", markerID)).findElements("Code"))
		f.requireContent("/runs/key", []byte("removed"))
	})
}
