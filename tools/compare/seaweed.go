package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// Port offsets of SeaweedFS's processes. Each also has a gRPC port, grpcPortOffset higher.
const (
	masterPortOffset  = 0
	filerPortOffset   = 1
	volumePortOffset  = 10
	gatewayPortOffset = 20
	grpcPortOffset    = 50
)

// volumesPerBucket replaces the default of 3, because a volume takes one write at a time.
const volumesPerBucket = 12

// startSeaweed starts a master, six volume servers that keep three copies, a filer and the S3 gateways.
// There is one filer because several, each with its embedded store, replicate asynchronously.
func (c *cluster) startSeaweed(ctx context.Context) error {
	isTmpfs, _, err := inspectFileSystem(c.directory)
	if err != nil {
		return err
	}
	// Everything created in the data directory inherits the attribute. The logs are elsewhere.
	err = os.Mkdir(filepath.Join(c.directory, "data"), 0o700)
	if err != nil {
		return err
	}
	if c.syncsSeaweed && !isTmpfs {
		output, err := exec.CommandContext(ctx, "chattr", "+S", filepath.Join(c.directory, "data")).CombinedOutput()
		if err != nil {
			return fmt.Errorf("chattr +S: %w: %s", err, output)
		}
	}
	master := c.getSeaweedAddress(masterPortOffset)
	filer := c.getSeaweedAddress(filerPortOffset)
	var endpoints []string
	for _, role := range []struct {
		name                     string
		portOffset, processCount int
		flags                    string
	}{
		{"master", masterPortOffset, 1, "-ip=127.0.0.1 -mdir=DIR -peers=none -telemetry=false -defaultReplication=002"},
		{
			"volume", volumePortOffset, storageServerCount,
			"-ip=127.0.0.1 -dir=DIR -max=1000 -minFreeSpace=1GiB -master=" + master,
		},
		{
			"filer", filerPortOffset, 1,
			"-ip=127.0.0.1 -defaultStoreDir=DIR -localSocket=DIR/socket -defaultReplicaPlacement=002 -master=" + master,
		},
		{"s3", gatewayPortOffset, c.seaweedGatewayCount, "-localSocket=DIR/socket -port.iceberg=0 -filer=" + filer},
	} {
		endpoints = nil
		for index := range role.processCount {
			endpoints = append(endpoints, c.getAddress(role.portOffset+index))
			err := c.startSeaweedProcess(role.name, role.portOffset+index, role.flags)
			if err != nil {
				return err
			}
		}
		// The next role needs this one, and would retry only after seconds.
		err := c.waitUntil(ctx, func() error { return probeListener(endpoints[0]) })
		if err != nil {
			return err
		}
	}
	c.s3Endpoints = endpoints
	return nil
}

// startSeaweedProcess replaces DIR in flags with a new directory.
func (c *cluster) startSeaweedProcess(role string, portOffset int, flags string) error {
	name := fmt.Sprint(role, "-", portOffset)
	directory := filepath.Join("data", name)
	err := os.Mkdir(filepath.Join(c.directory, directory), 0o700)
	if err != nil {
		return err
	}
	environment := slices.Concat([]string{
		"AWS_ACCESS_KEY_ID=" + c.accessKey, "AWS_SECRET_ACCESS_KEY=" + c.secretKey, "AWS_EC2_METADATA_DISABLED=true",
	}, c.seaweedEnvironment)
	return c.startPeerProcess(name, environment, slices.Concat([]string{
		filepath.Join(c.peerDirectory, "weed"), "-logtostderr=true", role, "-ip.bind=127.0.0.1",
		fmt.Sprint("-port=", c.getPort(portOffset)), fmt.Sprint("-port.grpc=", c.getPort(portOffset+grpcPortOffset)),
	}, strings.Fields(strings.ReplaceAll(flags, "DIR", directory)))...)
}

// growSeaweedVolumes creates a bucket's volumes in advance. Otherwise its first puts wait seconds for them.
func (c *cluster) growSeaweedVolumes(ctx context.Context, bucket string) error {
	target := fmt.Sprintf(
		"http://%s/vol/grow?replication=002&collection=%s&count=%d", c.getAddress(masterPortOffset), bucket,
		volumesPerBucket,
	)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", target, response.Status)
	}
	return nil
}

// getSeaweedAddress returns HOST:PORT.GRPC_PORT.
func (c *cluster) getSeaweedAddress(portOffset int) string {
	return fmt.Sprintf("%s.%d", c.getAddress(portOffset), c.getPort(portOffset+grpcPortOffset))
}

func probeListener(address string) error {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	return connection.Close()
}
