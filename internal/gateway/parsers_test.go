package gateway

import (
	"encoding/xml"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// FuzzRange compares each satisfiable range with net/http's answer.
func FuzzRange(f *testing.F) {
	for _, text := range []string{
		"bytes=0-0", "bytes=3-", "bytes=-4", "bytes=2-99", "bytes=-0", "bytes=5-2", "bytes=0-1,3-4", "lines=1-2",
	} {
		f.Add(text, uint8(10))
	}
	f.Fuzz(func(t *testing.T, text string, size uint8) {
		requested := parseRange(text)
		if requested == nil {
			return
		}
		offset, length, isSatisfiable := resolveRange(requested, int64(size))
		if !isSatisfiable {
			return
		}
		content := make([]byte, size)
		for index := range content {
			content[index] = byte(index)
		}
		selected := content[offset : offset+length]
		// net/http refuses the numbers beyond int64 that parseRange clamps.
		if len(text) < len("bytes=-")+19 {
			response := httptest.NewRecorder()
			request := &http.Request{Header: http.Header{"Range": {text}}}
			http.ServeContent(response, request, "", time.Time{}, strings.NewReader(string(content)))
			require.Equal(t, response.Body.Bytes(), selected)
		}
	})
}

func FuzzTaggingHeader(f *testing.F) {
	f.Add("qc=pass&lane&a=%20")
	f.Add("a=1&a=2")
	f.Fuzz(func(t *testing.T, text string) {
		tags, err := parseTaggingHeader(text)
		if err != nil {
			require.ErrorAs(t, err, new(*apierror.Error))
		}
		require.LessOrEqual(t, len(tags), maxTagCount)
		require.NotContains(t, tags, "")
	})
}

// FuzzExactText checks that a key is decoded unchanged or not at all, and never becomes markup.
func FuzzExactText(f *testing.F) {
	for _, key := range []string{"</Key><Key>", "a\r\n&amp;", "]]>\t", "\x01<a>", "\uffff"} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		if !utf8.ValidString(key) {
			return
		}
		encoded, err := xml.Marshal(commonPrefix{exactText(key)})
		require.NoError(t, err)
		require.Equal(t, 4, strings.Count(string(encoded), "<"))
		var decoded commonPrefix
		if decodeXML(encoded, &decoded) == nil {
			require.Equal(t, key, string(decoded.Prefix))
		}
	})
}
