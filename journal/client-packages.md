# Splitting the client

**Problem.** Package `client` had 13,600 lines and 190 methods on one type. Runs could reach every field of the object path, the public package
exported six names that it documented as unsupported, and it imported two packages of the servers.

**Decision.** `internal/client/objectio` has the operations on objects and buckets, `runs` those on runs, and `watcher` the watch, which needs both.
Each has its own `Client`. A type-checking script moved the files, and exported exactly the names that cross a boundary. The public package forwards.

| Option for the public types | Result |
|---|---|
| Plain aliases | `go doc` shows no field and no method of an alias, and it is the API's reference. |
| Own structs, with conversions | Not built. Every field would be declared twice, and nested types need conversions by hand. |
| A second public package for the types | Not built. It would have to export the fields of the run fence. |
| Aliases whose comments are generated from the definitions | Chosen. `apigen` writes them from a list of names, and a test fails if they are outdated. |

An alias exposes every exported field and method. So the fields that only runs need stay unexported, behind functions in `objectio/private.go`.
The black-box tests stay in `client`, where they also cover the forwarding.

`Presign` needs S3 signatures, so their computation moved to `base/awssign`. The gateway's `sigv4` keeps the parsing and the verification.

**What failed.** The textual rename in the gateway also changed a string literal, `client.Condition{`, which is a part of the stored fingerprint of a
multipart completion. `TestCompletionFingerprintIsStable` caught it.
