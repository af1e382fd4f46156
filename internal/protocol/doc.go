// Package protocol defines the identifiers, limits, errors and messages that
// every role shares. It performs no I/O. `make generate` compiles the .proto files.
package protocol
