# Ctrl-C against the end of the input

Ctrl-C signals a whole pipeline. The producer dies, the put reads the end of its input, and one thread can send the commit before
another has handled the signal. `signal.Reset` did not prevent that: Go keeps its own handler installed, and terminates the process from there.

| Option | Verdict |
|---|---|
| Sleep before the commit | No delay is sufficient under load, and every put pays it. Used only on systems other than Linux |
| The kernel's default action, by a raw `rt_sigaction` | Not built. A put from a FIFO would lose its exit codes 130 and 5, and `--exec` could not stop its command |
| **Flush signals before the commit** | Chosen: send a real-time signal to the process, then to each thread, and wait for each |

The first barrier leaves the kernel's queue after any pending SIGINT. A thread that took the SIGINT blocks all signals until its handler
returns, so its own barrier arrives after the handler has recorded it.

A sleeping producer and a put that had read 7 bytes got SIGINT as one process group, on a loaded machine:

| Truncated objects | `9c4cb00` | Now |
|---|---|---|
| `put -` | 21 of 1,000 | 0 of 3,000 |
| `put /dev/stdin` | 116 of 1,000 | 0 of 3,000 |

On that machine, a whole `put -` of one byte rose from 26.5 to 34.5 ms (medians of 200 alternating runs), as each barrier waits for a
thread to be scheduled. A put of a named regular file skips the barriers.

No consumer can detect a producer that dies alone, or before the consumer is signalled. `--exec` and `--size` exist for that.
