package protocol

import (
	"cmp"
	"strings"
	"unicode"
)

// FoldLabel returns the form that node names, machines, racks or zones share if they probably mean the same:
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

// LacksZone reports whether the node has no zone label.
func (n *Node) LacksZone() bool { return n.GetZone() == "" }

// GetZoneOrRack returns the node's widest failure domain.
func (n *Node) GetZoneOrRack() string { return cmp.Or(n.GetZone(), n.GetRack()) }
