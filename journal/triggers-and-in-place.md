# Triggers, runs from S3, and visible digests

Four gaps lay between an instrument's last file and the start of a pipeline. The options below were compared by reasoning and by tests
of behavior. No speed was measured.

## Delivering runs

`watch --runs | while read ...` saves the cursor when it has printed a line, so a pipeline that fails to start loses the run.

| Question | Options | Choice |
|---|---|---|
| How does a key reach the command? | Placeholders in the arguments; the environment | The environment. A placeholder inside `sh -c` is an injection, and a key can begin with `-` |
| What follows a failure? | Skip after some tries; keep failed runs in the cursor and continue; repeat in order | Repeat in order. Skipping loses runs. Continuing needs a second list in the cursor and a bound for it, while most failures, such as a scheduler's outage, affect every run. The price: one run can delay the others, until it is removed or the command accepts it |
| Is 4xx final? | Skip; repeat | Repeat. An expired token or a deployment's 404 would drop every run in that time |
| Redirects | Follow; fail | Fail. After 301 to 303, Go repeats a POST as a GET, so a login page acknowledges the run. The first draft refused them through `http.Client.CheckRedirect`, but that client puts the URL and an invalid `Location` into its errors. The transport alone does neither |
| A command that exits with 0 after SIGTERM | Success; failure | Failure, since scripts trap the signal to clean up. The command has its own process group, so Ctrl-C cannot reach it first. A service manager signals both, so the watch also checks for a pending signal after each success |
| A second watch on the cursor file | Wait; fail | Fail: those that cron starts would accumulate. The lock is a separate file, because each save replaces the cursor's inode. A watch that only prints respects that file but creates none, so scripts for v0.4.0 see no new file and no new error |

The idempotency key is a UUIDv5 of the manifest's checksum, version, bucket and key. A random one would have to be saved before each try.
A trigger costs the cluster one lookup for each try, whatever its size.

## Publishing in place

The manifest needs the XXH3 of each file's content. A multipart object stores a checksum of its parts' checksums instead. A manifest could
record that one, but earlier readers would refuse the run, and a copy with other parts would not match. So multipart objects are read once,
and the format is unchanged.

The steps are: list; read; list again; open the intent; renew each version and make it immutable; list a third time; commit on the intent.

**Safety.** These are the steps of any [committer](run-fence.md), so no `rm --recursive` or expiry leaves the manifest without a file.
Versions never repeat, so equal first and last listings show that each file was current throughout. After its renewal, a file accepts no other
bytes. A delete by name after the last listing is not detected: keys have different shards, and it has the effect of one just after the commit,
which every run permits. A check after the commit could not help, since watchers have seen the manifest, and a create grant cannot delete it.

- A retry after an aborted intent keeps the first listing. With a new one, it would publish what the removal has left.
- The second listing is not needed for safety. Without it, a call that starts too early makes objects immutable that their writer is about to replace.
- A listing does not show a large file that is still being uploaded, so unfinished multipart uploads are listed too. Tools abandon uploads when
  they are killed, so one counts only if its key has not been written since.
- `publish` waits for another publisher's claim. In place, that would publish a killed publisher's partial files 15 s later, so the call fails instead.

It costs three listings of objects and of uploads, each with a request to every metadata server for each page, and one log entry for each file.
With a server down, each step waits only for a failover.

## Digests

rclone takes an MD5 from the ETag if that looks like one, and otherwise from `x-amz-meta-md5chksum`. An MD5 as the ETag would save it a HEAD
for each file, but a file's ETag would then depend on the flags of its publisher. So both digests are attributes, and the gateway is unchanged.
Before, `rclone check` of a run of 25 files published with `--md5` reported "0 differences" and "25 hashes could not be checked".

## Waiting for a copy

`download --wait` treats a manifest as `watch --runs` does: a committer's is complete, and any other is a copy. The watch's own check lists the
prefix at each repetition and reads each multipart object, which would double a download. The download instead holds a wait for up to 32 missing
files, and compares only metadata; the transfer verifies the content anyway.
