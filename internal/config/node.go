package config

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Values of Server.Role.
const (
	RoleStorage  = "storage"
	RoleMetadata = "metadata"
	RoleGateway  = "gateway"
)

var (
	rolesByName = map[string]protocol.Role{
		RoleStorage:  protocol.Role_ROLE_STORAGE,
		RoleMetadata: protocol.Role_ROLE_METADATA,
		RoleGateway:  protocol.Role_ROLE_GATEWAY,
	}
	diskClassesByName = map[string]protocol.DiskClass{
		"flash": protocol.DiskClass_DISK_CLASS_FLASH,
		"hdd":   protocol.DiskClass_DISK_CLASS_HDD,
	}
	// Node names become file names and systemd instance names.
	nodeNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
)

// Server holds what an operator says about one node.
type Server struct {
	Name string `toml:"name"`
	Role string `toml:"role"`
	// Address is where others reach the node; for a gateway, its S3 endpoint.
	Address string `toml:"address"`
	// ListenAddress defaults to Address.
	ListenAddress string `toml:"listen_address,omitempty"`
	// HTTPAddress serves metrics, health checks and the status page. Empty turns them off.
	HTTPAddress string `toml:"http_address,omitempty"`
	// Machine, Rack and Zone are failure domains. Machine defaults to Name, and Rack to Machine.
	Machine       string `toml:"machine,omitempty"`
	Rack          string `toml:"rack,omitempty"`
	Zone          string `toml:"zone,omitempty"`
	DataDirectory string `toml:"data_directory"`
	// Disks holds one directory per disk of a storage server. It defaults to one inside DataDirectory.
	Disks []string `toml:"disks,omitempty"`
	// DiskClasses overrides the detected class of the disks that it lists by path, with "flash" or "hdd".
	DiskClasses map[string]string `toml:"disk_classes,inline,omitempty"`
	// Domain makes a gateway also accept virtual-host requests for BUCKET.Domain.
	Domain string `toml:"domain,omitempty"`
	// PublicURL is where S3 clients reach a gateway, such as a load balancer. It defaults to Address.
	PublicURL string `toml:"public_url,omitempty"`
	// These PEM files replace the node's certificate on a gateway's S3 listener.
	S3CertificateFile string `toml:"s3_certificate_file,omitempty"`
	S3PrivateKeyFile  string `toml:"s3_private_key_file,omitempty"`
	// TrustedProxies holds the IP addresses and CIDR prefixes of the load balancers in front of a gateway.
	TrustedProxies []string `toml:"trusted_proxies,omitempty"`
	// CacheSize is the block cache of a metadata server. Zero selects the default.
	CacheSize ByteCount `toml:"cache_size,omitempty"`
	// AuditLogDirectory holds a metadata server's audit log. It defaults to one inside DataDirectory.
	AuditLogDirectory string `toml:"audit_log_directory,omitempty"`
	// AuditLogSize bounds each stream of the audit log. Zero selects the default.
	AuditLogSize ByteCount `toml:"audit_log_size,omitempty"`
	// AcceptEmptiedWitnesses is the operator's statement that a metadata server's directory is no old copy.
	AcceptEmptiedWitnesses bool `toml:"accept_emptied_witnesses,omitempty"`
}

// Node is the complete configuration of one node.
type Node struct {
	Server
	ClusterID         string   `toml:"cluster_id"`
	MetadataAddresses []string `toml:"metadata_addresses"`
	// NodeSecrets are all accepted from other nodes; the first is presented to them.
	NodeSecrets []string `toml:"node_secrets"`
	// The three PEM values are empty when TLS is off.
	CACertificate string `toml:"ca_certificate,multiline,omitempty"`
	Certificate   string `toml:"certificate,multiline,omitempty"`
	PrivateKey    string `toml:"private_key,multiline,omitempty"`
	// Genesis is required on metadata servers.
	Genesis *Genesis `toml:"genesis,omitempty"`
}

// Genesis is the initial state of a cluster. It has no effect once the cluster exists.
type Genesis struct {
	// MetadataAddresses holds the metadata servers at cluster creation.
	MetadataAddresses []string `toml:"metadata_addresses"`
	AdminAccessKey    string   `toml:"admin_access_key"`
	AdminSecretKey    string   `toml:"admin_secret_key"`
	Settings          Settings `toml:"settings"`
}

// Validate checks the fields of one server.
func (s Server) Validate() error {
	switch {
	case !nodeNamePattern.MatchString(s.Name) || (len(s.Name) > 63):
		return fmt.Errorf(
			"name %q must have 1 to 63 letters, digits, dots, hyphens and underscores, and begin with a letter "+
				"or digit", s.Name,
		)
	case rolesByName[s.Role] == protocol.Role_ROLE_UNSPECIFIED:
		return fmt.Errorf("role is %q, expected storage, metadata or gateway", s.Role)
	case len(s.Disks) > 0 && s.Role != RoleStorage:
		return fmt.Errorf("disks is set on a node with role %s", s.Role)
	case !filepath.IsAbs(s.DataDirectory):
		return fmt.Errorf("data_directory is %q, expected an absolute path", s.DataDirectory)
	}
	for _, path := range s.Disks {
		if !filepath.IsAbs(path) {
			return fmt.Errorf("disks holds %q, expected an absolute path", path)
		}
	}
	for _, address := range []string{s.Address, cmp.Or(s.ListenAddress, s.Address), cmp.Or(s.HTTPAddress, s.Address)} {
		err := ValidateAddress(address)
		if err != nil {
			return err
		}
	}
	return errors.Join(s.validateDiskClasses(), s.validateGateway(), s.validateAuditLog())
}

func (s Server) validateAuditLog() error {
	const minSizeBytes = 1 << 20
	switch {
	case (s.Role != RoleMetadata) && ((s.AuditLogDirectory != "") || (s.AuditLogSize != 0)):
		return fmt.Errorf("audit_log_directory or audit_log_size is set on a node with role %s", s.Role)
	case (s.AuditLogDirectory != "") && !filepath.IsAbs(s.AuditLogDirectory):
		return fmt.Errorf("audit_log_directory is %q, expected an absolute path", s.AuditLogDirectory)
	case (s.AuditLogSize != 0) && (s.AuditLogSize < minSizeBytes):
		return fmt.Errorf("audit_log_size is %d bytes, expected at least %d", s.AuditLogSize, minSizeBytes)
	}
	return nil
}

func (s Server) validateDiskClasses() error {
	for path, name := range s.DiskClasses {
		if s.Role != RoleStorage || !slices.Contains(s.GetDiskPaths(), path) {
			return fmt.Errorf("disk_classes lists %q, which is not one of the node's disks", path)
		}
		if diskClassesByName[name] == protocol.DiskClass_DISK_CLASS_UNKNOWN {
			return fmt.Errorf("disk_classes gives %q the class %q, expected flash or hdd", path, name)
		}
	}
	return nil
}

// ParseDiskClasses returns DiskClasses in their wire form.
func (s Server) ParseDiskClasses() map[string]protocol.DiskClass {
	classes := map[string]protocol.DiskClass{}
	for path, name := range s.DiskClasses {
		classes[path] = diskClassesByName[name]
	}
	return classes
}

// ToProto returns the node's record for registration, with the default failure domains filled in.
func (s Server) ToProto() *protocol.Node {
	machine := cmp.Or(s.Machine, s.Name)
	return &protocol.Node{
		Name: s.Name, Role: rolesByName[s.Role], Address: s.Address, Machine: machine, Rack: cmp.Or(s.Rack, machine),
		Zone: s.Zone,
	}
}

// GetDiskPaths returns Disks or its default.
func (s Server) GetDiskPaths() []string {
	if len(s.Disks) == 0 {
		return []string{filepath.Join(s.DataDirectory, "disk")}
	}
	return s.Disks
}

// ListMountedPaths returns the disks outside DataDirectory. The operator creates their directories.
func (s Server) ListMountedPaths() []string {
	return slices.DeleteFunc(slices.Clone(s.Disks), func(path string) bool {
		return strings.HasPrefix(filepath.Clean(path), filepath.Clean(s.DataDirectory)+string(filepath.Separator))
	})
}

// LoadNode reads and validates a node configuration file.
func LoadNode(path string) (Node, error) {
	var node Node
	err := ReadFile(path, &node)
	if err != nil {
		return Node{}, err
	}
	err = node.Validate()
	if err != nil {
		return Node{}, fmt.Errorf("%s: %w", path, err)
	}
	return node, nil
}

// Validate checks that the required fields are present and well-formed.
func (n Node) Validate() error {
	err := n.Server.Validate()
	if err != nil {
		return err
	}
	if len(n.NodeSecrets) == 0 {
		return errors.New("node_secrets is missing")
	}
	if n.Role == RoleMetadata {
		if n.Genesis == nil {
			return errors.New("genesis is missing")
		}
		err := n.Genesis.Settings.ToProto().Validate()
		if err != nil {
			return err
		}
	}
	return n.GetClientConfig().Validate()
}

// GetClientConfig returns the configuration with which the node calls other nodes.
func (n Node) GetClientConfig() Client {
	return Client{
		ClusterID:         n.ClusterID,
		MetadataAddresses: n.MetadataAddresses,
		AccessKey:         protocol.NodeKeyID,
		SecretKey:         n.NodeSecrets[0],
		CACertificate:     n.CACertificate,
	}
}

// NewTLSConfig returns the configuration of the node's listeners, or nil if TLS is off.
func (n Node) NewTLSConfig() (*tls.Config, error) {
	if n.CACertificate == "" {
		return nil, nil
	}
	certificate, err := tls.X509KeyPair([]byte(n.Certificate), []byte(n.PrivateKey))
	if err != nil {
		return nil, fmt.Errorf("certificate and private_key: %w", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}, nil
}
