package inventory

import (
	"crypto/rand"
	"fmt"

	"github.com/google/uuid"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const secretsVersion = 1

// Secrets is a cluster's identity. It is generated once and reused whenever the inventory changes.
type Secrets struct {
	Version   int            `toml:"version"`
	ClusterID string         `toml:"cluster_id"`
	Genesis   config.Genesis `toml:"genesis"`
	// Nodes present the first credential and trust all. There are two during a rotation.
	Credentials []credential `toml:"credential"`
}

type credential struct {
	Generation int     `toml:"generation"`
	NodeSecret string  `toml:"node_secret"`
	Authority  keyPair `toml:"authority"`
}

// NewSecrets generates the identity of a new cluster.
func NewSecrets(inventory Inventory) (*Secrets, error) {
	accessKey, secretKey := protocol.GenerateCredential()
	secrets := &Secrets{
		Version:   secretsVersion,
		ClusterID: uuid.NewString(),
		Genesis: config.Genesis{
			MetadataAddresses: inventory.listMetadataAddresses(),
			AdminAccessKey:    accessKey,
			AdminSecretKey:    secretKey,
			Settings:          inventory.Settings,
		},
	}
	return secrets, secrets.addCredential(1)
}

func loadSecrets(path string) (*Secrets, error) {
	secrets := new(Secrets)
	err := config.ReadFile(path, secrets)
	if err != nil {
		return nil, err
	}
	if secrets.Version != secretsVersion || len(secrets.Credentials) == 0 {
		return nil, fmt.Errorf(
			"%s has version %d and %d credentials, expected version %d and at least one", path, secrets.Version,
			len(secrets.Credentials), secretsVersion,
		)
	}
	return secrets, nil
}

func (s *Secrets) addCredential(generation int) error {
	authority, err := createAuthority(s.ClusterID)
	if err != nil {
		return err
	}
	s.Credentials = append(s.Credentials, credential{
		Generation: generation, NodeSecret: rand.Text() + rand.Text(), Authority: authority,
	})
	return nil
}

// rotate performs one step of replacing the node secret and the CA. Nodes that are
// one step apart still trust each other, so each step can be a rolling restart.
func (s *Secrets) rotate(step string) error {
	nextStep := "add"
	if len(s.Credentials) > 1 {
		nextStep = "switch"
		if s.Credentials[0].Generation > s.Credentials[1].Generation {
			nextStep = "retire"
		}
	}
	if step != nextStep {
		return fmt.Errorf("the next rotation step is %q, not %q", nextStep, step)
	}
	switch step {
	case "add":
		return s.addCredential(s.Credentials[0].Generation + 1)
	case "switch":
		s.Credentials[0], s.Credentials[1] = s.Credentials[1], s.Credentials[0]
	default:
		s.Credentials = s.Credentials[:1]
	}
	return nil
}
