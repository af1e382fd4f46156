package gateway

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

// The expected values are those of v0.1.0. A retry may reach a gateway of either release.
func TestCompletionFingerprintIsStable(t *testing.T) {
	plain := &completion{Parts: []requestedPart{{PartNumber: 1, ETag: "a"}}}
	full := &completion{
		condition:    client.Condition{IfAbsent: true, IfVersion: 300, IfExists: true, IfETag: "é\\", IfNotETag: "b"},
		declared:     checksum{value: "AAAAAA=="},
		checksumType: fullObjectType,
		sizeText:     "7",
	}
	document := `<CompleteMultipartUpload xmlns="http://s3.amazonaws.com/doc/2006-03-01/">
		<Part><PartNumber>1</PartNumber><ETag>a</ETag><ChecksumCRC32>b</ChecksumCRC32><Size>"</Size></Part>
		<Part><PartNumber>12</PartNumber><ETag>c</ETag></Part></CompleteMultipartUpload>`
	require.NoError(t, decodeXML([]byte(document), full))
	require.Equal(t, "1517b42a3830af4558a9fca1ec7217741581c5359e0a368088f77f6636e1478e", plain.computeFingerprint())
	require.Equal(t, "403c1b15509968ddecb166f6ee007eca669f14593b6ace27d344d349fed120f4", full.computeFingerprint())
	// The gateway cannot set an unexported field.
	isUnexported := func(field reflect.StructField) bool { return !field.IsExported() }
	require.Len(t, slices.DeleteFunc(reflect.VisibleFields(reflect.TypeFor[client.Condition]()), isUnexported), 5,
		"formatCondition must encode a new field, and only if it is set")
}
