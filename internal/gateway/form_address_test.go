package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
)

// readAuditFiles returns the concatenated audit log of one metadata server.
func (f *fixture) readAuditFiles() (text string) {
	time.Sleep(2 * time.Second)
	node := f.cluster.ListNodes(config.RoleMetadata)[0]
	directory := path.Join(node.Config.DataDirectory, "audit")
	names, err := node.GetFileSystem().List(directory)
	require.NoError(f, err)
	for _, name := range names {
		file, err := node.GetFileSystem().Open(path.Join(directory, name))
		require.NoError(f, err)
		contents, err := io.ReadAll(file)
		require.NoError(f, err)
		require.NoError(f, file.Close())
		text += string(contents)
	}
	return text
}

func TestFormFieldDoesNotSetAuditedAddress(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const forgedAddress, clientAddress = "203.0.113.99", "192.0.2.10"
		form := f.encodeForm([]byte("content"), map[string]string{"x-forwarded-for": forgedAddress}, "x-forwarded-for")
		f.postForm(form).requireStatus(http.StatusNoContent)
		for _, header := range []string{"X-Forwarded-For: " + clientAddress, "Accept: */*"} {
			f.dialFrom(firstProxy).
				sendHeader("POST /runs", formHeader, fmt.Sprint("Content-Length: ", len(form)), header).
				sendBytes(form).receive().requireStatus(http.StatusNoContent)
		}
		log := f.readAuditFiles()
		require.NotContains(f, log, forgedAddress)
		require.Contains(f, log, clientAddress)
		require.Contains(f, log, firstProxy)
	})
}
