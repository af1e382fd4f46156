package config

import (
	"fmt"
	"net/netip"
)

func (s Server) validateGateway() error {
	if (s.Role != RoleGateway) && (len(s.TrustedProxies) > 0) {
		return fmt.Errorf("trusted_proxies is set on a node with role %s", s.Role)
	}
	_, err := s.ParseTrustedProxies()
	return err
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
