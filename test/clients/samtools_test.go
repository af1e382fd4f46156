//go:build clients

package clients

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/stretchr/testify/require"
)

const (
	readCount   = 150_000
	readLength  = 100
	readSpacing = 20
)

// generateSAM returns sorted alignments with random bases and qualities, so that the BAM needs several parts.
func generateSAM() (header string, alignments []string) {
	random := rand.New(rand.NewPCG(1, 2))
	bases := make([]byte, readLength)
	qualities := make([]byte, readLength)
	for index := range readCount {
		for offset := range readLength {
			bases[offset] = "ACGT"[random.IntN(4)]
			qualities[offset] = byte('#' + random.IntN(40))
		}
		alignments = append(
			alignments,
			fmt.Sprintf(
				"read%d\t0\tchr1\t%d\t60\t%dM\t*\t0\t0\t%s\t%s\n", index, 1+index*readSpacing, readLength, bases,
				qualities,
			),
		)
	}
	return fmt.Sprintf(
		"@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:%d\n", readCount*readSpacing+readLength,
	), alignments
}

func testSamtools(f *fixture) {
	f.environment = append(f.environment, "HTS_S3_HOST="+f.cluster.S3Endpoints[0], "HTS_S3_ADDRESS_STYLE=path")
	samtools := f.newTool("/usr/bin/samtools")
	if f.scheme == "https" {
		// htslib 1.16 ignores CURL_CA_BUNDLE when it writes, so samtools gets its own view of the system's bundle.
		samtools = f.newTool("/usr/bin/unshare", "--map-root-user", "--mount", "sh", "-c",
			`mount --bind "$0" /etc/ssl/certs/ca-certificates.crt && exec /usr/bin/samtools "$@"`, f.caPath)
	}
	url := "s3+" + f.scheme + "://" + f.bucket + "/run/reads.bam"
	header, alignments := generateSAM()
	f.writeFile("reads.sam", []byte(header+strings.Join(alignments, "")))

	samtools.run("view", "-b", "-o", url, "reads.sam")
	info, err := f.store.Stat(f.Context(), f.bucket, "run/reads.bam")
	require.NoError(f, err)
	require.Greater(f, info.PartCount, 1)
	samtools.run("quickcheck", url)
	require.True(f, samtools.run("view", url) == strings.Join(alignments, ""), "the alignments differ")

	samtools.run("index", url)
	require.Equal(f, "BAI\x01", string(f.readObject("run/reads.bam.bai")[:4]))
	// Read i covers positions 20i+1 to 20i+100.
	require.Equal(f, strings.Join(alignments[99_996:100_050], ""), samtools.run("view", url, "chr1:2000001-2001000"))
}
