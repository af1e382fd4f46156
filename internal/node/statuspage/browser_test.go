package statuspage

import (
	"context"
	"fmt"
	"html"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
)

func findChromium(t *testing.T) string {
	chromium, err := exec.LookPath("chromium")
	if (err != nil) || testing.Short() {
		t.Skip("requires chromium on PATH, and no -short")
	}
	return chromium
}

func listChromiumArguments(t *testing.T) []string {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--hide-scrollbars", "--user-data-dir=" + t.TempDir(),
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	return arguments
}

// loadInChromium returns the DOM at url. It also saves a screenshot, which `go test -artifacts` keeps.
func loadInChromium(t *testing.T, url, windowSize string) string {
	chromium := findChromium(t)
	screenshotPath := filepath.Join(t.ArtifactDir(), "status.png")
	arguments := append(listChromiumArguments(t),
		"--window-size="+windowSize, "--screenshot="+screenshotPath, "--dump-dom")
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, chromium, append(arguments, url)...).Output()
	require.NoError(t, err)
	require.FileExists(t, screenshotPath)
	return string(output)
}

// phoneFrame measures a page in a frame, because Chromium's window cannot be that narrow.
const phoneFrame = `<body style="margin: 0"><iframe width="390" height="4000" style="border: 0" srcdoc="%s" onload="
	const page = this.contentDocument;
	const wrappedCells = [...page.querySelectorAll('th, td:not(.text, .long)')].filter(cell => {
		const range = page.createRange();
		range.selectNodeContents(cell);
		return range.getBoundingClientRect().height > 30;
	});
	const cutNames = [...page.querySelectorAll('#location span')].filter(
		name => name.getBoundingClientRect().right > 390);
	page.querySelectorAll('.scroll').forEach(table => table.scrollTo(10000, 0));
	const names = [...page.querySelectorAll('td:first-child')];
	const hiddenNames = names.filter(cell => cell.getBoundingClientRect().left < 0 ||
		cell.getBoundingClientRect().width > 200 || cell.scrollWidth > cell.clientWidth);
	document.title = page.documentElement.scrollWidth + ' px, ' + wrappedCells.length + ' wrapped cells, ' +
		(hiddenNames.length + cutNames.length) + ' hidden names';
"></iframe>`

// CheckPhoneLayout requires that page fits a width of 390 px, that no short name or number in its tables wraps,
// and that a row's name stays whole and visible when its table is scrolled.
func CheckPhoneLayout(t *testing.T, page string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, phoneFrame, html.EscapeString(page))
	}))
	defer server.Close()
	head, _, _ := strings.Cut(loadInChromium(t, server.URL, "500,4100"), "</head>")
	require.Contains(t, head, "<title>390 px, 0 wrapped cells, 0 hidden names</title>")
}

// RenderInChromium returns the DOM that a browser builds from page.
func RenderInChromium(t *testing.T, page string) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, page)
	}))
	defer server.Close()
	return loadInChromium(t, server.URL, "1400,2300")
}

func TestLargeClusterFitsAPhone(t *testing.T) {
	_, page := fetchPage(t, startPage(t, newTestStatus(240, 9, 256), nil), http.MethodGet, "admin", testSecret)
	CheckPhoneLayout(t, page)
}

func TestLongNamesFitAPhone(t *testing.T) {
	status := newTestStatus(8, 3, 16)
	for _, node := range status.Map.Nodes {
		node.Name = "sequencing_centre_cambridge_building_7_" + node.Name
	}
	_, page := fetchPage(t, startPage(t, status, nil), http.MethodGet, "admin", testSecret)
	CheckPhoneLayout(t, page)
}

func TestLongNamesInResultOfFindFitAPhone(t *testing.T) {
	const name = "sequencing_centre_cambridge_building_7_storage-"
	content := buildPage(admin.Summarize(newTestStatus(8, 3, 16)), nil)
	content.Search = search{Query: "runs/key", Location: &admin.Location{
		Stripes: []admin.StripeLocation{{DataFragmentCount: 1, Nodes: []string{name + "1", name + "2"}}},
	}}
	var page strings.Builder
	require.NoError(t, getPageTemplate().Execute(&page, content))
	CheckPhoneLayout(t, page.String())
}

// searchFrame submits the form at a phone's size, and then reports whether the result is in view.
const searchFrame = `<iframe src="/" width="390" height="700" onload="
	const form = this.contentDocument.forms[0];
	if (form.find.value === '') {
		form.find.value = 'runs';
		form.submit();
		return;
	}
	const bounds = form.nextElementSibling.getBoundingClientRect();
	fetch('/state?state=' + (bounds.top >= 0 && bounds.bottom <= 700));
"></iframe>`

func TestResultOfFindIsInViewOnAPhone(t *testing.T) {
	t.Parallel()
	states := openInFrame(t, searchFrame, func() bool { return true })
	require.Equal(t, "true", receiveState(t, states))
}

// openInChromium keeps url open until the caller calls closeBrowser.
func openInChromium(t *testing.T, url string) (closeBrowser func()) {
	command := exec.Command(findChromium(t), append(listChromiumArguments(t), "--remote-debugging-port=0", url)...)
	require.NoError(t, command.Start())
	return func() {
		_ = command.Process.Signal(os.Interrupt)
		_ = command.Wait()
	}
}

// observerFrame types into the page's form, and then requests /state whenever what a user sees has changed.
const observerFrame = `<iframe src="/" onload="
	const page = this.contentDocument;
	page.forms[0].find.focus();
	page.forms[0].find.value = 'typed';
	let previous;
	setInterval(() => {
		const page = this.contentDocument;
		const verdict = [...page.querySelectorAll('.card > h2')].find(heading => heading.checkVisibility());
		const state = [page.title, verdict.firstChild.data.trim(), page.activeElement.value].join('|');
		if (state !== previous) fetch('/state?' + new URLSearchParams({state}));
		previous = state;
	}, 100);
	this.onload = null;
"></iframe>`

// openInFrame opens frame, which embeds the page, and returns what it sends to /state. A request for the page gets no
// answer unless isAnswered returns true.
func openInFrame(t *testing.T, frame string, isAnswered func() bool) <-chan string {
	page := startPage(t, newTestStatus(8, 3, 16), nil)
	states := make(chan string, 100)
	routes := http.NewServeMux()
	routes.HandleFunc("/frame", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, frame) })
	routes.HandleFunc("/state", func(_ http.ResponseWriter, request *http.Request) {
		states <- request.FormValue("state")
	})
	routes.HandleFunc("/{$}", func(writer http.ResponseWriter, request *http.Request) {
		if !isAnswered() {
			<-request.Context().Done()
			return
		}
		request.SetBasicAuth("admin", testSecret)
		response := httptest.NewRecorder()
		page.Config.Handler.ServeHTTP(response, request)
		maps.Copy(writer.Header(), response.Header())
		policy := strings.Replace(contentSecurityPolicy, "frame-ancestors 'none'", "frame-ancestors 'self'", 1)
		writer.Header().Set("Content-Security-Policy", policy)
		_, _ = response.Body.WriteTo(writer)
	})
	proxy := httptest.NewServer(routes)
	t.Cleanup(proxy.Close)
	t.Cleanup(openInChromium(t, proxy.URL+"/frame"))
	return states
}

func receiveState(t *testing.T, states <-chan string) string {
	select {
	case state := <-states:
		return state
	case <-time.After(2 * time.Minute):
		require.FailNow(t, "the frame has reported no state")
		return ""
	}
}

func TestPageOfAHungNodeShowsNoVerdictAndKeepsItsInput(t *testing.T) {
	t.Parallel()
	var loadCount atomic.Int32
	states := openInFrame(t, observerFrame, func() bool { return loadCount.Add(1) != 2 })
	const answered = "outage: cpstore status|outage|typed"
	for _, expected := range []string{answered, "unknown: cpstore status|Unknown|typed", answered} {
		require.Equal(t, expected, receiveState(t, states))
	}
}

func TestPageWithFragmentReloadsInChromium(t *testing.T) {
	t.Parallel()
	page := startPage(t, newTestStatus(8, 3, 16), nil)
	queries := make(chan string, 100)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/" {
			queries <- request.URL.RawQuery
		}
		request.SetBasicAuth("admin", testSecret)
		page.Config.Handler.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	defer openInChromium(t, proxy.URL+"/?find=runs#node-4")()
	for loadIndex := range 2 {
		select {
		case query := <-queries:
			require.Equal(t, "find=runs", query)
		case <-time.After(2 * time.Minute):
			require.FailNow(t, "the browser did not request the page", "load %d", loadIndex)
		}
	}
}

func TestPageInChromium(t *testing.T) {
	for _, size := range []struct {
		storageCount, metadataCount int
		shardCount                  uint32
	}{{8, 3, 16}, {240, 9, 256}} {
		t.Run(fmt.Sprint(size.storageCount, " servers"), func(t *testing.T) {
			page := startPage(t, newTestStatus(size.storageCount, size.metadataCount, size.shardCount), nil)
			document := loadInChromium(t, "http://admin:"+testSecret+"@"+page.Listener.Addr().String(), "1400,2300")

			// The serialized DOM escapes text nodes, so names that became elements would not match.
			require.Contains(t, document, "<title>outage: cpstore status</title>")
			require.Contains(t, document, `<td>&lt;script&gt;document.title="injected"&lt;/script&gt;</td>`)
			require.Contains(t, document, `>"&gt;&lt;img src=x id=injected&gt;</td>`)
			require.NotContains(t, document, `<img src="x"`)
			require.Equal(t, 1, strings.Count(document, "<script"), "only the script that reloads the page")
			require.Equal(t, size.storageCount, strings.Count(document, `<a href="#node-`))
			require.Equal(t, int(size.shardCount), strings.Count(document, `title="shard `))
			require.Equal(t, 14, strings.Count(document, `<path class="line `))
		})
	}
}
