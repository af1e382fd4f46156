package gateway_test

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/crc"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// writeMethod stores content under a path of the form /BUCKET/KEY, and returns the HTTP status or its equivalent.
type writeMethod struct {
	name  string
	write func(f *fixture, path string, content []byte) int
}

var writeMethods = []writeMethod{
	{"multipart upload", newMultipartWriter(minPartSize)},
	{"multipart upload with longer parts", newMultipartWriter(minPartSize + 7)},
	{"native put", func(f *fixture, path string, content []byte) int {
		bucketName, key, _ := strings.Cut(path[1:], "/")
		_, err := f.store.Put(f.Context(), bucketName, key, bytes.NewReader(content), client.PutOptions{})
		if errors.Is(err, client.ErrPreconditionFailed) {
			return http.StatusPreconditionFailed
		}
		require.NoError(f, err)
		return http.StatusOK
	}},
	{"put", func(f *fixture, path string, content []byte) int { return f.send("PUT "+path, content).status }},
	{"multipart upload with one part", newMultipartWriter(2 * minPartSize)},
	{"copy", func(f *fixture, path string, content []byte) int {
		f.put("/runs/source", content)
		return f.send("PUT "+path, nil, sourceHeader).status
	}},
}

func newMultipartWriter(partSize int) func(*fixture, string, []byte) int {
	return func(f *fixture, path string, content []byte) int {
		parts := [][]byte{content}
		if len(content) > partSize {
			parts = slices.Collect(slices.Chunk(content, partSize))
		}
		return f.send("POST "+f.stageUpload(path, parts), formatCompletion(parts...)).status
	}
}

// alterContent returns other bytes, of the same size unless content is empty.
func alterContent(content []byte) []byte {
	altered := make([]byte, max(len(content), 1))
	copy(altered, content)
	altered[0]++
	return altered
}

func TestPublishedFileAcceptsOnlyIdenticalBytes(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const path = "/runs/run/reads.bam"
		content := testutil.GenerateBytes(minPartSize + 1000)
		directory := f.TempDir()
		require.NoError(f, os.WriteFile(filepath.Join(directory, "reads.bam"), content, 0o600))
		_, err := f.store.Publish(f.Context(), directory, bucket, "run", client.PublishOptions{})
		require.NoError(f, err)

		for _, method := range writeMethods {
			require.Equal(f, http.StatusPreconditionFailed, method.write(f, path, alterContent(content)), method.name)
			require.Equal(f, http.StatusOK, method.write(f, path, content), method.name)
			_, err = f.store.Download(f.Context(), bucket, "run", f.TempDir(), client.DownloadOptions{})
			require.NoError(f, err, method.name)
		}
		for _, path := range []string{path, "/runs/run/manifest.json"} {
			f.put(path, nil, "X-Amz-Copy-Source: "+path, "X-Amz-Metadata-Directive: REPLACE", "X-Amz-Meta-Mtime: 1")
			f.send("DELETE "+path+"?tagging", nil).requireStatus(http.StatusNoContent)
			refusal := f.send("PUT "+path, []byte("other")).requireStatus(http.StatusPreconditionFailed)
			require.Contains(f, string(refusal.body), "immutable")
		}
		_, err = f.store.Download(f.Context(), bucket, "run", f.TempDir(), client.DownloadOptions{})
		require.NoError(f, err)
		require.Equal(f, "1", f.requireContent(path, content).header.Get("X-Amz-Meta-Mtime"))

		f.send("DELETE "+path, nil).requireStatus(http.StatusNoContent)
		f.put(path, []byte("other"))
		f.put(path, []byte("mutable"))
	})
}

func TestWriteOnceBucketAcceptsIdenticalBytes(t *testing.T) {
	for name, size := range map[string]int{"directory marker": 0, "inline": 10, "two parts": minPartSize + 1000} {
		t.Run(name, func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				const path = "/once/key"
				require.NoError(f, f.store.CreateBucket(f.Context(), "once", client.BucketOptions{IsWriteOnce: true}))
				content := testutil.GenerateBytes(size)
				for _, method := range writeMethods {
					require.Equal(f, http.StatusOK, method.write(f, path, content), method.name)
				}
				for _, method := range writeMethods {
					f.send("DELETE "+path, nil).requireStatus(http.StatusNoContent)
					status := method.write(f, path, alterContent(content))
					require.Equal(f, http.StatusPreconditionFailed, status, method.name)
					require.Equal(f, http.StatusOK, method.write(f, path, content), method.name)
				}
				f.requireContent(path, content)
			})
		})
	}
}

// addCRCPolynomial returns other bytes with the same size and CRC-64/NVME.
func addCRCPolynomial(content []byte) []byte {
	altered := slices.Clone(content)
	subtle.XORBytes(altered, content, []byte{0x6b, 0x93, 0x97, 0x58, 0x53, 0x26, 0xd9, 0x34, 0x01})
	return altered
}

func TestEqualCRCDoesNotReplaceImmutableContent(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const path = "/once/key"
		require.NoError(f, f.store.CreateBucket(f.Context(), "once", client.BucketOptions{IsWriteOnce: true}))
		content := testutil.GenerateBytes(minPartSize + 1000)
		altered := addCRCPolynomial(content)
		require.Equal(f, crc.Compute64(content), crc.Compute64(altered))
		requireRefusals := func() {
			for _, method := range writeMethods {
				require.Equal(f, http.StatusPreconditionFailed, method.write(f, path, altered), method.name)
			}
		}
		for _, method := range []writeMethod{writeMethods[0], writeMethods[2]} {
			require.Equal(f, http.StatusOK, method.write(f, path, content), method.name)
			requireRefusals()
			f.requireContent(path, content)
			f.deletePath(path)
			requireRefusals()
		}

		writer := f.withGrants(admin.Grant{Bucket: "once", CanWrite: true})
		require.Equal(f, http.StatusOK, writeMethods[0].write(writer, path, content), "without a read grant")
	})
}
