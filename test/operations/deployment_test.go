// Package operations runs the procedures of docs/operations/ on real processes, with TLS, under a verified load.
package operations

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cli/supervisor"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

// waitTimeout bounds every wait; it is not a speed requirement.
const waitTimeout = 3 * time.Minute

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// deployment is an operator's inventory, the directory that init writes, and the running nodes.
type deployment struct {
	t         *testing.T
	directory string
	nextPort  int
	inventory inventory.Inventory
	processes map[string]*supervisor.Process
	// executable runs the commands, and the nodes that start from now on.
	executable string
}

// newDeployment initializes 3 metadata servers and 4 storage servers with 2+1 coding, and starts nothing.
func newDeployment(t *testing.T) *deployment { return newDeploymentOf(t, testcluster.Executable) }

func newDeploymentOf(t *testing.T, executable string) *deployment {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	t.Parallel()
	settings := config.NewDevSettings()
	settings.ShardCount = 4
	settings.DataFragments = 2
	settings.ParityFragments = 1
	// A drained disk is removed one lease after its last fragment has moved.
	settings.ReadLease.Duration = 2 * time.Second
	d := &deployment{
		t: t, directory: t.TempDir(), nextPort: testcluster.ReservePorts(t), executable: executable,
		inventory: inventory.Inventory{TLS: new(true), Settings: settings}, processes: map[string]*supervisor.Process{},
	}
	t.Cleanup(d.close)
	for number := 1; number <= 3; number++ {
		d.addServer(config.RoleMetadata, number)
	}
	for number := 1; number <= 4; number++ {
		d.addServer(config.RoleStorage, number)
	}
	d.runInit()
	return d
}

// deploy returns a healthy deployment with a running load.
func deploy(t *testing.T) (*deployment, *load) {
	d := newDeployment(t)
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	return d, d.startLoad()
}

func (d *deployment) stopAllNodes() { supervisor.StopAll(slices.Collect(maps.Values(d.processes))) }

func (d *deployment) close() {
	d.stopAllNodes()
	if d.t.Failed() {
		for name := range d.processes {
			log := d.readLog(name)
			d.t.Logf("end of the log of %s:\n%s", name, log[max(len(log)-2000, 0):])
		}
	}
}

func (d *deployment) joinPath(names ...string) string {
	return filepath.Join(d.directory, filepath.Join(names...))
}

func (d *deployment) getClientPath() string { return d.joinPath("cluster", inventory.ClientFileName) }

func (d *deployment) getNodePath(name string) string {
	return inventory.GetNodePath(d.joinPath("cluster"), name)
}

func (d *deployment) allocateAddress() string {
	d.nextPort++
	return fmt.Sprint("127.0.0.1:", d.nextPort-1)
}

// addServer appends a server to the inventory and returns its name.
func (d *deployment) addServer(role string, number int) string {
	name := fmt.Sprintf("%s-%d", role, number)
	d.inventory.Servers = append(d.inventory.Servers, config.Server{
		Name: name, Role: role, Address: d.allocateAddress(), HTTPAddress: d.allocateAddress(),
		DataDirectory: d.joinPath("data", name),
	})
	if role == config.RoleStorage {
		d.addDisk(name)
	}
	return name
}

// addDisk creates a directory on a new mount point, and adds it to a server's entry.
func (d *deployment) addDisk(name string) {
	server := d.getServer(name)
	path := d.joinPath("mounts", fmt.Sprintf("%s-disk-%d", name, len(server.Disks)+1), "cpstore")
	require.NoError(d.t, os.MkdirAll(path, 0o700))
	server.Disks = append(server.Disks, path)
}

func (d *deployment) getServer(name string) *config.Server {
	return &d.inventory.Servers[slices.IndexFunc(d.inventory.Servers, func(server config.Server) bool {
		return server.Name == name
	})]
}

// listNames returns the servers of a role, or all for "".
func (d *deployment) listNames(role string) (names []string) {
	for _, server := range d.inventory.Servers {
		if role == "" || server.Role == role {
			names = append(names, server.Name)
		}
	}
	return names
}

func (d *deployment) runInit(flags ...string) {
	require.NoError(d.t, config.WriteFile(d.joinPath("inventory.toml"), d.inventory))
	d.runSuccessfully(append([]string{"init", d.joinPath("inventory.toml"), d.joinPath("cluster")}, flags...)...)
}

func (d *deployment) run(arguments ...string) testcluster.Output {
	command := exec.CommandContext(d.t.Context(), d.executable, arguments...)
	command.Env = append(os.Environ(), "CPSTORE_CONFIG="+d.getClientPath())
	return testcluster.RunCommand(d.t, command)
}

func (d *deployment) runSuccessfully(arguments ...string) string {
	d.t.Helper()
	output := d.run(arguments...)
	require.Zero(d.t, output.ExitCode, "cpstore %q: %s%s", arguments, output.Stdout, output.Stderr)
	return output.Stdout
}

func decodeOutput[Value any](d *deployment, arguments ...string) (value Value) {
	d.t.Helper()
	require.NoError(d.t, json.Unmarshal([]byte(d.runSuccessfully(append(arguments, "--json")...)), &value))
	return value
}

func (d *deployment) launchProcess(name string, arguments ...string) {
	process, err := supervisor.Start(name, append([]string{d.executable}, arguments...), d.joinPath("logs"))
	require.NoError(d.t, err)
	d.processes[name] = process
}

// launchNodes runs the command of the systemd unit for each node.
func (d *deployment) launchNodes(names ...string) {
	for _, name := range names {
		d.launchProcess(name, "node", "--config", d.getNodePath(name))
	}
}

// startNodes launches the nodes and waits until they are ready.
func (d *deployment) startNodes(names ...string) {
	d.launchNodes(names...)
	d.waitUntilReady(names...)
}

func (d *deployment) restartNode(name string) {
	d.processes[name].Stop()
	d.startNodes(name)
}

// destroyNodes kills the nodes and deletes their data directories.
func (d *deployment) destroyNodes(names ...string) {
	for _, name := range names {
		d.processes[name].Kill()
	}
	for _, name := range names {
		require.NoError(d.t, os.RemoveAll(d.getServer(name).DataDirectory))
	}
}

// retireNode drains a node, stops it and removes it from the inventory.
func (d *deployment) retireNode(name string) {
	d.runSuccessfully("drain", "node", name)
	for _, node := range d.waitUntilHealthy().Nodes {
		require.NotEqual(d.t, name, node.Name)
	}
	d.processes[name].Stop()
	d.inventory.Servers = slices.DeleteFunc(d.inventory.Servers, func(server config.Server) bool {
		return server.Name == name
	})
	d.runInit()
	require.NoFileExists(d.t, d.getNodePath(name))
}

// newHTTPClient returns a client that trusts only ca.pem.
func (d *deployment) newHTTPClient() *http.Client {
	certificates, _ := os.ReadFile(d.joinPath("cluster", inventory.CAFileName)) // Without them the request fails.
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificates)
	return &http.Client{
		Timeout:   waitTimeout,
		Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true},
	}
}

// fetchURL returns the status code and the body of a response, or 0 and the error.
func (d *deployment) fetchURL(address, path string) (int, string) {
	response, err := d.newHTTPClient().Get("https://" + address + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // A truncated body fails the caller's check.
	return response.StatusCode, string(body)
}

func (d *deployment) waitUntil(check func(*assert.CollectT)) {
	d.t.Helper()
	require.EventuallyWithT(d.t, check, waitTimeout, 100*time.Millisecond)
}

func (d *deployment) waitUntilReady(names ...string) {
	d.t.Helper()
	for _, name := range names {
		d.waitUntil(func(t *assert.CollectT) {
			statusCode, body := d.fetchURL(d.getServer(name).HTTPAddress, "/readyz")
			assert.Equal(t, http.StatusOK, statusCode, "%s: %s", name, body)
		})
	}
}

func (d *deployment) waitUntilHealthy() admin.Status {
	d.t.Helper()
	return decodeOutput[admin.Status](d, "status", "--wait", waitTimeout.String())
}

func (d *deployment) getNodeStatus(name string) admin.NodeStatus {
	nodes := decodeOutput[admin.Status](d, "status").Nodes
	index := slices.IndexFunc(nodes, func(node admin.NodeStatus) bool { return node.Name == name })
	require.GreaterOrEqual(d.t, index, 0, "the status does not list %s", name)
	return nodes[index]
}

func (d *deployment) readLog(name string) string {
	log, _ := os.ReadFile(d.joinPath("logs", name+".log")) // An absent log is empty.
	return string(log)
}

func (d *deployment) waitForLog(name, text string) {
	d.t.Helper()
	d.waitUntil(func(t *assert.CollectT) { assert.Contains(t, d.readLog(name), text) })
}
