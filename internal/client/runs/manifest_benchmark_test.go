package runs

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkManifest(b *testing.B) {
	const fileCount = 200_000
	manifest := generateManifest(fileCount)
	encoded := encodeManifest(b, manifest)
	for name, run := range map[string]func() error{
		"Encode": func() error {
			_, err := manifest.computeEncodedBytes()
			return err
		},
		"Decode": func() error {
			_, err := decodeManifest(bytes.NewReader(encoded), int64(len(encoded)), nil)
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, run())
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*fileCount), "ns/file")
		})
	}
}
