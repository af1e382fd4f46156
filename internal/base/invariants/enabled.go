//go:build assertions

package invariants

// Enabled reports whether the build has the tag "assertions".
const Enabled = true
