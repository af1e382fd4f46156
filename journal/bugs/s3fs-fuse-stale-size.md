# s3fs-fuse used the kernel's old size (open for appends)

Found by the tester of S3 tools, a model. On a default mount of s3fs-fuse 1.90: `ls -l F`, an overwrite by another client, and 3 s later `cat F` gave
1,000 of 1,500 bytes. `echo line >> F` wrote inside the new version, and committed that.

**Cause.** The kernel takes the size from s3fs-fuse's stat cache just before `open`, and keeps it for 1 s. `open` sends a HEAD, which refreshes only that
cache. So the requests are those of a correct read, and the kernel cuts the data.

**Fix.** A HEAD of s3fs-fuse that would move its session to other content waits for 1.1 s, and then looks the key up again. The kernel's attributes have expired by then,
so it asks for the new size before it reads. `cat`, `cp` and `dd conv=notrunc` then keep all 1,500 bytes. The session moves only after the wait, so a concurrent `open` waits too.

**Rejected.** Refusing a range unless two HEADs followed the overwrite. In traces, a correct `cat` sent two, but so did the corrupt append, and a truncated `cat` right after
another `open` followed three.

**Cost.** 1.1 s for the first HEAD of a key whose content has changed since that reader opened it. The fix needs revision 3, the default `attr_timeout`, and the session, which
is absent after an eviction or an idle hour.

**Open.** The kernel computes an append's offset from its old size, even after that has expired. After a `stat` and an overwrite, these commands sent the same requests:

| Command | Requests | Right answer to the last |
|---|---|---|
| `echo x >> F` | HEAD, HEAD, bytes 0-999, bytes 1002-1499, PUT | a refusal |
| `dd conv=notrunc` of two bytes at offset 1000 | the same | 200 |

Failing the HEAD instead would also fail each first `stat` and read after an overwrite.

**Tests.** `TestHeadOfS3fsFuseOutlastsKernelAttributeCache`, and the known issue `s3/s3fs_fuse_append_uses_old_size`.
