# MinIO and SeaweedFS on separate machines

The stores ran one after another on the [small eighth cluster](../docs/reference/scale.md#setup): 30 machines of 2 cores, 4 of 4 cores, and 375 clients on 20 more. All had TLS, synced writes, Cubic and a timer slack of 1 ms. cpstore ran `peak` with its native client, in a build shortly before v0.2.0. The peers ran their best case, `peak-static`, through S3. Each figure is one run, and no run had an error or a violation.

| Closed loop of 30 s | In flight | ops/s | Put; get p99, ms | CPU of servers and clients, µs/op | Packets/op |
|---|---|---|---|---|---|
| cpstore | 3,000 | 40,842 | 340; 129 | 872 | 10.9 |
| SeaweedFS | 750 | 5,798 | 2,621; 220 | 4,078 | 26.7 |
| SeaweedFS with Redis | 750 | 4,235 | 741; 159 | 5,471 | 40.3 |
| MinIO | 750 | 2,714 | 967; 643 | 10,774 | 66.3 |

The peers' warm-up was 4 s. MinIO completed almost nothing in its first two measured seconds; without them it has about 2,900 ops/s.

| Open loop of 20 s | ops/s | Put; get p99, ms | cpstore's highest [measured rate](earlier-fleet-figures.md#thirty-servers) within both | Ratio |
|---|---|---|---|---|
| SeaweedFS | 871 | 93; 32 | 10,167 | 11.7 |
| | 2,320 | 141; 40 | 16,341 | 7.0 |
| | 3,763 | 221; 46 | 16,341 | **4.3** |
| MinIO | 402 | 43; 28 | **none**: its lowest put p99 was 51 ms | |
| | 1,084 | 55; 39 | 10,167 | 9.4 |
| | 1,750 | 126; 86 | 22,419 | 12.8 |

In the closed loop, cpstore has 7.0 times the better peer's rate. SeaweedFS with Redis had higher latencies than without.

```sh
cpstore bench --workload peak-static --s3-endpoints URL,URL --clients 375 --concurrency 750 \
  --bucket peer --generator-count 20 --generator-index I --clock-uncertainty 100ms   # or --schedule
```

| Peer | Layout | Settings, besides `GOGC=400` |
|---|---|---|
| MinIO | 32 machines with one drive each, in sets of 2+2; two small machines are idle. The large ones get twice the clients | `MINIO_API_REQUESTS_MAX=10000`, `MINIO_SCANNER_SPEED=slowest` |
| SeaweedFS | A volume server and an S3 gateway on each small machine. The large ones run the master, the filer with LevelDB, and two more gateways | 3 copies; 60 volumes, created before the run; `chattr +S` on the volumes and the filer's store, but not on the index files |
| SeaweedFS with Redis | The same small machines. Three filers share Redis 8.8 on the master's machine | `appendfsync always`; Redis has no TLS |

- In the peers' favor: their objects survive two lost machines and cpstore's three, and SeaweedFS's metadata has one copy.
- In cpstore's favor: its clients code the data and reach the storage servers directly, so no gateway uses the servers' cores. cpstore was not measured through S3 here.
