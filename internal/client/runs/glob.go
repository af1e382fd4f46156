package runs

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

const (
	// anyDepthElement matches any number of path elements.
	anyDepthElement = "**"
	// maxGlobAlternativeCount bounds the patterns that the braces of one glob expand to.
	maxGlobAlternativeCount = 10_000
)

// globSet holds patterns for whole local paths, each with one doublestar pattern per path element. doublestar gets
// neither a whole path, in which its classes match the separator, nor braces, after whose "*" it misses matches.
type globSet [][]string

// parseGlobs accepts the patterns that PublishOptions.Exclude describes.
func parseGlobs(globs []string) (globSet, error) {
	var patterns globSet
	for _, glob := range globs {
		pattern := strings.TrimRight(glob, "/")
		if pattern == "" || !doublestar.ValidatePattern(pattern) {
			return nil, fmt.Errorf("%w: glob %q is malformed", objectio.ErrInvalidArgument, glob)
		}
		// Cleaning an alternative would remove its empty element, which must match nothing.
		alternatives := expandBraces(strings.TrimPrefix(path.Clean(pattern), "/"), nil)
		if len(alternatives) > maxGlobAlternativeCount {
			return nil, fmt.Errorf("%w: glob %q exceeds the limit of %d alternatives",
				objectio.ErrInvalidArgument, glob, maxGlobAlternativeCount)
		}
		isName := len(findOperators(pattern, "/")) == 0
		for _, alternative := range alternatives {
			elements := splitElements(alternative)
			if isName {
				elements = slices.Insert(elements, 0, anyDepthElement)
			}
			patterns = append(patterns, elements)
		}
	}
	return patterns, nil
}

// findOperators returns the offsets of the bytes of operators in pattern that are neither escaped nor in a class.
func findOperators(pattern, operators string) (offsets []int) {
	isInClass := false
	for offset := 0; offset < len(pattern); offset++ {
		character := pattern[offset]
		switch {
		case character == '\\':
			offset++
		case isInClass:
			isInClass = character != ']'
		case character == '[':
			isInClass = true
		case strings.IndexByte(operators, character) >= 0:
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

// expandBraces appends the alternatives of a valid pattern to expanded. It stops above maxGlobAlternativeCount.
func expandBraces(pattern string, expanded []string) []string {
	// boundaries holds the offsets of the first group's braces and commas.
	var boundaries []int
	depth := 0
	for _, offset := range findOperators(pattern, "{,}") {
		if pattern[offset] == '{' {
			depth++
		}
		if depth == 1 {
			boundaries = append(boundaries, offset)
		}
		if pattern[offset] == '}' {
			depth--
		}
		if (depth == 0) && (len(boundaries) > 0) {
			break
		}
	}
	if len(boundaries) == 0 {
		return append(expanded, pattern)
	}
	prefix := pattern[:boundaries[0]]
	suffix := pattern[boundaries[len(boundaries)-1]+1:]
	for index := 1; (index < len(boundaries)) && (len(expanded) <= maxGlobAlternativeCount); index++ {
		alternative := pattern[boundaries[index-1]+1 : boundaries[index]]
		expanded = expandBraces(prefix+alternative+suffix, expanded)
	}
	return expanded
}

func splitElements(pattern string) (elements []string) {
	startOffset := 0
	for _, offset := range findOperators(pattern, "/") {
		elements = append(elements, pattern[startOffset:offset])
		startOffset = offset + 1
	}
	return append(elements, pattern[startOffset:])
}

func (s globSet) matchesPath(localPath string, isDirectory bool) bool {
	if len(s) == 0 {
		return false
	}
	names := strings.Split(localPath, "/")
	return slices.ContainsFunc(s, func(elements []string) bool { return matchElements(elements, names, isDirectory) })
}

// listFixedPrefixes returns, for each pattern, a text with which every path that it covers begins, unless that path
// is one of the text's directories.
func (s globSet) listFixedPrefixes() []string {
	prefixes := make([]string, len(s))
	for index, elements := range s {
		pattern := strings.Join(elements, "/")
		prefixes[index] = pattern[:strings.IndexAny(pattern+"*", `*?[\`)]
	}
	return prefixes
}

// mayMatchBelow reports whether the leading elements of a pattern match directoryPath, and the pattern can
// match further names.
func (s globSet) mayMatchBelow(directoryPath string) bool {
	names := strings.Split(directoryPath, "/")
	for _, elements := range s {
		for elementCount := 1; elementCount <= len(elements); elementCount++ {
			continuesBelow := (elementCount < len(elements)) || (elements[elementCount-1] == anyDepthElement)
			if continuesBelow && matchElements(elements[:elementCount], names, true) {
				return true
			}
		}
	}
	return false
}

// matchElements returns to the latest anyDepthElement after a mismatch, and lets that consume one more name.
func matchElements(elements, names []string, isDirectory bool) bool {
	elementIndex, nameIndex := 0, 0
	retryElementIndex, retryNameIndex := -1, 0
	for nameIndex < len(names) {
		hasElement := elementIndex < len(elements)
		switch {
		case hasElement && (elements[elementIndex] == anyDepthElement):
			elementIndex++
			retryElementIndex, retryNameIndex = elementIndex, nameIndex
		case hasElement && matchName(elements[elementIndex], names[nameIndex]):
			elementIndex++
			nameIndex++
		case retryElementIndex >= 0:
			retryNameIndex++
			elementIndex, nameIndex = retryElementIndex, retryNameIndex
		default:
			return false
		}
	}
	// The separator before a trailing anyDepthElement requires a directory.
	needsName := func(element string) bool { return !isDirectory || (element != anyDepthElement) }
	return !slices.ContainsFunc(elements[elementIndex:], needsName)
}

// matchName treats each byte that is not UTF-8 as a distinct character. doublestar would decode
// them all as U+FFFD, so they are mapped to a block of code points that neither argument uses.
func matchName(element, name string) bool {
	if utf8.ValidString(element) && utf8.ValidString(name) {
		return doublestar.MatchUnvalidated(element, name)
	}
	const blockSize = 256
	blockStart := utf8.MaxRune + 1 - blockSize
	isInBlock := func(character rune) bool { return character/blockSize == blockStart/blockSize }
	for strings.ContainsFunc(element+name, isInBlock) {
		blockStart -= blockSize
	}
	return doublestar.MatchUnvalidated(mapInvalidBytes(element, blockStart), mapInvalidBytes(name, blockStart))
}

// mapInvalidBytes replaces each byte that is not UTF-8 by the code point blockStart plus its value.
func mapInvalidBytes(text string, blockStart rune) string {
	var mapped strings.Builder
	for text != "" {
		character, size := utf8.DecodeRuneInString(text)
		if (character == utf8.RuneError) && (size == 1) {
			character = blockStart + rune(text[0])
		}
		mapped.WriteRune(character)
		text = text[size:]
	}
	return mapped.String()
}
