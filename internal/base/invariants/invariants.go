// Package invariants holds assertions that are too expensive for production. They run in builds with the tag
// "assertions", which the tests and the simulation use.
package invariants

import "fmt"

// Violation is the value with which Assert panics.
type Violation string

// Assert panics unless condition holds. Guard the call with Enabled, so that other builds compute no argument.
func Assert(condition bool, format string, arguments ...any) {
	if !condition {
		panic(Violation("invariant violated: " + fmt.Sprintf(format, arguments...)))
	}
}
