package inventory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/curlew-genomics/cpstore/internal/config"
)

// Names in the directory that Write fills.
const (
	ClientFileName     = "client.toml"
	CAFileName         = "ca.pem"
	NodesDirectoryName = "nodes"
	secretsFileName    = "secrets.toml"
)

// Deployment holds the configuration of every node, in inventory order, and of the first administrator.
type Deployment struct {
	Nodes  []config.Node
	Client config.Client
	// IsGenesisOutdated is set if the inventory's settings or metadata addresses are not those that the cluster forms
	// with.
	IsGenesisOutdated bool
	// FixedSettingsError names those of the differing settings that no running cluster can change. It may be nil.
	FixedSettingsError error
}

// Generate builds the configurations for a valid inventory.
func Generate(inventory Inventory, secrets *Secrets) (Deployment, error) {
	isTLSEnabled := inventory.isTLSEnabled()
	template := config.Node{ClusterID: secrets.ClusterID, MetadataAddresses: inventory.listMetadataAddresses()}
	for _, credential := range secrets.Credentials {
		template.NodeSecrets = append(template.NodeSecrets, credential.NodeSecret)
		if isTLSEnabled {
			template.CACertificate += credential.Authority.Certificate
		}
	}
	deployment := Deployment{Client: template.GetClientConfig()}
	deployment.Client.AccessKey = secrets.Genesis.AdminAccessKey
	deployment.Client.SecretKey = secrets.Genesis.AdminSecretKey
	deployment.FixedSettingsError = secrets.Genesis.Settings.ToProto().CheckFixedFields(inventory.Settings.ToProto())
	deployment.IsGenesisOutdated = inventory.Settings != secrets.Genesis.Settings ||
		slices.ContainsFunc(secrets.Genesis.MetadataAddresses, func(address string) bool {
			return !slices.Contains(template.MetadataAddresses, address)
		})
	for _, server := range inventory.Servers {
		node := template
		node.Server = server
		if server.Role == config.RoleMetadata {
			node.Genesis = &secrets.Genesis
		}
		if isTLSEnabled {
			pair, err := createNodeCertificate(secrets.Credentials[0].Authority, server)
			if err != nil {
				return Deployment{}, err
			}
			node.Certificate = pair.Certificate
			node.PrivateKey = pair.PrivateKey
		}
		deployment.Nodes = append(deployment.Nodes, node)
	}
	return deployment, nil
}

// Write generates the configurations into directory, reusing the secrets that
// it already holds. rotationStep is "", "add", "switch" or "retire".
func Write(inventory Inventory, directory, rotationStep string) (Deployment, error) {
	err := os.MkdirAll(filepath.Join(directory, NodesDirectoryName), 0o700)
	if err != nil {
		return Deployment{}, err
	}
	secretsPath := filepath.Join(directory, secretsFileName)
	secrets, err := loadSecrets(secretsPath)
	if errors.Is(err, fs.ErrNotExist) {
		secrets, err = NewSecrets(inventory)
	}
	if err == nil && rotationStep != "" {
		err = secrets.rotate(rotationStep)
	}
	if err != nil {
		return Deployment{}, err
	}
	deployment, err := Generate(inventory, secrets)
	if err != nil {
		return Deployment{}, err
	}
	err = deployment.mergeExistingFiles(directory)
	if err != nil {
		return Deployment{}, err
	}
	// The secrets come first: no configuration may exist whose secrets could be lost.
	err = config.WriteFile(secretsPath, secrets)
	if err != nil {
		return Deployment{}, err
	}
	return deployment, deployment.writeFiles(directory)
}

// mergeExistingFiles adopts the key in the client's file, which may be the only copy of the cluster's only admin key.
// It fails if that file cannot be read, or if a file that writeFiles would replace belongs to another cluster.
func (d *Deployment) mergeExistingFiles(directory string) error {
	checkCluster := func(path, clusterID string) error {
		if clusterID == d.Client.ClusterID {
			return nil
		}
		return fmt.Errorf("%s belongs to cluster %s; put back its %s, or use an empty directory for a new cluster",
			path, clusterID, secretsFileName)
	}
	for _, node := range d.Nodes {
		path := GetNodePath(directory, node.Name)
		// A node's file holds nothing that the secrets do not, so a damaged one is replaced.
		previous, loadErr := config.LoadNode(path)
		if loadErr != nil {
			continue
		}
		err := checkCluster(path, previous.ClusterID)
		if err != nil {
			return err
		}
	}
	path := filepath.Join(directory, ClientFileName)
	previous, err := config.LoadClient(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("cannot keep the admin key: %w; correct the file, or move it away", err)
	}
	d.Client.AccessKey = previous.AccessKey
	d.Client.SecretKey = previous.SecretKey
	return checkCluster(path, previous.ClusterID)
}

// GetNodePath returns the configuration file of a node in a directory that Write filled.
func GetNodePath(directory, nodeName string) string {
	return filepath.Join(directory, NodesDirectoryName, nodeName+".toml")
}

func (d Deployment) writeFiles(directory string) error {
	for _, node := range d.Nodes {
		err := config.WriteFile(GetNodePath(directory, node.Name), node)
		if err != nil {
			return err
		}
	}
	err := d.removeUnlistedNodes(directory)
	if err != nil {
		return err
	}
	if d.Client.CACertificate != "" {
		err := renameio.WriteFile(filepath.Join(directory, CAFileName), []byte(d.Client.CACertificate), 0o644)
		if err != nil {
			return err
		}
	}
	return config.WriteFile(filepath.Join(directory, ClientFileName), d.Client)
}

// removeUnlistedNodes removes the files of this cluster's nodes that have left the inventory, which `start` would run.
func (d Deployment) removeUnlistedNodes(directory string) error {
	entries, err := os.ReadDir(filepath.Join(directory, NodesDirectoryName))
	for _, entry := range entries {
		name, isConfig := strings.CutSuffix(entry.Name(), ".toml")
		if !isConfig || slices.ContainsFunc(d.Nodes, func(node config.Node) bool { return node.Name == name }) {
			continue
		}
		path := GetNodePath(directory, name)
		node, loadErr := config.LoadNode(path)
		if loadErr == nil && node.ClusterID == d.Client.ClusterID && node.Name == name {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}
