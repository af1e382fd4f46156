# A put stored a descriptor that its caller had not passed

Found by the tester of the command line, a model.

**Symptom.** `put /dev/fd/3 KEY 3<&-` stored `-1\n`, and `put - KEY <&-` stored an empty object. Both exited with 0.

**Cause.** The Go runtime keeps its own files open on the lowest free descriptors, and replaces a closed standard stream by `/dev/null`. `put` took those for its input.

**Fix.** `put` and `get` refuse a descriptor that is closed or has `FD_CLOEXEC`, which no inherited one has. The Go package does not, since a program may name its own files.
The runtime opens `/dev/null` with `O_RDWR`, and `</dev/null` does not, so `put` requires `--size` for such a standard stream.

**Cost.** Python's `DEVNULL` is indistinguishable from a closed input, so `put -` needs `--size 0` there too.
`put --exec` with a closed input still uses `/dev/null`: a refusal would fail it under every daemon that passes that. See also [a closed output](closed-output-loses-cursor-and-secret.md).

**Tests.** `TestDescriptorThatWasNotPassedIsRefused`.
