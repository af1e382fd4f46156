package gateway

import (
	"math"
	"strconv"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// parseRange parses a Range header with one range. It returns nil for any other
// value, which HTTP lets a server ignore.
func parseRange(text string) *objectio.Range {
	specification, isBytes := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasHyphen := strings.Cut(specification, "-")
	if !isBytes || !hasHyphen {
		return nil
	}
	first, hasFirst := parseOffset(firstText)
	last, hasLast := parseOffset(lastText)
	switch {
	case hasFirst && lastText == "":
		return &objectio.Range{Offset: first}
	case hasFirst && hasLast && first <= last:
		return &objectio.Range{Offset: first, Length: last - first + 1}
	case firstText == "" && hasLast && last > 0:
		return &objectio.Range{Suffix: last}
	case firstText == "" && hasLast:
		return &objectio.Range{Offset: objectio.MaxObjectBytes} // An empty suffix is unsatisfiable.
	}
	return nil
}

// parseOffset parses a decimal number. It saturates far above every object size, so that sums cannot overflow.
func parseOffset(text string) (int64, bool) {
	if text == "" || strings.Trim(text, "0123456789") != "" {
		return 0, false
	}
	offset, _ := strconv.ParseInt(text, 10, 64) // Saturates on overflow.
	return min(offset, math.MaxInt64/4), true
}

// resolveRange clamps a range to an object. isSatisfiable is false if no byte remains.
func resolveRange(requested *objectio.Range, size int64) (offset, length int64, isSatisfiable bool) {
	offset = requested.Offset
	if requested.Suffix > 0 {
		offset = max(size-requested.Suffix, 0)
	}
	length = size - offset
	if requested.Length > 0 {
		length = min(length, requested.Length)
	}
	return offset, length, length > 0
}
