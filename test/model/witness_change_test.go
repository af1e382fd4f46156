//go:build model

package model

import "testing"

func TestWitnessChange(t *testing.T) {
	const property = "FENCE_SEES_RECORD"
	variants := []variant{{}, {macros: "SINGLE_MEMBER"}, {macros: "PLAIN_MAJORITY", violatedProperty: property}}
	for _, macros := range []string{"OUTGOING_HALF", "INCOMING_HALF", "OUTGOING_HALF INCOMING_HALF"} {
		variants = append(variants, variant{macros: macros})
	}
	variants = append(variants, variant{macros: "OUTGOING_HALF HALF_PLUS_ONE", violatedProperty: property})
	for _, macro := range []string{
		"NO_SEAL", "VOLATILE_SEAL", "SEAL_AFTER_READ", "JOINT_SKIPS_OUTGOING", "JOINT_SKIPS_INCOMING",
		"NO_COUNT_TRANSFER", "NO_FENCE_TRANSFER",
	} {
		variants = append(variants, variant{macros: "SINGLE_MEMBER " + macro, violatedProperty: property})
	}
	checkVariants(t, "witness_change.pml", variants)
}
