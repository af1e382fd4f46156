//go:build model

package model

import "testing"

func TestOldDisk(t *testing.T) {
	checkVariants(t, "old_disk.pml", []variant{
		{},
		{macros: "OMIT_WITNESSED_COMMITS", violatedProperty: "DURABILITY"},
		{macros: "OMIT_WITNESSED_VOTES", violatedProperty: "LOG_MATCHING"},
		{macros: "OMIT_VERIFICATION", violatedProperty: "DURABILITY"},
		{macros: "OMIT_FENCE", violatedProperty: "LOG_MATCHING"},
		{macros: "OMIT_FROZEN_COUNT", violatedProperty: "DURABILITY"},
		{macros: "OMIT_VERIFIED_READS", violatedProperty: "LINEARIZABLE_READS"},
		{macros: "OMIT_VOTE_INCARNATION", violatedProperty: "LOG_MATCHING"},
	})
}
