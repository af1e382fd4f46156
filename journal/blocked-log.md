# A blocked log

With its standard error on a full pipe, a metadata server stalled Raft for a minute: the event loop logs leader changes, and `slog`
writes under one mutex.

| Option | Why not, or why |
|---|---|
| Remove the log calls from the event loop | Any later log call, under any lock, brings the stall back. |
| `O_NONBLOCK` on the descriptor | It changes the descriptor for every process that shares it, and does nothing for a file on a hung disk. |
| Queue the `slog.Record` | Its attributes may point to data that changes before it is formatted. |
| Format at once, and queue the bytes (chosen) | The caller never waits. Beyond 1 MiB, lines are dropped and counted. |

The price is that a panic or SIGKILL can lose the lines of the last moment. A server also ignores SIGPIPE, since Go otherwise ends a
process whose standard error has lost its reader.
