package protocol

import (
	"strings"
	"unicode"
)

// AreLabelsConfusable reports whether two different node names, machines or racks probably mean the same:
// they differ only in case, in invisible or surrounding characters, or in their kind of separator.
func AreLabelsConfusable(label, other string) bool {
	return label != other && FoldLabel(label) == FoldLabel(other)
}

// FoldLabel returns the form that confusable labels share.
func FoldLabel(label string) string {
	visible := strings.Map(func(character rune) rune {
		if unicode.Is(unicode.Cf, character) {
			return -1
		}
		return unicode.ToLower(character)
	}, label)
	words := strings.FieldsFunc(visible, func(character rune) bool {
		return unicode.In(character, unicode.White_Space, unicode.Dash, unicode.Pc)
	})
	return strings.Join(words, "-")
}
