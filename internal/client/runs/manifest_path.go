package runs

import (
	"fmt"
	"net/url"
	"path"
	"slices"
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
// An empty include covers everything.
func (m Manifest) selectEntries(include, exclude globSet) Manifest {
	if len(include)+len(exclude) == 0 {
		return m
	}
	isSelected := map[string]bool{".": true}
	for localPath, shape := range m.listEntries() {
		isDirectory := shape.entryType == typeDirectory
		isIncluded := (len(include) == 0) || include.coversPath(localPath, isDirectory)
		if !isIncluded || exclude.coversPath(localPath, isDirectory) {
			continue
		}
		for ; !isSelected[localPath]; localPath = path.Dir(localPath) {
			isSelected[localPath] = true
		}
	}
	m.Files = filterEntries(m.Files, isSelected)
	m.Directories = filterEntries(m.Directories, isSelected)
	m.Links = filterEntries(m.Links, isSelected)
	return m
}

func filterEntries[Entry manifestEntry](entries []Entry, isSelected map[string]bool) []Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return !isSelected[entry.GetLocalPath()] })
}
