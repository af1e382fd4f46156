# Benchmarks for the targets

v0.2.0 was measured with one access key, uniform clients and healthy disks. Its faults under other traffic had no benchmark, and a
run on many machines had no script.

## v0.2.0 on one machine

```sh
TMPDIR=/dev/shm taskset -c CORES bin/latency --cpstore V0_2_0 --duration 20s --warmup 6s --keys 5000 'Target|Stall/(sto|meta)'
```

One run each, at a raised priority on 8 cores of a busy 32-core VM. The closed loop's rate varied from 7,900 to 14,300 ops/s between
runs, so only large differences mean something. No run had a violation.

| Benchmark | Result | Target |
|---|---|---|
| Second key, closed loop | 2,864 of 14,310 ops/s, 20% | missed |
| Second key, 2,340 ops/s | put p99 from 10 to 1,163 ms, get p99 from 7.8 to 1,458 | missed |
| 2,048 writers in one client | no leader change; the quiet key's put and get p99 are 18 and 13 ms; 14,042 puts by the writers | met |
| The same in 128 clients | none; 166 and 86 ms; 50,524 puts | missed |
| The same in 16 steps | none; 264 and 108 ms; 70,591 puts | missed |
| Slow disks, 1,750 ops/s | get p99 from 17 to 5,997 ms; 330 gets refused; the first refusal after 15 s, the slowest took 13.8 s | missed |
| One storage server pauses, 6,570 ops/s | no refusal or error; client CPU 1.01 times normal | met |
| One metadata server pauses | no refusal or error; 0.99 times | met |
| All storage servers pause, 5,510 ops/s | 11,271 refusals, 112 expired read leases; 1.54 times | missed |
| All metadata servers pause | 74 refusals, 76 expired read leases; 1.53 times | missed |
| Overload from 900 clients | 56% of 6,956 ops/s; 3,214 late refusals; 47,549 errors. The generators' own send delay had a p99 of 8.9 s | missed |
| 500 conditional writers | 630 of 657 swaps/s, 96%; none starved | met |

## Choices

- **Commands, not tests.** `go test` printed `ok` without running a benchmark. A build tag would have hidden them from `go vet`.
  As commands they fail if nothing matches, and can alternate binaries.
- **Only flags that v0.2.0 has.** The client is half of what is measured, so each load is the measured binary's own `bench`. A gradual
  start is therefore 16 programs. For v0.2.0 with `--key-per-client`, use `scripts/bench-baseline.sh bfe09b7 FILE 757e7d6`.
- **Slow disks are block devices.** The hard disk model, a FUSE file below a loop device and ext4, gained a variable bandwidth, so the
  servers need no hook. The file system's journal uses part of the 40%.
- **The slow disks' get p99 covers only the slow phase.** A first version used the whole run, and reported 5.3 times normal where the
  slow phase had 0.8: it measured the burst of queued puts after the recovery, which is now a metric of its own.
- **The overload's ceiling is the higher of two closed loops.** With only 256 operations in flight among 900 clients, the ceiling was
  5,578 ops/s and the goodput 140%, so the limit of 90% said nothing.
- **The generator repeats a refused read-back** for one request timeout. It used to mark those reads as exempt from admission.
- **`tools/go.work`** builds the tools with the product's present dependencies, so that changing those needs no second `go mod tidy`.

## netfloor on 408 machines

It ended with only "context canceled". The first guess was the descriptor limit of 20,000, but a generator needs at most
23 clients × 272 servers × 3 = 18,768, and a server 9,000. Only a signal cancels that context, and an interrupted run discarded
the errors that it had recorded. So the run was slow or failing, and was then stopped.

The cause is inferred, not reproduced. The load itself opened the connections, and a slow handshake made each pool dial up to three:
2.4 million in all, with keepalives. A generator that started after the fixed start time also sent its backlog at once. Now each
generator first opens one connection for each client and server, 32 at a time and without keepalives. The generators then agree on
a start time, or all print the first error of any. The largest run since had 42,000 pairs of a client and a server, on 17 machines.
