# The baseline

Tag `baseline`, commit `0149f442fbb00d2a73d0fe6feecd99c2d922b8ae`, is the first complete build, before the speed work. It has the storage and metadata servers, the control group, the client, the CLI, the S3 gateway and `cpstore bench`. Speed claims are measured against it, so its `bench` flags must keep working.

## Figures

An idle VM with 32 AMD EPYC vCPUs. Median (range) of three runs, alternating with commit `f266f64`, whose figures and method are in `docs/reference/performance.md` at commit `9c4cb00`. In each checkout:

```sh
make build
scripts/bench-local.sh DIR --keep --warmup 2s --duration 4s --workload ARGUMENTS
```

`DIR` is `/dev/shm` for tmpfs and `/tmp` for the disk.

| Storage | Arguments | ops/s | CPU µs/op |
|---|---|---|---|
| tmpfs | `peak` | 40,278 (40,131–42,836) | 511 (486–536) |
| tmpfs | `peak --processes 8 --concurrency 512` | 46,610 (42,102–52,634) | 538 (495–575) |
| tmpfs | `peak --processes 8 --clients 256` | 32,889 (29,332–36,688) | 768 (690–775) |
| Disk | `peak` | 29,515 (28,594–39,893) | 532 (507–550) |
| Disk | `peak --processes 8 --concurrency 512` | 42,119 (31,362–46,313) | 564 (518–584) |
| tmpfs | `peak --s3-endpoints` with ports 7403 to 7406, and `DEV_FLAGS="--gateways 4"` | 26,078 (25,438–26,362) | 1,018 (1,000–1,030) |

| Storage | Arguments | Result |
|---|---|---|
| tmpfs | `large` | Put 3.18 (3.08–3.64), get 5.95 (4.39–6.63) GiB/s |
| Disk | `contention --warmup 500ms --duration 3s` | 151 (148–182) swaps/s |

No run had a violation. One S3 run had one error, whose text was not kept.

## Limits of the comparison

- Each commit uses its own generator, so the gains include the generator's. Through S3 that is about 100 of the 405 µs saved.
- The VM's vCPUs waited 36 to 123 s for the host in each 80 s round of the baseline, and 23 to 60 s in each longer round of the other commit. That probably widens the baseline's ranges and lowers its medians.
