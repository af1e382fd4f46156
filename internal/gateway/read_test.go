package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestRanges(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/key", []byte("0123456789"))
		for specification, expected := range map[string][2]string{
			"0-0":                     {"0", "bytes 0-0/10"},
			"7-":                      {"789", "bytes 7-9/10"},
			"7-999999999999999999999": {"789", "bytes 7-9/10"},
			"-2":                      {"89", "bytes 8-9/10"},
			"-20":                     {"0123456789", "bytes 0-9/10"},
			"5-2":                     {"0123456789", ""},
			"0-1,4-5":                 {"0123456789", ""},
		} {
			response := f.send("GET /runs/key", nil, "Range: bytes="+specification)
			require.Equal(
				f, expected, [2]string{string(response.body), response.header.Get("Content-Range")}, specification,
			)
			require.Equal(f, expected[1] != "", response.status == http.StatusPartialContent, specification)
			require.Equal(
				f, expected[1],
				f.send("HEAD /runs/key", nil, "Range: bytes="+specification).header.Get("Content-Range"),
			)
		}
		for _, specification := range []string{"-0", "10-20", "999999999999999999999-"} {
			f.send("GET /runs/key", nil, "Range: bytes="+specification).requireError(
				http.StatusRequestedRangeNotSatisfiable, "InvalidRange",
			)
		}
	})
}

func TestReadConditions(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		etag := f.put("/runs/key", []byte("content")).header.Get("ETag")
		past := time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat)
		future := time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
		for headers, expected := range map[string]int{
			`If-Match: "abc", ` + etag:                            http.StatusOK,
			"If-Match: abc":                                       http.StatusPreconditionFailed,
			"If-Match: abc|Range: bytes=100-":                     http.StatusPreconditionFailed,
			"If-Match: " + etag + "|If-Unmodified-Since: " + past: http.StatusOK,
			"If-Unmodified-Since: " + past:                        http.StatusPreconditionFailed,
			"If-None-Match: " + etag:                              http.StatusNotModified,
			"If-None-Match: abc|If-Modified-Since: " + future:     http.StatusOK,
			"If-Modified-Since: " + future:                        http.StatusNotModified,
			"If-Range: " + etag + "|Range: bytes=1-":              http.StatusPartialContent,
			"If-Range: abc|Range: bytes=1-":                       http.StatusOK,
		} {
			require.Equal(f, expected, f.send("HEAD /runs/key", nil, strings.Split(headers, "|")...).status, headers)
			response := f.send("GET /runs/key", nil, strings.Split(headers, "|")...)
			require.Equal(f, expected, response.status, headers)
			require.Equal(f, expected == http.StatusOK, string(response.body) == "content", headers)
		}
	})
}

func TestNativeAndS3ObjectsAreInterchangeable(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := testutil.GenerateBytes(17 << 20)
		_, err := f.store.Put(f.Context(), bucket, "native", bytes.NewReader(content), client.PutOptions{
			UserMetadata:   map[string]string{"Sample": "é", "note": "a\r\nSet-Cookie: b", "not a token": "c"},
			SystemMetadata: map[string]string{"Content-Type": "application/x-bam", "Set-Cookie": "d"},
		})
		require.NoError(f, err)
		header := f.requireContent("/runs/native", content).header
		for name, expected := range map[string]string{"X-Amz-Meta-Sample": "=?UTF-8?b?w6k=?=",
			"X-Amz-Meta-Note":    "=?UTF-8?b?YQ0KU2V0LUNvb2tpZTogYg==?=",
			"X-Amz-Missing-Meta": "1", "Content-Type": "application/x-bam", "Set-Cookie": ""} {
			require.Equal(f, expected, header.Get(name), name)
		}
		require.NotRegexp(f, `^"[0-9a-f]{32}"$`, header.Get("ETag"), "the ETag must not look like an MD5")

		f.put(
			"/runs/s3", content, "X-Amz-Meta-Lane: 1", "Content-Encoding: gzip", "X-Amz-Tagging: qc=a%20b",
			"If-None-Match: *",
		)
		f.put("/runs/native", nil, "X-Amz-Copy-Source: runs/s3", "If-Match: "+header.Get("ETag"))
		for _, key := range []string{"s3", "native"} {
			reader, err := f.store.Get(f.Context(), bucket, key, client.GetOptions{})
			require.NoError(f, err)
			stored, err := io.ReadAll(reader)
			require.NoError(f, err)
			require.NoError(f, reader.Close())
			require.True(f, bytes.Equal(content, stored))
			info := reader.Info()
			require.Equal(
				f, []map[string]string{{"lane": "1"}, {"Content-Encoding": "gzip"}, {"qc": "a b"}},
				[]map[string]string{info.UserMetadata, info.SystemMetadata, info.Tags},
			)
		}
	})
}

func TestUnreadableDataIsAnError(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/key", testutil.GenerateBytes(64<<20))
		response, err := http.ReadResponse(f.dial().sendHeader("GET /runs/key").reader, nil)
		require.NoError(f, err)
		defer response.Body.Close()
		for _, node := range f.cluster.ListNodes(config.RoleStorage) {
			node.Kill()
		}
		_, err = io.Copy(io.Discard, response.Body)
		require.ErrorIs(f, err, io.ErrUnexpectedEOF)
		f.send("GET /runs/key", nil).requireError(http.StatusServiceUnavailable, "ServiceUnavailable")
	})
}

// countFinishedRequests reads the first gateway's request counter.
func (f *fixture) countFinishedRequests(operation string) float64 {
	families, err := f.cluster.GetNode("gateway-1").GetRunning().Metrics().Gather()
	require.NoError(f, err)
	count := 0.0
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "cpstore_gateway_requests_total" && metric.Label[0].GetValue() == operation {
				count += metric.Counter.GetValue()
			}
		}
	}
	return count
}

func TestDownloadKeepsItsVersionAndEndsWhenAbandoned(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := testutil.GenerateBytes(17 << 20)
		f.put("/runs/key", content)
		slow := f.dial().sendHeader("GET /runs/key", "Range: bytes=0-")
		abandoned := f.dial().sendHeader("GET /runs/key")
		time.Sleep(time.Second)
		f.put("/runs/key", []byte("newer"))
		require.Zero(f, f.countFinishedRequests("GetObject"))

		require.NoError(f, abandoned.Close())
		time.Sleep(time.Millisecond)
		require.Equal(f, 1.0, f.countFinishedRequests("GetObject"))
		require.True(f, bytes.Equal(content, slow.receive().requireStatus(http.StatusPartialContent).body))
	})
}

func TestListingsPageThroughAllShards(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		var expected []string
		for index := range 25 {
			key := fmt.Sprintf("run/%02d+", index)
			if index%3 == 0 {
				key += "/"
				f.put("/runs/"+key+"a", nil)
			}
			f.viaGateway(index).put("/runs/"+key, nil)
			expected = append(expected, key)
		}
		for query, marker := range map[string][2]string{
			"":             {"marker", "NextMarker"},
			"&list-type=2": {"continuation-token", "NextContinuationToken"},
			"&versions":    {"key-marker", "NextKeyMarker"},
		} {
			next := []string{""}
			for expectedPage := range slices.Chunk(expected, 4) {
				require.Len(f, next, 1)
				page := f.send(
					"GET /runs?prefix=run/&delimiter=/&max-keys=4"+query+"&"+marker[0]+"="+url.QueryEscape(next[0]),
					nil,
				).requireOK()
				require.ElementsMatch(
					f, expectedPage, slices.Concat(page.findElements("Key"), page.findElements("Prefix")[1:]),
				)
				next = page.findElements(marker[1])
			}
			require.Empty(f, next)
		}
	})
}

func TestListingDoesNotAlterControlCharacters(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/%01%3Cb%3E", nil)
		require.Contains(f, string(f.send("GET /runs", nil).body), "<Key>&#x1;&lt;b&gt;</Key>")
		require.Equal(f, []string{"%01%3Cb%3E"}, f.send("GET /runs?encoding-type=url", nil).findElements("Key"))
	})
}

func TestVirtualHostAddressing(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		request := f.newRequest("PUT /a/b", []byte("content"))
		request.Host = bucket + "." + domain + ":7400"
		f.sign(request, sigv4.UnsignedPayload)
		f.roundTrip(request).requireOK()
		f.requireContent("/runs/a/b", []byte("content"))
	})
}
