package inventory

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"

	"github.com/curlew-genomics/cpstore/internal/config"
)

const certificateLifetime = 10 * 365 * 24 * time.Hour

// keyPair holds a certificate and its private key in PEM.
type keyPair struct {
	Certificate string `toml:"certificate,multiline"`
	PrivateKey  string `toml:"private_key,multiline"`
}

func createAuthority(clusterID string) (keyPair, error) {
	return createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "cpstore CA " + clusterID, SerialNumber: rand.Text()},
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, nil)
}

// createNodeCertificate covers the native server name, and the hosts under which HTTP clients reach the node.
func createNodeCertificate(authority keyPair, server config.Server) (keyPair, error) {
	issuer, err := tls.X509KeyPair([]byte(authority.Certificate), []byte(authority.PrivateKey))
	if err != nil {
		return keyPair{}, fmt.Errorf("load the certificate authority: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: server.Name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames:    []string{config.TLSServerName},
	}
	addHost(template, getHost(server.Address))
	if server.PublicURL != "" {
		endpoint, err := config.ParseEndpoint(server.PublicURL)
		if err != nil {
			return keyPair{}, err
		}
		addHost(template, endpoint.Hostname())
	}
	if server.Domain != "" {
		template.DNSNames = append(template.DNSNames, server.Domain, "*."+server.Domain)
	}
	return createKeyPair(template, &issuer)
}

func addHost(template *x509.Certificate, host string) {
	ip := net.ParseIP(host)
	if ip != nil {
		template.IPAddresses = append(template.IPAddresses, ip)
	} else {
		template.DNSNames = append(template.DNSNames, host)
	}
}

// createKeyPair signs template with issuer, or with its own key if issuer is nil.
func createKeyPair(template *x509.Certificate, issuer *tls.Certificate) (keyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return keyPair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	// A process whose clock is behind, even one reset to the Unix epoch, must connect to learn the cluster's time.
	template.NotBefore = time.Unix(0, 0)
	template.NotAfter = time.Now().Add(certificateLifetime)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return keyPair{}, fmt.Errorf("create the certificate of %s: %w", template.Subject.CommonName, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return keyPair{}, err
	}
	return keyPair{
		Certificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		PrivateKey:  string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})),
	}, nil
}
