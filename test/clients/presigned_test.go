//go:build clients

package clients

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) newCurl() tool {
	return f.newTool("/usr/bin/curl", "--silent", "--show-error", "--fail-with-body")
}

func (f *fixture) presignURL(key string, flags ...string) string {
	arguments := append([]string{"presign", f.bucket + "/" + key}, flags...)
	return strings.TrimSpace(f.cluster.RunSuccessfully(arguments...))
}

func testCurl(f *fixture) {
	curl := f.newCurl()
	f.writeFile("sheet.csv", []byte("content"))
	for _, key := range []string{"sheet.csv", "lane 1/é+%41?.csv"} {
		curl.run("--upload-file", "sheet.csv", f.presignURL(key, "--method", "PUT"))
		require.Equal(f, "content", curl.run(f.presignURL(key)))
	}
	credential := f.cluster.AccessKey + ":" + f.cluster.SecretKey
	location := f.endpoint + "/" + f.bucket + "/sheet.csv"
	require.Equal(f, "content", curl.run("--aws-sigv4", "aws:amz:auto:s3", "--user", credential, location))
}

func testJavaScriptSDK(f *fixture) {
	script, err := filepath.Abs("check_javascript.cjs")
	require.NoError(f, err)
	node, err := exec.LookPath("node")
	require.NoError(f, err)
	modulePath := filepath.Join(f.getToolsDirectory(), "js", "node_modules")
	f.environment = append(f.environment, "NODE_PATH="+modulePath, "NODE_EXTRA_CA_CERTS="+f.caPath)
	f.newTool(node, script).run(f.bucket, f.endpoint)
}

func testIGV(f *fixture) {
	if f.scheme == "https" {
		f.Skip("Chromium does not trust the cluster's certificate authority")
	}
	header, alignments := generateSAM()
	f.writeFile("reads.sam", []byte(header+strings.Join(alignments, "")))
	f.newTool("/usr/bin/samtools").run("view", "-1", "--write-index", "-o", "reads.bam##idx##reads.bai", "reads.sam")
	query := url.Values{}
	for _, extension := range []string{"bam", "bai"} {
		name := "reads." + extension
		f.cluster.RunSuccessfully("put", filepath.Join(f.directory, name), f.bucket+"/"+name)
		query.Set(extension, f.presignURL(name))
	}
	origin, results := f.serveViewer()
	rules := fmt.Sprintf(`{"CORSRules": [{"AllowedOrigins": [%q], "AllowedMethods": ["GET", "HEAD"],
		"AllowedHeaders": ["*"], "ExposeHeaders": ["Content-Range"]}]}`, origin)
	aws := f.newTool(f.findTool("clients/bin/aws"), "--endpoint-url", f.endpoint)
	aws.run("s3api", "put-bucket-cors", "--bucket", f.bucket, "--cors-configuration", rules)

	// The PID namespace ends the child processes with the browser. In it, Chromium runs as root.
	browser := exec.Command("/usr/bin/unshare", "--map-root-user", "--pid", "--kill-child", "--mount-proc",
		"/usr/bin/chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-quic", "--no-first-run",
		"--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-proxy-server",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir="+filepath.Join(f.directory, "profile"), origin+"/?"+query.Encode())
	browser.Env = f.environment
	// With a pipe, Wait also waits for the child processes.
	browser.Stderr = io.Discard
	require.NoError(f, browser.Start())
	defer func() {
		_ = browser.Process.Kill()
		_ = browser.Wait()
	}()
	select {
	case result := <-results:
		// testSamtools reads the same region.
		require.Equal(f, "54 alignments", result)
	case <-time.After(3 * time.Minute):
		f.Fatal("the page posted no result")
	}
}

// serveViewer serves igv.html from another origin than the gateway's.
func (f *fixture) serveViewer() (origin string, results <-chan string) {
	library := f.findTool("js/node_modules/igv/dist/igv.esm.js")
	posted := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/igv.js":
			http.ServeFile(response, request, library)
		case "/chrom.sizes":
			fmt.Fprintf(response, "chr1\t%d\n", readCount*readSpacing+readLength)
		case "/result":
			body, _ := io.ReadAll(request.Body)
			posted <- string(body)
		default:
			http.ServeFile(response, request, "igv.html")
		}
	}))
	f.Cleanup(server.Close)
	return server.URL, posted
}
