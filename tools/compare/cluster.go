package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/cli/supervisor"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
	"github.com/curlew-genomics/cpstore/tools/internal/payloadfile"
)

const (
	storeNative  = "cpstore"
	storeGateway = "cpstore-s3"
	storeMinIO   = "minio"
	storeSeaweed = "seaweedfs"

	storageServerCount = 6
	maxGatewayCount    = 16
	startTimeout       = 90 * time.Second
)

var (
	ownStoreNames  = []string{storeNative, storeGateway}
	peerStoreNames = []string{storeMinIO, storeSeaweed}
	storeNames     = slices.Concat(ownStoreNames, peerStoreNames)
)

// cluster is the processes of one store, with their data under directory.
type cluster struct {
	*options
	storeName string
	// directory is empty unless the store is running.
	directory string
	processes []*supervisor.Process
	// configPath is set for cpstore only, and s3Endpoints for every other store and for cpstore's gateways.
	configPath           string
	s3Endpoints          []string
	accessKey, secretKey string
}

// start launches the processes in a new directory, unless they are running.
func (c *cluster) start(ctx context.Context) (err error) {
	if c.directory != "" {
		return nil
	}
	c.directory, err = os.MkdirTemp(c.dataDirectory, "compare-")
	if err != nil {
		return err
	}
	c.accessKey = "compare"
	c.secretKey = rand.Text()
	switch {
	case (c.storeName == storeNative) && (c.remoteConfigPath != ""):
		c.configPath = c.remoteConfigPath
		return nil
	case (c.storeName == storeMinIO) && (c.remoteMinIOAddress != ""):
		c.s3Endpoints = []string{c.remoteMinIOAddress}
		c.accessKey = os.Getenv("MINIO_ROOT_USER")
		c.secretKey = os.Getenv("MINIO_ROOT_PASSWORD")
		return nil
	case c.storeName == storeMinIO:
		return c.startMinIO()
	case c.storeName == storeSeaweed:
		return c.startSeaweed(ctx)
	default:
		return c.startCpstore(ctx, c.storeName == storeGateway)
	}
}

// waitUntilReady starts the store if necessary, and returns once a short benchmark succeeds on it.
func (c *cluster) waitUntilReady(ctx context.Context) error {
	err := c.start(ctx)
	if err != nil {
		return err
	}
	return c.waitUntil(ctx, func() error {
		probe := c.runBench(ctx, "--keep --workload peak --keys 32 --concurrency 8 --warmup 0 --duration 100ms")
		if (probe.Result == nil) || (probe.countFailures() > 0) {
			return errors.New(probe.describe())
		}
		return nil
	})
}

func (c *cluster) startCpstore(ctx context.Context, usesGateways bool) error {
	settings := devcluster.NewOptions()
	settings.BasePort = c.getPort(0)
	settings.StorageNodeCount = storageServerCount
	settings.GatewayCount = 0
	if usesGateways {
		settings.GatewayCount = c.gatewayCount
	}
	// Short timers make reclamation run during the measurement.
	settings.Settings.StageTimeout.Duration, settings.Settings.ReadLease.Duration = 5*time.Second, 3*time.Second
	started, err := devcluster.Start(ctx, c.cpstorePath, c.directory, settings)
	if err != nil {
		return err
	}
	c.processes = started.ListProcesses()
	c.configPath = filepath.Join(c.directory, inventory.ClientFileName)
	c.s3Endpoints = started.S3Endpoints
	c.accessKey = started.AccessKey
	c.secretKey = started.SecretKey
	return nil
}

// getClientEnvironment returns the whole environment of a generator or an S3 client.
func (c *cluster) getClientEnvironment() []string {
	return []string{
		"HOME=" + c.directory, "CPSTORE_CONFIG=" + c.configPath,
		"AWS_ACCESS_KEY_ID=" + c.accessKey, "AWS_SECRET_ACCESS_KEY=" + c.secretKey, "AWS_REGION=us-east-1",
		"AWS_EC2_METADATA_DISABLED=true",
	}
}

// prepareBucket returns the name of a bucket that does not exist yet.
func (c *cluster) prepareBucket(ctx context.Context) (string, error) {
	bucket := bench.NewBucketName()
	if c.storeName == storeSeaweed {
		return bucket, c.growSeaweedVolumes(ctx, bucket)
	}
	return bucket, nil
}

// startPeerProcess runs a command in the cluster's directory and with only the given environment,
// so that it reads none of the user's configuration files, credentials or proxy settings.
// The supervisor gives it the same timer slack as cpstore's nodes.
func (c *cluster) startPeerProcess(name string, environment []string, command ...string) error {
	arguments := slices.Concat(
		[]string{"env", "--ignore-environment", "--chdir", c.directory, "HOME=" + c.directory}, environment, command,
	)
	process, err := supervisor.Start(name, arguments, filepath.Join(c.directory, "logs"))
	if err == nil {
		c.processes = append(c.processes, process)
	}
	return err
}

// getPort gives each store 100 ports.
func (c *cluster) getPort(portOffset int) int {
	return c.basePort + 100*slices.Index(storeNames, c.storeName) + portOffset
}

func (c *cluster) getAddress(portOffset int) string {
	return fmt.Sprintf("127.0.0.1:%d", c.getPort(portOffset))
}

func (c *cluster) waitUntil(ctx context.Context, probe func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		probeErr := probe()
		err := c.checkProcesses()
		if err != nil || probeErr == nil {
			return err
		}
		if async.Sleep(ctx, 100*time.Millisecond) != nil {
			return fmt.Errorf("the store did not become ready: %w", probeErr)
		}
	}
}

func (c *cluster) checkProcesses() error {
	for _, process := range c.processes {
		if process.HasExited() {
			return errors.New(process.DescribeExit())
		}
	}
	return nil
}

// remove kills the processes and deletes their data. It is idempotent.
func (c *cluster) remove() error {
	for _, process := range c.processes {
		process.Kill()
	}
	err := os.RemoveAll(c.directory)
	c.processes = nil
	c.directory = ""
	return errors.Join(err, payloadfile.SyncFileSystem(c.dataDirectory))
}
