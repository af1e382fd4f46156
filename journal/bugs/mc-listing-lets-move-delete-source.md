# `mc ls` lets `mc mv` delete a source that it has truncated (open)

Found by a model that reviewed [the fix for old sizes](reader-uses-old-size.md). A key grows after the HEAD of `mc mv`, and `mc ls` runs on the same host with the
same access key before the delete. 100,000 of 150,000 bytes are copied, and the source is deleted.

**Cause.** The two processes are [one reader](two-processes-mix-ranges.md), and its listing clears `MayUseOldSize`.

**No fix in the gateway.** In a trace of mc 2025-08-13, `mc ls --recursive` and `mc rm --recursive` of a bucket send the same HEAD and listing, and `mv` and `rm` both delete with DeleteObjects:

| Commands | Requests | Right answer to the last |
|---|---|---|
| `mc mv`, and meanwhile `mc ls --recursive` | HEAD; an overwrite; GET; listing; delete | 412 |
| `mc cp`, and then `mc rm --recursive` | HEAD; an overwrite; GET; listing; delete | deleted |

If the mark survived listings, every `mc rm --recursive` or `mc mv --recursive` of that key would be refused until the session expired. Keeping it only across listings with a
delimiter would leave the loss with `mc ls --recursive`, and with `mc ls KEY`, which sends a HEAD.

**Test.** The known issue `s3/mc_listing_lets_move_delete_source`.
