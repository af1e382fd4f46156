//go:build model

package model

import "testing"

func TestRewrite(t *testing.T) {
	checkVariants(t, "rewrite.pml", []variant{
		// The default of two copies, and STRIPE_COUNT=4 with one, pass too. Each takes 10 million states.
		{macros: "COPY_COUNT=1"},
		{macros: "STRIPE_COUNT=3 COPY_COUNT=1", violatedProperty: "REACHES_SECOND_ADOPTION"},
		{macros: "NO_RETIREMENT", violatedProperty: "READER_FINDS"},
		{macros: "NO_LEASE", violatedProperty: "READER_FINDS"},
		{macros: "NO_RANGE_CHECK", violatedProperty: "READER_FINDS"},
		{macros: "NO_CHECK", violatedProperty: "RIGHT_BYTES"},
		{macros: "STAGER_HASHES", violatedProperty: "RIGHT_BYTES"},
		{macros: "DROPS_WHILE_SILENT", violatedProperty: "KEEPS_SPANS"},
		{macros: "NO_FENCE", violatedProperty: "NO_LOSS"},
		{macros: "NO_RECOVERY_FENCE", violatedProperty: "NO_LOSS"},
		{macros: "NO_HOLD", violatedProperty: "NO_LOSS"},
		{macros: "NO_ADOPTION", violatedProperty: "NO_LOSS"},
		{macros: "COUNTS_DEATHS COPY_COUNT=1", violatedProperty: "NO_LOSS"},
		{macros: "ABANDONED_COPY", violatedProperty: "NO_LOSS"},
	})
}
