package protocol

import "strings"

// HasContentType reports whether the Content-Type of systemMetadata starts with contentType,
// so that a parameter such as charset may follow.
func HasContentType(systemMetadata map[string]string, contentType string) bool {
	return strings.HasPrefix(systemMetadata["Content-Type"], contentType)
}

// ManifestContentType is the content type of a run's manifest.
const ManifestContentType = "application/json"

// HasManifestType reports whether o, which may be nil, has or inherits ManifestContentType. It needs the attributes.
func (o *Object) HasManifestType() bool {
	// Only clients validate attributes.
	var attributes Attributes
	isValid := attributes.UnmarshalVT(o.GetAttributes()) == nil
	return o.GetInheritsManifestType() || (isValid && HasContentType(attributes.SystemMetadata, ManifestContentType))
}
