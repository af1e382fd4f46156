package statuspage

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestPageInChromium also saves a screenshot of each cluster size, which `go test -artifacts` keeps.
func TestPageInChromium(t *testing.T) {
	chromium, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("requires chromium on PATH, and no -short")
	}
	for _, size := range []struct {
		storageCount, metadataCount int
		shardCount                  uint32
	}{{8, 3, 16}, {240, 9, 256}} {
		t.Run(fmt.Sprint(size.storageCount, " servers"), func(t *testing.T) {
			page := startPage(t, newTestStatus(size.storageCount, size.metadataCount, size.shardCount), nil)
			screenshotPath := filepath.Join(t.ArtifactDir(), "status.png")
			arguments := []string{
				"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
				"--user-data-dir=" + t.TempDir(), "--window-size=1400,2100", "--screenshot=" + screenshotPath, "--dump-dom",
			}
			if os.Geteuid() == 0 {
				arguments = append(arguments, "--no-sandbox")
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			output, err := exec.CommandContext(ctx, chromium, append(arguments, "http://admin:"+testSecret+"@"+page.Listener.Addr().String())...).Output()
			require.NoError(t, err)
			require.FileExists(t, screenshotPath)

			// The serialized DOM escapes text nodes, so names that became elements would not match.
			document := string(output)
			require.Contains(t, document, "<title>cpstore status</title>")
			require.Contains(t, document, `<td>&lt;script&gt;document.title="injected"&lt;/script&gt;</td>`)
			require.Contains(t, document, `<td>"&gt;&lt;img src=x id=injected&gt;</td>`)
			require.NotContains(t, document, `<img src="x"`)
			require.NotContains(t, document, "<script")
			require.Equal(t, size.storageCount, strings.Count(document, `<a href="#node-`))
			require.Equal(t, int(size.shardCount), strings.Count(document, `title="shard `))
			require.Equal(t, 9, strings.Count(document, "<polyline "))
		})
	}
}
