package objectio

import "github.com/curlew-genomics/cpstore/internal/protocol"

// CORSRule lets web pages of other origins use a bucket through the S3 gateways. It grants no access: each request
// still needs a signature. An origin or an allowed header may contain one "*".
type CORSRule struct {
	ID             string
	AllowedOrigins []string
	// AllowedMethods is a subset of GET, HEAD, PUT, POST and DELETE.
	AllowedMethods []string
	AllowedHeaders []string
	ExposedHeaders []string
	// MaxAgeSeconds is how long a browser may cache a preflight response. Zero selects the browser's default.
	MaxAgeSeconds uint32
}

func encodeCORSRules(rules []CORSRule) *protocol.CorsConfiguration {
	configuration := &protocol.CorsConfiguration{}
	for _, rule := range rules {
		configuration.Rules = append(configuration.Rules, &protocol.CorsRule{
			Id: rule.ID, AllowedOrigins: rule.AllowedOrigins, AllowedMethods: rule.AllowedMethods,
			AllowedHeaders: rule.AllowedHeaders, ExposedHeaders: rule.ExposedHeaders, MaxAgeSeconds: rule.MaxAgeSeconds,
		})
	}
	return configuration
}

// decodeCORSRules returns a copy, since the cluster map is shared.
func decodeCORSRules(configuration *protocol.CorsConfiguration) []CORSRule {
	var rules []CORSRule
	for _, rule := range configuration.CloneVT().GetRules() {
		rules = append(rules, CORSRule{
			ID: rule.Id, AllowedOrigins: rule.AllowedOrigins, AllowedMethods: rule.AllowedMethods,
			AllowedHeaders: rule.AllowedHeaders, ExposedHeaders: rule.ExposedHeaders, MaxAgeSeconds: rule.MaxAgeSeconds,
		})
	}
	return rules
}
