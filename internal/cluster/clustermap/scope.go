package clustermap

import (
	"fmt"
	"strings"
)

// keyPattern matches the object keys that begin with text or, with isExact, the one key that equals it.
type keyPattern struct {
	text    string
	isExact bool
}

// includesPattern reports whether p matches every key that other matches.
func (p keyPattern) includesPattern(other keyPattern) bool {
	if p.isExact {
		return p == other
	}
	return strings.HasPrefix(other.text, p.text)
}

// Target is the part of a bucket on which a request needs its permission. The zero value is the whole bucket.
type Target struct {
	pattern keyPattern
	// acceptsSubset means that a permission on any key of pattern suffices.
	acceptsSubset bool
}

// RequireKey is the target of a request about one object key.
func RequireKey(key string) Target { return Target{pattern: keyPattern{text: key, isExact: true}} }

// RequireAllKeys is the target of a request that concerns every key that begins with prefix.
func RequireAllKeys(prefix string) Target { return Target{pattern: keyPattern{text: prefix}} }

// RequireAnyKey is the target of a request such as a listing, whose handler omits the keys outside the Scope.
func RequireAnyKey(prefix string) Target {
	return Target{pattern: keyPattern{text: prefix}, acceptsSubset: true}
}

// GetKey returns the key or the prefix of the target.
func (t Target) GetKey() string { return t.pattern.text }

func (t Target) formatName(bucketName string) string {
	switch {
	case t.pattern.isExact:
		return fmt.Sprintf("key %.200q of bucket %q", t.pattern.text, bucketName)
	case t.pattern.text != "":
		return fmt.Sprintf("prefix %.200q of bucket %q", t.pattern.text, bucketName)
	}
	return fmt.Sprintf("bucket %q", bucketName)
}

// Scope is the set of a bucket's keys on which an access key has a permission. The zero value is empty.
type Scope struct{ patterns []keyPattern }

var wholeBucket = Scope{patterns: []keyPattern{{}}}

// addPrefix adds the keys that a protocol.PrefixGrant with this prefix covers.
func (s *Scope) addPrefix(prefix string) {
	text, hasWildcard := strings.CutSuffix(prefix, "*")
	if hasWildcard || (text == "") || strings.HasSuffix(text, "/") {
		s.patterns = append(s.patterns, keyPattern{text: text})
		return
	}
	s.patterns = append(s.patterns, keyPattern{text: text + "/"}, keyPattern{text: text, isExact: true})
}

func (s Scope) satisfiesTarget(target Target) bool {
	for _, pattern := range s.patterns {
		if pattern.includesPattern(target.pattern) {
			return true
		}
		if target.acceptsSubset && target.pattern.includesPattern(pattern) {
			return true
		}
	}
	return false
}

// ContainsKey reports whether key is in the scope.
func (s Scope) ContainsKey(key string) bool { return s.satisfiesTarget(RequireKey(key)) }

// ContainsPrefix reports whether every key that begins with prefix is in the scope.
func (s Scope) ContainsPrefix(prefix string) bool { return s.satisfiesTarget(RequireAllKeys(prefix)) }

// FindNextKey returns the scope's lowest key above excludedKey, which must be outside the scope.
func (s Scope) FindNextKey(excludedKey string) (nextKey string, exists bool) {
	for _, pattern := range s.patterns {
		if (pattern.text > excludedKey) && (!exists || (pattern.text < nextKey)) {
			nextKey = pattern.text
			exists = true
		}
	}
	return nextKey, exists
}
