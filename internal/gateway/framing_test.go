package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeaderScanFindsContentLengthAcrossReads(t *testing.T) {
	for header, expected := range map[string]bool{
		"PUT / HTTP/1.1\r\nContent-Type: a\r\nCONTENT-length: 1\r\n\r\n": true,
		"PUT / HTTP/1.1\nContent\nContent-Length: 1\n\n":                 true,
		"PUT / HTTP/1.1\r\nX-Amz-Decoded-Content-Length: 1\r\n\r\n":      false,
	} {
		for readSize := 1; readSize <= len(header); readSize++ {
			var scan headerScan
			for data := range slices.Chunk([]byte(header), readSize) {
				scan.addData(data)
			}
			require.Equal(t, expected, scan.unclaimedCount > 0, "%q in reads of %d bytes", header, readSize)
		}
	}
}
