package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
)

var defaultPortsByScheme = map[string]string{"http": ":80", "https": ":443"}

var hostNamePattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*\.?$`)

func (s Server) validateGateway() error {
	hasCertificate := (s.S3CertificateFile != "") || (s.S3PrivateKeyFile != "")
	if (s.Role != RoleGateway) && (hasCertificate || (s.PublicURL != "") || (len(s.TrustedProxies) > 0)) {
		return fmt.Errorf("public_url, trusted_proxies or an S3 certificate is set on a node with role %s", s.Role)
	}
	if hasCertificate && (!filepath.IsAbs(s.S3CertificateFile) || !filepath.IsAbs(s.S3PrivateKeyFile)) {
		return fmt.Errorf("s3_certificate_file is %q and s3_private_key_file is %q, expected two absolute paths",
			s.S3CertificateFile, s.S3PrivateKeyFile)
	}
	if (s.Domain != "") && !hostNamePattern.MatchString(s.Domain) {
		return fmt.Errorf("domain is %q, expected a host name without a scheme, a port or a wildcard", s.Domain)
	}
	if s.PublicURL != "" {
		endpoint, err := ParseEndpoint(s.PublicURL)
		if err != nil {
			return fmt.Errorf("public_url: %w", err)
		}
		domain := strings.ToLower(strings.TrimSuffix(s.Domain, "."))
		bucket, isBelowDomain := strings.CutSuffix(strings.TrimSuffix(endpoint.Hostname(), "."), "."+domain)
		if isBelowDomain {
			return fmt.Errorf("the host of public_url %q is also that of a bucket %q in domain %q; "+
				"set domain to that host, or to a name that it is not below", s.PublicURL, bucket, s.Domain)
		}
	}
	_, err := s.ParseTrustedProxies()
	return err
}

// ParseEndpoint parses the URL of an S3 endpoint. The result's Host is the Host header that a browser sends,
// which signatures cover: it is in lowercase, and has no default port.
func ParseEndpoint(text string) (url.URL, error) {
	invalidErr := fmt.Errorf("invalid endpoint %q, expected http://HOST[:PORT] or https://HOST[:PORT]", text)
	parsed, err := url.Parse(strings.ToLower(strings.TrimSuffix(text, "/")))
	if err != nil {
		return url.URL{}, invalidErr
	}
	endpoint := url.URL{Scheme: parsed.Scheme, Host: parsed.Host}
	defaultPort, isHTTP := defaultPortsByScheme[parsed.Scheme]
	if !isHTTP || (parsed.Hostname() == "") || (*parsed != endpoint) {
		return url.URL{}, invalidErr
	}
	endpoint.Host = strings.TrimSuffix(endpoint.Host, defaultPort)
	return endpoint, nil
}

// GetPublicURL returns a gateway's PublicURL or its default.
func (n Node) GetPublicURL() string {
	scheme := "https://"
	if (n.CACertificate == "") && (n.S3CertificateFile == "") {
		scheme = "http://"
	}
	return cmp.Or(n.PublicURL, scheme+n.Address)
}

// ListOwnHosts returns a gateway's Address and the host of its PublicURL, in the form of a Host header.
func (s Server) ListOwnHosts() []string {
	endpoint, err := ParseEndpoint(s.PublicURL)
	if err != nil {
		return []string{s.Address}
	}
	return []string{s.Address, endpoint.Host}
}

// ParseTrustedProxies returns TrustedProxies as prefixes.
func (s Server) ParseTrustedProxies() ([]netip.Prefix, error) {
	var prefixes []netip.Prefix
	for _, text := range s.TrustedProxies {
		address, err := netip.ParseAddr(text)
		if err == nil {
			address = address.Unmap()
			prefixes = append(prefixes, netip.PrefixFrom(address, address.BitLen()))
			continue
		}
		prefix, err := netip.ParsePrefix(text)
		if err != nil {
			return nil, fmt.Errorf("trusted_proxies holds %q, expected an IP address or a CIDR prefix", text)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}
