//go:build !cgo && (amd64 || arm64)

package entrypoint

// enterProgram is the equivalent of the constructor. It uses no stack, and continues at the runtime's entry point.
//
//nolint:unused // The linker's flag -E names it.
func enterProgram()
