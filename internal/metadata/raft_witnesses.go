package metadata

import (
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/cluster/witness"
)

// raftWitnesses is the multiraft.Witnesses.
type raftWitnesses struct {
	*witness.Client
	router *routing.Router
}

func (w raftWitnesses) Exist() bool { return w.router.View().HasWitnessGroup() }
