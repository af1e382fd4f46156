// Package buildinfo describes the running program.
package buildinfo

import (
	"runtime/debug"
	"sync"
)

// GetVersion returns the program's version, which the go command derived from the module or from the checkout.
var GetVersion = sync.OnceValue(func() string {
	build, _ := debug.ReadBuildInfo()
	return build.Main.Version
})
