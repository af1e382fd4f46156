package protocol

import (
	"slices"
	"strings"
)

// MaxCORSBytes bounds a bucket's encoded CORS rules, which every process keeps in its cluster map.
const MaxCORSBytes = 8 << 10

var corsMethods = []string{"GET", "HEAD", "PUT", "POST", "DELETE"}

// Validate accepts nil.
func (c *CorsConfiguration) Validate() error {
	if c.SizeVT() > MaxCORSBytes {
		return Errorf(Code_INVALID_ARGUMENT, "the CORS rules have %d bytes, the limit is %d", c.SizeVT(), MaxCORSBytes)
	}
	for _, rule := range c.GetRules() {
		err := rule.validate()
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *CorsRule) validate() error {
	if (len(r.AllowedOrigins) == 0) || (len(r.AllowedMethods) == 0) {
		return Errorf(Code_INVALID_ARGUMENT, "a CORS rule needs an allowed origin and an allowed method")
	}
	for _, method := range r.AllowedMethods {
		if !slices.Contains(corsMethods, method) {
			return Errorf(Code_INVALID_ARGUMENT, "a CORS rule allows %.16q, expected one of %s", method, corsMethods)
		}
	}
	isInvalid := func(character rune) bool { return (character <= ' ') || (character > '~') }
	for _, pattern := range slices.Concat(r.AllowedOrigins, r.AllowedHeaders, r.ExposedHeaders) {
		if (strings.Count(pattern, "*") > 1) || strings.ContainsFunc(pattern, isInvalid) {
			return Errorf(Code_INVALID_ARGUMENT,
				"a CORS rule holds %.64q, expected ASCII without blanks and with at most one *", pattern)
		}
	}
	return nil
}
