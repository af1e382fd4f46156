# Running out of descriptors

**Problem.** Connections were never closed while idle. At the descriptor limit a dial failed, the server was marked as
down, and a read with more than m such failures reported an intact object as unreadable.

| Option | Verdict |
|---|---|
| An idle timeout | Not built: it adds a timer to idle connections, and a burst still reaches the limit. |
| A limit for each client | Not built: the descriptor limit belongs to the process, which may have 500 clients. |
| One cache for the process, with CLOCK eviction | Chosen: a request only sets a flag under a mutex that it holds anyway. |

The cache holds three quarters of the limit. The program may use more than the rest, so a dial that gets `EMFILE` also
evicts, or waits up to 100 ms for a connection to become idle. A lack of ports evicts nothing, because a closed connection
keeps its port in `TIME_WAIT`.

With 500 clients, 27 servers and `ulimit -n 2000`, the clients need 6.75 times as many connections as there are
descriptors. v0.2.0 failed while writing the benchmark's keys. Now 1,500 ops/s ran without an error, with a p99 of 6 ms
for gets and 7 ms for puts. The handshakes are expensive: the generator used 2 ms of CPU time per operation, where 16
clients in a closed loop use about 0.2 ms.
