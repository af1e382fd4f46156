// Package docs checks the references to the repository's Markdown files.
package docs

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

var (
	// sourceSuffixes select the files in which a page's path from the repository root is checked.
	sourceSuffixes = []string{".go", ".proto", ".sh", ".py", ".yml", ".toml", ".service", ".pml", "Makefile"}
	pagePattern    = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?`)
	// punctuationPattern matches what GitHub omits from a heading's anchor.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// references holds the anchors and the outgoing links of one file. Links are relative to the repository root.
type references struct {
	anchors []string
	links   []string
}

func parsePage(name string, source []byte) (references, error) {
	var page references
	headingCounts := map[string]int{}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	err := ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Heading:
			title := strings.ToLower(string(node.Lines().Value(source)))
			anchor := strings.ReplaceAll(punctuationPattern.ReplaceAllString(title, ""), " ", "-")
			headingCounts[anchor]++
			if headingCounts[anchor] > 1 {
				anchor = fmt.Sprintf("%s-%d", anchor, headingCounts[anchor]-1)
			}
			page.anchors = append(page.anchors, anchor)
		case *ast.Link:
			target, err := url.Parse(string(node.Destination))
			if err != nil {
				return ast.WalkStop, fmt.Errorf("%s: %w", name, err)
			}
			if target.IsAbs() {
				break
			}
			targetName := name
			if target.Path != "" {
				targetName = path.Join(path.Dir(name), target.Path)
			}
			page.links = append(page.links, strings.TrimSuffix(targetName+"#"+target.Fragment, "#"))
		}
		return ast.WalkContinue, nil
	})
	return page, err
}

func readReferences(t *testing.T, repository fs.FS) map[string]references {
	t.Helper()
	files := map[string]references{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains([]string{".git", ".tools", "bin", "dist", "test/docs"}, name) {
			return fs.SkipDir
		}
		isPage := strings.HasSuffix(name, ".md")
		isSource := slices.ContainsFunc(sourceSuffixes, func(suffix string) bool {
			return strings.HasSuffix(name, suffix)
		})
		if !entry.Type().IsRegular() || (!isPage && !isSource) {
			return nil
		}
		source, err := fs.ReadFile(repository, name)
		if err != nil {
			return err
		}
		if isSource {
			files[name] = references{links: pagePattern.FindAllString(string(source), -1)}
			return nil
		}
		files[name], err = parsePage(name, source)
		return err
	})
	require.NoError(t, err)
	return files
}

// findBrokenLinks returns "FILE: LINK" for each link whose file or heading does not exist, sorted.
func findBrokenLinks(t *testing.T, repository fs.FS) []string {
	t.Helper()
	var brokenLinks []string
	files := readReferences(t, repository)
	for name, file := range files {
		for _, link := range file.links {
			targetName, anchor, hasAnchor := strings.Cut(link, "#")
			_, err := fs.Stat(repository, targetName)
			if err != nil || (hasAnchor && !slices.Contains(files[targetName].anchors, anchor)) {
				brokenLinks = append(brokenLinks, name+": "+link)
			}
		}
	}
	slices.Sort(brokenLinks)
	return brokenLinks
}

func TestLinksResolve(t *testing.T) {
	for _, link := range findBrokenLinks(t, os.DirFS("../..")) {
		t.Errorf("broken link in %s", link)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	repository := fstest.MapFS{
		"docs/a.md": {Data: []byte("# The `a` page\n[1](b.md#x-1) [2](#the-a-page) [3](b.md#y) [4](c.md) `[5](d.md)`")},
		"docs/b.md": {Data: []byte("# X\n# X\n[1](../main.go) [2](https://example.com/a.md)\n```\n# Y\n```")},
		"main.go":   {Data: []byte("// See docs/b.md#x and docs/e.md.")},
	}
	expectedLinks := []string{"docs/a.md: docs/b.md#y", "docs/a.md: docs/c.md", "main.go: docs/e.md"}
	assert.Equal(t, expectedLinks, findBrokenLinks(t, repository))
}

func TestIndexListsEveryPage(t *testing.T) {
	repository := os.DirFS("../..")
	indexLinks := readReferences(t, repository)["docs/README.md"].links
	pageNames, err := fs.Glob(repository, "docs/*/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, pageNames)
	for _, name := range pageNames {
		assert.True(t, slices.Contains(indexLinks, name), "docs/README.md has no link to %s", name)
	}
}
