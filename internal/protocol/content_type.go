package protocol

import "strings"

// HasContentType reports whether the Content-Type of systemMetadata starts with contentType,
// so that a parameter such as charset may follow.
func HasContentType(systemMetadata map[string]string, contentType string) bool {
	return strings.HasPrefix(systemMetadata["Content-Type"], contentType)
}
