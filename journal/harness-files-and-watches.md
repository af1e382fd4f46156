# Checking watches and lost files in the fault harness

## A missed event

A watch may omit a version that has been replaced, and the workload deletes each key at its retirement. A check at the end of the run
would therefore see only the last few hundred objects. A deadline during the faults would need a model of which watcher can reach which
shard. So retirement waits for the watchers: an object whose event is missing stays current until the end, where that is a violation.
The mutant without a scan was found by the first seed, in simulation and on real processes.

On real processes that was chance: six later seeds all missed it. Their change log had the default size of 120,000 commits, and a run of 40 s
makes a few thousand. So only a restart could put a cursor before it, and watchers pause for at most 3 s. Odd seeds now have a `cache_size`
of 2 MiB, and seeds 1, 3 and 5 each found the mutant.

## A write into a lost file

Removing segments is damage, so it may hit only m fragments of a stripe, and the lost writes are then within the code's tolerance.

| Attempt | Result with the file check removed |
|---|---|
| One fault for segments and other files, which also reads new stripes with m other servers down | No durability violation in 6 simulated seeds. A corrupted server rules that read out, so it rarely ran. |
| A separate fault for segments | Found by the first seed in both settings, after 8 faults. |
| Exact copies of the files of all servers, taken while each is paused, which is no damage | Found by the first seed in both settings, after 3 faults. It also found [the same bug in metadata servers](bugs.md#metadata-servers-kept-writing-into-replaced-files). |

## Cost

The four simulated seeds of `make test` took 147 s of CPU time before and 136 s after, in single runs. New kinds change each seed's
draws, which matters more than the watchers do.
