package gateway_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
)

const suspendedVersioning = "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"

func TestRetriedBucketUpdateLeavesLaterUpdate(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		// The first try of the second call changes nothing.
		statusesByHeader := map[string]string{invocationHeader: "Enabled", invocationHeader + "2": "Suspended"}
		for header, status := range statusesByHeader {
			f.setVersioning(status).requireOK()
			f.send("PUT /runs?versioning", []byte(suspendedVersioning), header).requireOK()
			f.setVersioning("Enabled").requireOK()
			f.viaGateway(1).send("PUT /runs?versioning", []byte(suspendedVersioning), header).requireOK()
			require.Equal(f, []string{"Enabled"}, f.send("GET /runs?versioning", nil).findElements("Status"))
		}
	})
}

func TestRetriedCreationAndDeletionLeaveLaterBucketState(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.send("PUT /scratch", nil, invocationHeader).requireOK()
		f.send("DELETE /scratch", nil, invocationHeader).requireStatus(http.StatusNoContent)
		retrier := f.viaGateway(1)
		retrier.send("PUT /scratch", nil, invocationHeader).requireOK()
		f.send("HEAD /scratch", nil).requireStatus(http.StatusNotFound)
		retrier.send("DELETE /scratch", nil, invocationHeader).requireStatus(http.StatusNoContent)

		f.send("PUT /scratch", nil).requireOK()
		retrier.send("DELETE /scratch", nil, invocationHeader).requireStatus(http.StatusNoContent)
		f.send("HEAD /scratch", nil).requireOK()
	})
}

func TestConcurrentBucketUpdatesAreAllApplied(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const corsDocument = "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>" +
			"<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
		// The second gateway reads the map before the first update, and its own update arrives after that.
		slowGateway := f.cluster.ListNodes(config.RoleGateway)[1]
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			f.cluster.Network.SetDelay(node.Config.Name, slowGateway.Config.Name, 100*time.Millisecond)
		}
		var corsReply reply
		var senders sync.WaitGroup
		senders.Go(func() { corsReply = f.viaGateway(1).send("PUT /runs?cors", []byte(corsDocument)) })
		time.Sleep(50 * time.Millisecond)
		versioningReply := f.setVersioning("Enabled")
		senders.Wait()
		versioningReply.requireOK()
		corsReply.requireOK()
		info, err := f.store.GetBucket(f.Context(), bucket)
		require.NoError(f, err)
		require.Equal(f, client.VersioningEnabled, info.Versioning)
		require.Len(f, info.CORSRules, 1)
	})
}

func TestPartitionedGatewayConfirmsNoCachedBucketState(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.send("PUT /scratch", nil).requireOK()
		gatewayName := f.cluster.ListNodes(config.RoleGateway)[0].Config.Name
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			f.cluster.Network.Partition([]string{gatewayName}, []string{node.Config.Name})
		}
		f.viaGateway(1).send("DELETE /scratch", nil).requireStatus(http.StatusNoContent)
		requests := []string{
			"PUT /scratch", "HEAD /scratch", "GET /runs?lifecycle", "GET /runs?cors", "GET /runs?versioning",
		}
		for _, request := range requests {
			f.send(request, nil).requireStatus(http.StatusServiceUnavailable)
		}
	})
}

func TestFailedDeletionOnSlowLinkLeavesLaterCreation(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const bucketCount = 100
		formatPath := func(index int) string { return fmt.Sprintf("/scratch-%d", index) }
		for index := range bucketCount {
			f.send("PUT "+formatPath(index), nil).requireOK()
		}
		gatewayName := f.cluster.ListNodes(config.RoleGateway)[0].Config.Name
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			f.cluster.Network.SetDelay(node.Config.Name, gatewayName, 100*time.Millisecond)
		}
		statuses := make([]int, bucketCount)
		var senders sync.WaitGroup
		for index := range bucketCount {
			senders.Go(func() {
				statuses[index] = f.send("DELETE "+formatPath(index), nil).status
				f.viaGateway(1).send("PUT "+formatPath(index), nil).requireOK()
			})
		}
		// The gateway has requested the map, but has sent no deletion yet.
		time.Sleep(50 * time.Millisecond)
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			f.cluster.Network.SetBandwidth(gatewayName, node.Config.Name, 200)
		}
		senders.Wait()
		require.Contains(f, statuses, http.StatusServiceUnavailable)

		time.Sleep(5 * time.Minute)
		for index := range bucketCount {
			f.viaGateway(1).send("HEAD "+formatPath(index), nil).requireOK()
		}
	})
}

func TestBucketRetriesAreRecognizedAfterManyLaterChanges(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.send("PUT /runs?versioning", []byte(suspendedVersioning), invocationHeader).requireOK()
		f.setVersioning("Enabled").requireOK()
		for _, path := range []string{"/absent", "/recreated"} {
			f.send("PUT "+path, nil, invocationHeader).requireOK()
			f.send("DELETE "+path, nil, invocationHeader).requireStatus(http.StatusNoContent)
			f.send("PUT "+path, nil).requireOK()
		}
		f.send("DELETE /absent", nil).requireStatus(http.StatusNoContent)
		f.send("PUT /other", nil).requireOK()
		for index := range 1024 {
			f.send("DELETE /other?cors", nil, fmt.Sprint(invocationHeader, index)).requireStatus(http.StatusNoContent)
		}
		f.restartMetadataServers()

		retrier := f.viaGateway(1)
		retrier.send("PUT /runs?versioning", []byte(suspendedVersioning), invocationHeader).requireOK()
		require.Equal(f, []string{"Enabled"}, f.send("GET /runs?versioning", nil).findElements("Status"))
		retrier.send("DELETE /recreated", nil, invocationHeader).requireStatus(http.StatusNoContent)
		f.send("HEAD /recreated", nil).requireOK()
		retrier.send("DELETE /absent", nil, invocationHeader).requireStatus(http.StatusNoContent)
		retrier.send("PUT /absent", nil, invocationHeader).requireOK()
		f.send("HEAD /absent", nil).requireStatus(http.StatusNotFound)
		retrier.send("DELETE /absent", nil, invocationHeader+"new").requireError(http.StatusNotFound, "NoSuchBucket")
	})
}
