package connlimit

import (
	"container/list"
	"net"
	"net/netip"
)

// ipv6NetworkBits is the length of the prefix within which one IPv6 host can choose its addresses.
const ipv6NetworkBits = 64

// peerGroup is a node in the tree of anonymous connections. The root has all of them, its children are networks, and
// theirs are addresses. Only the root can be empty.
type peerGroup struct {
	name     string
	children map[string]*peerGroup
	// connections holds *connection, oldest first.
	connections  list.List
	chargedBytes int
}

// membership is a connection's entry in one peerGroup.
type membership struct {
	group   *peerGroup
	element *list.Element
}

// getGroupNames returns the names of the network and of the host of address. Only IPv6 hosts share a network.
func getGroupNames(address net.Addr) []string {
	host, _, _ := net.SplitHostPort(address.String())
	parsed, err := netip.ParseAddr(host)
	if (err != nil) || parsed.Unmap().Is4() {
		return []string{host, host}
	}
	return []string{netip.PrefixFrom(parsed, ipv6NetworkBits).Masked().String(), host}
}

// addConnection adds c, with its charge, to g and to the descendants along names.
func (g *peerGroup) addConnection(c *connection, names []string) {
	c.memberships = append(c.memberships, membership{group: g, element: g.connections.PushBack(c)})
	g.chargedBytes += c.chargedBytes
	if len(names) == 0 {
		return
	}
	if g.children == nil {
		g.children = map[string]*peerGroup{}
	}
	if g.children[names[0]] == nil {
		g.children[names[0]] = &peerGroup{name: names[0]}
	}
	g.children[names[0]].addConnection(c, names[1:])
}

// leaveGroups takes c out of the anonymous budget, if it is in it.
func (c *connection) leaveGroups() {
	for depth, member := range c.memberships {
		member.group.connections.Remove(member.element)
		member.group.chargedBytes -= c.chargedBytes
		if (depth > 0) && (member.group.connections.Len() == 0) {
			delete(c.memberships[depth-1].group.children, member.group.name)
		}
	}
	c.memberships = nil
}

func (g *peerGroup) getOldestConnection() *connection {
	return g.connections.Front().Value.(*connection)
}

// selectVictim returns the connection that a non-empty group loses. At each level it selects the largest product of
// the charge and the age of the oldest connection, counted in accepted connections. The charge alone would select the
// sender of a new request among many peers with one idle connection each.
func (g *peerGroup) selectVictim(acceptCount int64) *connection {
	var selected *peerGroup
	var maxScore float64
	for _, child := range g.children {
		score := float64(child.chargedBytes) * float64(acceptCount-child.getOldestConnection().acceptIndex)
		if score >= maxScore {
			selected = child
			maxScore = score
		}
	}
	if selected == nil {
		return g.getOldestConnection()
	}
	return selected.selectVictim(acceptCount)
}
