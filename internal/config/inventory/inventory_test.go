package inventory

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/curlew-genomics/cpstore/internal/config"
)

const examplePath = "../../../deploy/inventory.toml"

func loadChangedExample(t *testing.T, change func(string) string) (Inventory, error) {
	text, err := os.ReadFile(examplePath)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "inventory.toml")
	require.NoError(t, os.WriteFile(path, []byte(change(string(text))), 0o600))
	return Load(path)
}

func TestLoadAcceptsWindowsEncodings(t *testing.T) {
	expected, err := Load(examplePath)
	require.NoError(t, err)
	for name, change := range map[string]func(string) string{
		"CRLF":  func(text string) string { return strings.ReplaceAll(text, "\n", "\r\n") },
		"UTF-8": func(text string) string { return "\ufeff" + text },
		"UTF-16": func(text string) string {
			encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
			return encoded
		},
	} {
		loaded, err := loadChangedExample(t, change)
		require.NoError(t, err, name)
		assert.Equal(t, expected, loaded, name)
	}
}

func TestTLSIsTheDefaultOffLoopback(t *testing.T) {
	for _, address := range []string{"127.0.0.1:7400", "[::1]:7400", "localhost:7400"} {
		assert.False(t, Inventory{Servers: []config.Server{{Address: address}}}.isTLSEnabled(), address)
	}
	for _, server := range []config.Server{
		{Address: "192.0.2.1:7400"}, {Address: "storage-1:7400"},
		{Address: "127.0.0.1:7400", ListenAddress: ":7400"}, {Address: "127.0.0.1:7400", HTTPAddress: "0.0.0.0:7401"},
	} {
		assert.True(
			t, Inventory{Servers: []config.Server{{Address: "127.0.0.1:7000"}, server}}.isTLSEnabled(), "%+v", server,
		)
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	for _, mistake := range []struct{ old, replacement, message string }{
		{"shard_count", "shards", `:5: unknown key "settings.shards"`},
		{"shard_count = 64", `read_lease = 300`, `invalid duration "300"`},
		{"shard_count = 64", `read_lease = "5 minutes"`, `invalid duration "5 minutes"`},
		{"shard_count = 64", `inline_limit = "1 MiB"`, "inline_limit"},
		{`role = "gateway"`, `role = "s3"`, `role is "s3"`},
		{`name = "storage-2"`, `name = "storage-1"`, "both have the name storage-1"},
		{`name = "storage-2"`, `name = "../x"`, `name "../x"`},
		{"storage-2.example.com:7400", "storage-2.example.com", "expected HOST:PORT"},
		{"storage-2.example.com:7400", "storage-1.example.com:7401", "both have the directory /srv/disk-1/cpstore"},
		{"metadata-2.example.com:7400", "metadata-1.example.com:7401", "metadata servers are on 2 machines"},
		{"max_fragments_per_rack = 2", "max_fragments_per_rack = 1", "only 4 storage machines"},
		{"disks = [", `disk_classes = { "/srv/flash" = "flash" }` + "\ndisks = [", "not one of the node's disks"},
		{"disks = [", `disk_classes = { "/srv/disk-1/cpstore" = "ssd" }` + "\ndisks = [", "expected flash or hdd"},
		{`"/var/lib/cpstore/storage-1"`, `"~/cpstore"`, "absolute path"},
	} {
		_, err := loadChangedExample(t, func(text string) string {
			return strings.Replace(text, mistake.old, mistake.replacement, 1)
		})
		assert.ErrorContains(t, err, mistake.message)
	}
}

func isTrusted(t *testing.T, caller, server config.Node) bool {
	clientTLS, err := caller.GetClientConfig().NewTLSConfig()
	require.NoError(t, err)
	pair, err := tls.X509KeyPair([]byte(server.Certificate), []byte(server.PrivateKey))
	require.NoError(t, err)
	_, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: clientTLS.RootCAs, DNSName: clientTLS.ServerName})
	return err == nil && strings.Contains(strings.Join(server.NodeSecrets, " "), caller.NodeSecrets[0])
}

func TestRotationKeepsAdjacentStepsCompatible(t *testing.T) {
	example, err := Load(examplePath)
	require.NoError(t, err)
	directory := t.TempDir()
	var nodes []config.Node
	for _, step := range []string{"", "", "add", "switch", "retire"} {
		_, err := Write(example, directory, step)
		require.NoError(t, err)
		path := GetNodePath(directory, "metadata-1")
		node, err := config.LoadNode(path)
		require.NoError(t, err)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
		if len(nodes) > 0 {
			previous := nodes[len(nodes)-1]
			require.Equal(t, previous.Genesis, node.Genesis)
			require.True(t, isTrusted(t, previous, node) && isTrusted(t, node, previous), "step %q", step)
		}
		nodes = append(nodes, node)
	}
	require.False(t, isTrusted(t, nodes[0], nodes[len(nodes)-1]))
	_, err = Write(example, directory, "retire")
	require.ErrorContains(t, err, `the next rotation step is "add"`)
}

func TestWriteKeepsFilesThatItCannotReproduce(t *testing.T) {
	example, err := Load(examplePath)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		removedNames  []string
		clientSuffix  string
		expectedError string
	}{
		"no secrets":      {removedNames: []string{secretsFileName}, expectedError: "put back its secrets.toml"},
		"only node files": {removedNames: []string{secretsFileName, ClientFileName}, expectedError: "put back"},
		"invalid client":  {clientSuffix: "unknown = 1\n", expectedError: `unknown key "unknown"`},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			deployment, err := Write(example, directory, "")
			require.NoError(t, err)
			clientPath := filepath.Join(directory, ClientFileName)
			clientText, err := os.ReadFile(clientPath)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(clientPath, append(clientText, test.clientSuffix...), 0o600))
			for _, removedName := range test.removedNames {
				require.NoError(t, os.Remove(filepath.Join(directory, removedName)))
			}
			_, err = Write(example, directory, "")
			require.ErrorContains(t, err, test.expectedError)
			node, err := config.LoadNode(GetNodePath(directory, "metadata-1"))
			require.NoError(t, err)
			require.Equal(t, deployment.Client.ClusterID, node.ClusterID)
		})
	}
}

func TestCertificatesSurviveRepeatedConversionToCRLF(t *testing.T) {
	example, err := Load(examplePath)
	require.NoError(t, err)
	directory := t.TempDir()
	first, err := Write(example, directory, "")
	require.NoError(t, err)
	for range 3 {
		path := filepath.Join(directory, secretsFileName)
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(text), "\n", "\r\n")), 0o600))
		deployment, err := Write(example, directory, "")
		require.NoError(t, err)
		require.Equal(t, first.Client.CACertificate, deployment.Client.CACertificate)
	}
}

func TestSecretsOfAnotherVersionAreRefused(t *testing.T) {
	inventory, err := Load(examplePath)
	require.NoError(t, err)
	secrets, err := NewSecrets(inventory)
	require.NoError(t, err)
	secrets.Version++
	directory := t.TempDir()
	require.NoError(t, config.WriteFile(filepath.Join(directory, secretsFileName), secrets))
	_, err = Write(inventory, directory, "")
	require.ErrorContains(t, err, "has version 2")
}
