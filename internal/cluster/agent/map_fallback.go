package agent

import "time"

// mapFallbackInterval is the mean time between a node's polls of the witnesses while no metadata server answers.
const mapFallbackInterval = 5 * time.Second

// runMapFallback finds the metadata servers after a recovery has moved all of them. recover sends its map only to the
// storage and metadata servers that it reaches, and those include a quorum of the witnesses.
func (a *Agent) runMapFallback() {
	for a.sleepWithJitter(mapFallbackInterval) {
		router := a.options.Router
		if router.HasWatchError() && (router.View() != nil) && router.View().HasWitnessGroup() {
			_ = a.witnessClient.FetchMaps(a.ctx) // It installs each answer's map, even without a quorum.
		}
	}
}
