// Package control maintains the cluster map.
//
// The control group's leader runs each request, and a periodic planner, as a pure function on a draft of
// the map. It proposes the changed records as one delta, which the state machine applies only if the map
// is still at the draft's base epoch. Heartbeats stay in the leader's memory. Every metadata server
// distributes the map from its router's cache.
package control
