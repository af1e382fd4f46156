package cli

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// printResult prints value as a JSON line with --json, and otherwise the formatted text line.
func (a *application) printResult(value any, format string, arguments ...any) error {
	if a.isJSON {
		return json.NewEncoder(a.stdout).Encode(value)
	}
	_, err := fmt.Fprintf(a.stdout, format+"\n", arguments...)
	return err
}

// quoteText keeps a user's text from injecting lines or terminal escape sequences.
func quoteText(text string) string {
	isUnprintable := func(character rune) bool { return !strconv.IsPrint(character) }
	if !utf8.ValidString(text) || strings.ContainsFunc(text, isUnprintable) {
		return strconv.Quote(text)
	}
	return text
}
