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

The last two remain a known issue. A C constructor could see the descriptors before the runtime does, but needs cgo.
So can an entry point in Go assembly, linked with `-ldflags=-E=SYMBOL`: in a trial program on linux/amd64, its `fcntl` gave `EBADF` for `>&-` and 0 for `1<>/dev/null`.
That is not built. It needs code for each platform, and a plain `go install` would omit it.

**Test.** `TestClosedOutputLosesNoCursorPositionAndNoSecret`.
