package chunked_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/chunked"
	"github.com/curlew-genomics/cpstore/internal/gateway/chunked/chunkedtest"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

const (
	trailerName = "x-amz-checksum-crc32c"
	trailer     = trailerName + ":sOO8/Q=="
)

// newSigner signs the request of the chunked upload examples in the Amazon S3 API reference.
func newSigner(payloadMode string, extraHeader http.Header) *sigv4.ChunkSigner {
	request, _ := http.NewRequest(http.MethodPut, "https://s3.amazonaws.com/examplebucket/chunkObject.txt", nil)
	request.Header = extraHeader
	request.Header.Set("Content-Encoding", "aws-chunked")
	request.Header.Set("X-Amz-Decoded-Content-Length", "66560")
	request.Header.Set("X-Amz-Storage-Class", "REDUCED_REDUNDANCY")
	signer := sigv4.NewSigner("AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY", "us-east-1")
	return new(signer.Sign(request, payloadMode, time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC)))
}

func newTrailerSigner() *sigv4.ChunkSigner {
	return newSigner(sigv4.StreamingSignedTrailer, http.Header{"X-Amz-Trailer": {trailerName}})
}

func TestDecodesPublishedExamples(t *testing.T) {
	first := strings.Repeat("a", 65536)
	second := strings.Repeat("a", 1024)
	signed := "10000;chunk-signature=ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648\r\n" + first +
		"\r\n" +
		"400;chunk-signature=0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497\r\n" + second + "\r\n" +
		"0;chunk-signature=b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9\r\n\r\n"
	signer := newSigner(sigv4.StreamingSigned, http.Header{"Content-Length": {"66824"}})
	require.NoError(
		t, iotest.TestReader(chunked.NewReader(strings.NewReader(signed), signer, ""), []byte(first+second)),
	)

	withTrailer := "10000;chunk-signature=b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2\r\n" +
		first + "\r\n" +
		"400;chunk-signature=1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7\r\n" + second + "\r\n" +
		"0;chunk-signature=2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992\r\n" + trailer + "\r\n" +
		"x-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n"
	// minio-go puts a blank line between the trailer and its signature.
	for _, body := range []string{withTrailer, strings.Replace(withTrailer, trailer, trailer+"\n", 1)} {
		reader := chunked.NewReader(strings.NewReader(body), newTrailerSigner(), trailerName)
		require.NoError(t, iotest.TestReader(reader, []byte(first+second)))
		require.Equal(t, "sOO8/Q==", reader.TrailerValue())
	}
}

func TestRefusesEveryTruncation(t *testing.T) {
	body := chunkedtest.Encode([]byte("ACGTACGTAC"), 4, nil, trailer)
	// The final blank line carries nothing, and some clients omit it.
	for length := range len(body) - len("\r\n") {
		_, err := io.ReadAll(chunked.NewReader(bytes.NewReader(body[:length]), nil, trailerName))
		require.Error(t, err, "body %q", body[:length])
	}
}

func TestRefusesMalformedFraming(t *testing.T) {
	for body, expected := range map[string]apierror.Code{
		"-1\r\na\r\n0\r\n":                              apierror.InvalidRequest,
		"ffffffffffffffff\r\n":                          apierror.InvalidRequest,
		"7fffffffffffffff\r\nabc":                       apierror.IncompleteBody,
		"1\r\nab\r\n0\r\n":                              apierror.InvalidRequest,
		"1;chunk-signature=00\r\na\r\n":                 apierror.InvalidRequest,
		strings.Repeat("0", 600) + "\r\n":               apierror.InvalidRequest,
		"0\r\n\r\n":                                     apierror.MalformedTrailer,
		"0\r\nx-amz-meta-a:b\r\n\r\n":                   apierror.MalformedTrailer,
		"0\r\n" + trailer + "\r\n" + trailer + "\r\n":   apierror.MalformedTrailer,
		"0\r\n" + trailer + strings.Repeat("\r\n", 100): apierror.MalformedTrailer,
	} {
		_, err := io.ReadAll(chunked.NewReader(strings.NewReader(body), nil, trailerName))
		require.ErrorIs(t, err, expected, "body %.40q", body)
	}
}

// FuzzSignedBody checks that no edit of a signed body yields other content or another trailer.
func FuzzSignedBody(f *testing.F) {
	content := []byte("ACGTACGTACGTTTGA")
	body := chunkedtest.Encode(content, 6, newTrailerSigner(), trailer)
	f.Add(body)
	f.Add(chunkedtest.Encode(content, 6, nil, trailer))
	for index := range body {
		edited := bytes.Clone(body)
		edited[index] ^= 1
		f.Add(edited)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		reader := chunked.NewReader(bytes.NewReader(body), newTrailerSigner(), trailerName)
		decoded, err := io.ReadAll(reader)
		if err != nil {
			require.ErrorAs(t, err, new(*apierror.Error))
			return
		}
		require.Equal(t, content, decoded)
		require.Equal(t, "sOO8/Q==", reader.TrailerValue())
	})
}

// FuzzUnsignedBody decodes arbitrary input, and checks that it also survives a round trip as content.
func FuzzUnsignedBody(f *testing.F) {
	f.Add([]byte("3\r\nabc\r\n0\r\n\r\n"), uint8(2))
	f.Fuzz(func(t *testing.T, input []byte, chunkSize uint8) {
		decoded, _ := io.ReadAll(chunked.NewReader(bytes.NewReader(input), nil, ""))
		require.LessOrEqual(t, len(decoded), len(input))

		body := chunkedtest.Encode(input, int(chunkSize)+1, nil, trailer)
		decoded, err := io.ReadAll(chunked.NewReader(iotest.HalfReader(bytes.NewReader(body)), nil, trailerName))
		require.NoError(t, err)
		require.Equal(t, string(input), string(decoded))
	})
}
