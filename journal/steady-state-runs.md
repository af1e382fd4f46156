# v0.2.0 against v0.1.0 on one machine

Every run behind [the entry on v0.2.0's figures](earlier-figures.md), which has the method and the commands, in the order of execution. Each table is from its own VM.
"vCPU wait" is the total time that the VM's CPUs waited for the host's during the row's two runs.

| `peak` | tmpfs: ops/s | CPU µs/op (clients') | Put; get p99, ms | Disk: ops/s | CPU µs/op (clients') | Put; get p99, ms | vCPU wait, s |
|---|---|---|---|---|---|---|---|
| `9c4cb00` | 26,100 | 713 (466) | 33.5; 26.2 | 16,269 | 855 (504) | 98.3; 13.8 | 333 |
| `0e13d47` | 36,181 | 716 (399) | 23.0; 17.0 | 21,917 | 872 (473) | 105.5; 13.0 | 43 |
| `9c4cb00` | 35,939 | 689 (420) | 24.7; 18.7 | 17,222 | 772 (445) | 97.8; 10.4 | 4 |
| `0e13d47` | 37,671 | 710 (389) | 20.9; 15.5 | 15,878 | 923 (495) | 107.5; 8.1 | 10 |
| `9c4cb00` | 37,177 | 680 (412) | 23.9; 17.7 | 16,687 | 770 (442) | 106.5; 10.0 | 4 |
| `0e13d47` | 39,587 | 704 (384) | 19.7; 14.5 | 15,988 | 896 (485) | 123.4; 9.3 | 4 |

The host disturbed the first row. In the other two pairs, v0.2.0 is 5% to 6% faster on tmpfs and 4% to 8% slower on disk. The longest put on disk took 512 ms,
against 159 ms in v0.1.0.

**CPU per operation was to fall by a quarter, and it rose.** In those two pairs on tmpfs, the clients save about 30 µs and the rest of the machine uses about 52 µs
more. No profile was taken, so the cause is unknown.

After [the shared poller](shared-poller.md) and other changes, on tmpfs only:

| `peak` | ops/s | CPU µs/op (clients') | Put; get p99, ms | `netfloor`, µs/op with 32; 1 processors | vCPU wait, s |
|---|---|---|---|---|---|
| `9c4cb00` | 32,346 | 728 (425) | 33.5; 19.5 | | 33 |
| `9a87829` | 36,913 | 617 (291) | 27.8; 12.0 | 411; 233 | 41 |
| `9c4cb00` | 33,625 | 691 (434) | 26.9; 20.4 | | 34 |
| `9a87829` | 41,623 | 578 (269) | 27.1; 10.6 | 393; 226 | 4 |
| `9c4cb00` | 37,237 | 677 (412) | 25.0; 17.7 | | 3 |
| `9a87829` | 44,067 | 553 (259) | 23.7; 10.2 | 383; 219 | 1 |

The machine outside the clients still uses 23 to 52 µs more than with v0.1.0. The poller's runs of 4 s had a put p99 of 15 to 18 ms; whether their length, their
4,000 keys or a later commit explains the difference was not isolated.

| `contention` | One writer: swaps/s | CPU µs/swap | 500 writers: swaps/s | Losing puts/s | Their p99, ms | Swaps per writer | vCPU wait, s |
|---|---|---|---|---|---|---|---|
| `9c4cb00` | 586 | 3,240 | 173 | 44,575 | 29 | 3 to 21 | 78 |
| `0e13d47` | 564 | 4,225 | 447 | 464 | 1,597 | 26 to 29 | 8 |
| `9c4cb00` | 608 | 3,102 | 223 | 53,811 | 21 | 3 to 24 | 38 |
| `0e13d47` | 430 | 5,147 | 403 | 420 | 2,064 | 24 to 26 | 45 |
| `9c4cb00` | 551 | 3,347 | 159 | 39,178 | 27 | 1 to 20 | 135 |
| `0e13d47` | 554 | 4,195 | 384 | 404 | 2,507 | 23 to 25 | 39 |

After a run, the generator resolves each put that took over 250 ms: 12,548 to 15,161 with 500 writers in v0.2.0. None contradicted its reply.
