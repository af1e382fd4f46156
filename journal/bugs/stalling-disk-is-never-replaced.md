# A metadata disk on which each sync took 15 s was never replaced

Found by the tester of recorded histories with disk faults, a model. The server kept its replicas, and after the loss of another one
only 9 to 11 of 24 puts succeeded.

## Cause

The [duration of a hang](hung-metadata-disk-is-never-replaced.md) was reset whenever a call returned.

## Fix

After a log write of more than 5 s, the hang continues until a faster write. The host writes empty frames until then. After a database
call of more than 5 s, it continues for another 5 s. An entry waits for two log writes, so from 5 s on proposals time out.

A fixed 5 s for the log too was tried first. The server became active again once it had removed its replicas and was idle, and got new ones.

## Safety argument

The duration only selects the servers to replace, and a replacement is an ordinary membership change.

## Cost

None on a working disk. A disk that is only slow, up to 5 s for each write, keeps its replicas.

## Tests

`TestServerWhoseSyncsEachStallIsReplaced`.
