//go:build clients

package clients

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

// sendAsDuckDB signs the headers that DuckDB signs, for the empty region, and returns the response with its header.
func (f *fixture) sendAsDuckDB(method, target, body string, curlFlags ...string) string {
	location := f.endpoint + "/" + f.bucket + target
	request, err := http.NewRequestWithContext(f.Context(), method, location, nil)
	require.NoError(f, err)
	if (method == http.MethodPost) || (method == http.MethodPut) {
		request.Header.Set("Content-Type", "application/octet-stream")
		curlFlags = append(curlFlags, "--data-binary", body)
	}
	payloadHash := fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
	sigv4.NewSigner(f.cluster.AccessKey, f.cluster.SecretKey, "").Sign(request, payloadHash, time.Now())
	for name := range request.Header {
		curlFlags = append(curlFlags, "--header", name+": "+request.Header.Get(name))
	}
	return f.newCurl().run(append(curlFlags, "--include", "--request", method, location)...)
}

func (f *fixture) findSubmatch(pattern, response string) string {
	match := regexp.MustCompile(pattern).FindStringSubmatch(response)
	require.NotNil(f, match, "%s in %s", pattern, response)
	return match[1]
}

// testDuckDBRequests sends the requests with which DuckDB's httpfs extension writes, globs and reads a file, according
// to its source. DuckDB refuses conda-forge's unsigned build of that extension. It searches responses as text, and
// does not decode XML, so the assertions do likewise.
func testDuckDBRequests(f *fixture) {
	const path = "/depths/lane%3D1/data%200.parquet"
	const content = "PAR1 rows PAR1"
	response := f.sendAsDuckDB(http.MethodPost, path+"?uploads=", "")
	uploadID := url.QueryEscape(f.findSubmatch(`<UploadId>(.*?)</UploadId>`, response))
	response = f.sendAsDuckDB(http.MethodPut, path+"?partNumber=1&uploadId="+uploadID, content)
	etag := f.findSubmatch(`(?i)\netag: (\S+)`, response)
	completion := `<CompleteMultipartUpload xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Part><ETag>` + etag +
		`</ETag><PartNumber>1</PartNumber></Part></CompleteMultipartUpload>`
	response = f.sendAsDuckDB(http.MethodPost, path+"?uploadId="+uploadID, completion)
	require.Contains(f, response, "<CompleteMultipartUploadResult")
	f.requireStored("depths/", files{"lane=1/data 0.parquet": []byte(content)})

	response = f.sendAsDuckDB(http.MethodGet, "/?encoding-type=url&list-type=2&prefix=depths%2F", "")
	key, err := url.QueryUnescape(f.findSubmatch(`<Contents>.*?<Key>(.*?)</Key>`, response))
	require.NoError(f, err)
	require.Equal(f, "depths/lane=1/data 0.parquet", key)
	response = f.sendAsDuckDB(http.MethodHead, path, "", "--head")
	require.Equal(f, fmt.Sprint(len(content)), f.findSubmatch(`(?i)\ncontent-length: (\d+)`, response))
	response = f.sendAsDuckDB(http.MethodGet, path, "", "--range", "5-8")
	require.Equal(f, "rows", f.findSubmatch(`\r\n\r\n(.*)$`, response))
}
