// Package entrypoint keeps a closed standard input or output unusable, on Linux. A program imports it for that effect.
//
// Before any Go code runs, the runtime opens /dev/null in place of a closed standard descriptor. Output would then be
// discarded, and input would be empty, without an error. This package runs earlier, and opens the root directory
// read-only instead. Reads and writes of that fail, also in a child process and through /dev/stdout.
//
// With cgo, a constructor does that. Without, the program must be linked with -ldflags=-E=IMPORT_PATH.enterProgram,
// as the Makefile does.
package entrypoint
