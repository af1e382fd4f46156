package protocol

import (
	"cmp"
	"strings"
	"unicode"
)

// FoldLabel returns the form that node names, machines or racks share if they probably mean the same:
// they differ only in case, in invisible or surrounding characters, or in their kind of separator.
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

// GetMachineOrName returns the node's machine, which defaults to its name.
func (n *Node) GetMachineOrName() string { return cmp.Or(n.GetMachine(), n.GetName()) }
