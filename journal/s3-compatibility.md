# S3 clients with their default options

## The problem

The gateway refused whatever it did not obey. Of 14 real client setups in `test/clients`, 10 failed an everyday command once the
tests included renames, mirrors, default presigned URLs and another region. `mc mirror --preserve` copied nothing and exited with 0.

## What to refuse

| Option | Result |
|---|---|
| Add each reported header to its operation | Clients send one set of headers with every request of a transfer, so the list never ends |
| Ignore everything unknown | A header such as `x-amz-write-offset-bytes` would turn an append into an overwrite |
| Classify by what a success would claim (chosen) | Known harmless headers pass everywhere. Unknown input passes on reads only |

The classification exposed a fault: a client that repeats the headers of a HEAD in its copy also repeats `x-cpstore-write-id`, and so
names the write that created the source. `x-cpstore-version`, which only responses carry, now marks that ID as repeated.

## `aws s3 cp` exited with 0 after a refused write

A test expected `aws s3 mv` onto a write-once key to fail. AWS CLI 2.36 printed nothing and exited with 0: it takes every
`PreconditionFailed` for the effect of `--no-overwrite`. Another status or code for all clients would break the programs that catch
that code, so only `aws s3` gets another one, and only without `If-None-Match`.

## Long copies

Amazon S3 sends 200, blanks, and then the result or an error. An error in a 200 is dangerous for a client that does not look for it:
its `mv` would delete the source. So only AWS SDKs get one, and others get a closed connection. A timer sends the blanks. Sending them
as the source is read would need no goroutine, but would stop during a stall, when they are needed. With `--cli-read-timeout 1`,
a copy of 1 GiB completes, in 3 s.

## Load balancers

HAProxy in TCP mode used two source addresses. After each of 10 overwrites of a 20 MiB object, AWS CLI 2.9.19 downloaded it. Without
the PROXY protocol 9 downloads failed, and with it none. `X-Forwarded-For` is now read from the right, since the client writes the left.

## Forms

With `mime/multipart` directly on the body, 1 GiB took 3.0 s, against 2.0 s for a PUT. It reads 4 KiB at a time, and each read set a
deadline. With a 64 KiB buffer below it, the form took 2.2 s and the PUT 2.1 s. These are single runs on a loaded machine.

## Outside suites

MinIO 2025-01-20, with one drive, was the control.

| Suite | cpstore passes | MinIO passes | Our other results |
|---|---|---|---|
| minio-go 7.0.100, functional tests | 82 of 121 | 95 of 117 | Mostly versioning, object lock and policies |
| versitygw 1.8.0, without identity, policy, lock, versioning, website and form cases | 142 of 529 | 165 of 529 | Most compare the text of error messages. Others need bucket tags or SHA-512 |

The suites found less than the clients did. Seven form cases of ceph/s3-tests had passed only because every form got 403.
About 50 command lines of nine clients, run against both servers, left three differences: forms, which were then added, bucket tags,
and suspending versioning.

DuckDB was not run: it refuses conda-forge's build of its httpfs extension, which is unsigned. Its source puts the configured region
into the credential unchanged, so `TestAcceptsAnyRegion` signs for the empty region.
