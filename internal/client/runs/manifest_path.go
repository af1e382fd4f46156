package runs

import (
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
	"unicode/utf8"
)

// escapedManifestName is the Path of a run's own top-level file named ManifestName.
const escapedManifestName = "manifest%2Ejson"

// encodePath returns the Path of the entry at localPath. hasEntry reports whether the
// run has an entry at another local path. Different entries get different results.
func encodePath(localPath string, hasEntry func(string) bool) (encoded string, isEscaped bool) {
	if !needsEscaping(localPath, hasEntry) {
		return localPath, false
	}
	return escapeText(localPath), true
}

// needsEscaping reports whether localPath cannot be a key, or is the key of another entry that needs escaping.
func needsEscaping(localPath string, hasEntry func(string) bool) bool {
	if localPath == ManifestName || !utf8.ValidString(localPath) {
		return true
	}
	other := unescapeText(localPath, true)
	return other != localPath && escapeText(other) == localPath && needsEscaping(other, hasEntry) && hasEntry(other)
}

// escapeText percent-encodes "%", the bytes that are not UTF-8, and the dot of ManifestName.
func escapeText(text string) string {
	if text == ManifestName {
		return escapedManifestName
	}
	var escaped []byte
	for text != "" {
		character, length := utf8.DecodeRuneInString(text)
		if character == '%' || (character == utf8.RuneError && length == 1) {
			escaped = fmt.Appendf(escaped, "%%%02X", text[0])
		} else {
			escaped = append(escaped, text[:length]...)
		}
		text = text[length:]
	}
	return string(escaped)
}

// getUnescapedPrefix returns a prefix of localPrefix with which the Path of each entry below localPrefix begins too.
func getUnescapedPrefix(localPrefix string) string {
	stem, _, _ := strings.Cut(ManifestName, ".")
	if strings.HasPrefix(localPrefix, stem+".") {
		return stem
	}
	for index := range len(localPrefix) {
		if (localPrefix[index] == '%') || (localPrefix[index] >= utf8.RuneSelf) {
			return localPrefix[:index]
		}
	}
	return localPrefix
}

// unescapeText returns "" for an invalid encoding.
func unescapeText(text string, isEscaped bool) string {
	if isEscaped {
		text, _ = url.PathUnescape(text)
	}
	return text
}

// coversPath reports whether localPath or one of its parents matches.
func (s globSet) coversPath(localPath string, isDirectory bool) bool {
	for ; localPath != "."; localPath = path.Dir(localPath) {
		if s.matchesPath(localPath, isDirectory) {
			return true
		}
		isDirectory = true
	}
	return false
}

// selectEntries returns the entries that include covers and exclude does not, with their parents.
// An empty include covers everything. It overwrites the lists of m.
func (m Manifest) selectEntries(include, exclude globSet) Manifest {
	return m.selectEntriesAndDirectories(include, exclude, func(string) bool { return false })
}

// selectEntriesAndDirectories is selectEntries that also keeps each directory that satisfies keepsDirectory.
func (m Manifest) selectEntriesAndDirectories(include, exclude globSet, keepsDirectory func(string) bool) Manifest {
	if len(include)+len(exclude) == 0 {
		return m
	}
	// isParent holds the directories that enclose a selected entry.
	isParent := map[string]bool{"": true}
	includeCoverage, excludeCoverage := coverage{globs: include}, coverage{globs: exclude}
	selectEntry := func(localPath string, isDirectory bool) bool {
		isIncluded := (len(include) == 0) || includeCoverage.coversPath(localPath, isDirectory)
		if !isIncluded || excludeCoverage.coversPath(localPath, isDirectory) {
			return false
		}
		for parent := getParentPath(localPath); !isParent[parent]; parent = getParentPath(parent) {
			isParent[parent] = true
		}
		return true
	}
	m.Files = filterEntries(m.Files, func(localPath string) bool { return selectEntry(localPath, false) })
	m.Links = filterEntries(m.Links, func(localPath string) bool { return selectEntry(localPath, false) })
	isSelected := map[string]bool{}
	for _, directory := range m.Directories {
		isSelected[directory.GetLocalPath()] = selectEntry(directory.GetLocalPath(), true)
	}
	m.Directories = filterEntries(m.Directories, func(localPath string) bool {
		return isSelected[localPath] || isParent[localPath] || keepsDirectory(localPath)
	})
	return m
}

func filterEntries[Entry manifestEntry](entries []Entry, isSelected func(localPath string) bool) []Entry {
	selected := slices.DeleteFunc(entries, func(entry Entry) bool { return !isSelected(entry.GetLocalPath()) })
	if len(selected) < len(entries)/2 {
		// A copy frees the memory of the others.
		return append([]Entry{}, selected...)
	}
	return selected
}

// coverage is globSet.coversPath that matches the parents of consecutive siblings once.
type coverage struct {
	globs           globSet
	parentPath      string
	isParentCovered bool
}

func (c *coverage) coversPath(localPath string, isDirectory bool) bool {
	parentPath := getParentPath(localPath)
	if parentPath != c.parentPath {
		c.parentPath = parentPath
		c.isParentCovered = (parentPath != "") && c.globs.coversPath(parentPath, true)
	}
	return c.isParentCovered || c.globs.matchesPath(localPath, isDirectory)
}
