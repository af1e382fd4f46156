# A closed standard output advanced a cursor, and lost a secret

**Symptom.** With `>&-`, `watch --cursor-file` recorded runs as printed, and `key create` created a key whose secret nobody had.

**Cause.** Before `main`, the Go runtime opens `/dev/null` with `O_RDWR` in place of each closed standard descriptor.

**What a command cannot distinguish.** Python's `DEVNULL` and `daemon(3)` pass `/dev/null` with `O_RDWR` too. The two descriptors have
the same file, flags and offset. Only `>/dev/null` differs, by its `O_WRONLY`. So each refusal also fails a caller that passes `DEVNULL`.

| Command | With such a descriptor | Why |
|---|---|---|
| `watch --cursor-file`, `key create` without `--output` | exits with 2, before any change | The output cannot be produced again, and discarding it is hardly ever intended. |
| `get KEY -`, and every other command | discards its output | It can be repeated, and `DEVNULL` is the usual way to check that an object is readable. |
| `put --exec`, for its input | passes it to the command | Programs pass `DEVNULL` to keep a command such as `ssh` from reading their own input. |

**Fix of the last two.** Package `entrypoint` runs before the runtime, and opens the root directory read-only in place of a closed input or output. Every read and write of that fails, also in a child and through `/dev/stdout`.
With cgo, which a plain `go install` uses if it finds a C compiler, it is a constructor. Without, it is an entry point in assembly for amd64 and arm64, which the Makefile selects with `-ldflags=-E`. The arm64 one was run under QEMU.

**What remains.** The table still describes a program that is built with neither, and macOS. The linker has no directive that selects an entry point from the source.

**Cost.** Two system calls at the start.

**Tests.** `TestClosedOutputLosesNoCursorPositionAndNoSecret`, `TestClosedStreamsFailAndTheNullDeviceWorks`.

**Review.** A model that had not written the change ran it on amd64. With a closed output, `put` and `rm` now exit with 1 after they have taken effect, which the changelog now says.

A second reviewer (a model) agrees for a plain build without cgo, since the runtime replaces the descriptors before any package starts. No entry point or constructor was tried on macOS.
