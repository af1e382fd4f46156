package membership

import (
	"fmt"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// formationGracePeriod keeps servers that start together from reporting each other as missing.
	formationGracePeriod = 2 * time.Second
	// maxAddressListBytes keeps the error within a handshake message.
	maxAddressListBytes = 400

	missingServerAdvice = "start the missing servers and check their network; if the cluster has never run, " +
		"you can instead correct the inventory, run 'cpstore init' on a new directory, " +
		"and restart every node with its new file and empty directories"
)

// reportMissingServers logs the servers that keep the cluster from forming, and sets unformedError.
func (m *Member) reportMissingServers(poll genesisPoll) {
	var addresses, causes []string
	for index, failure := range poll.failures {
		if failure != nil {
			addresses = append(addresses, poll.addresses[index])
			causes = append(causes, failure.Error())
		}
	}
	if poll.isFormed || (len(addresses) == 0) {
		m.unformedError.Store(nil)
		return
	}
	m.missingServerLog.Do(func() {
		m.options.Logger.Warn("the cluster forms only once every metadata server answers: "+missingServerAdvice,
			"missing_addresses", addresses, "errors", causes)
	})
	unformedError := protocol.Errorf(protocol.Code_UNAVAILABLE,
		"the cluster has not formed: it needs all %d metadata servers, and gets no answer from %s; %s",
		len(poll.failures), formatAddresses(addresses), missingServerAdvice)
	unformedError.IsClusterUnformed = true
	m.unformedError.Store(unformedError)
}

// formatAddresses lists as many addresses as fit in maxAddressListBytes, and counts the others.
func formatAddresses(addresses []string) string {
	text := strings.Join(addresses, ", ")
	for listedCount := len(addresses) - 1; len(text) > maxAddressListBytes; listedCount-- {
		text = fmt.Sprintf("%s and %d more", strings.Join(addresses[:listedCount], ", "), len(addresses)-listedCount)
	}
	return text
}

// refuseWatchMap handles WATCH_MAP until the control service replaces it. So the router of every node learns why
// there is no map, and refuses its own clients with that reason.
func (m *Member) refuseWatchMap(call *rpc.Call, _ *protocol.WatchMapRequest) {
	refusal := m.unformedError.Load()
	if refusal == nil {
		refusal = protocol.Errorf(protocol.Code_UNAVAILABLE,
			"metadata server %q has not joined the cluster yet", m.options.Node.Name)
	}
	call.Fail(refusal)
}
