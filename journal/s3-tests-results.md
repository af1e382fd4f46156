# The cases of ceph/s3-tests that fail, and why

Results of `s3tests/functional/test_s3.py` from [ceph/s3-tests](https://github.com/ceph/s3-tests)
at commit `5b39871`, with boto3 1.43.107, against `cpstore dev` without TLS. The suite is not part
of this repository. Its main, alt and tenant users each had a key with read and write grants on
`*`; `api_name` was `us-east-1`, and the main user's ID and display name were `cpstore`. The cases ran in 16 processes,
except `list_buckets_paginated`, which needs a cluster without other buckets.

**Of all 838 cases, 343 pass**, 401 fail and 94 skip themselves. Most failures need a feature that the gateway refuses.

The selection in scope is the core, tagging and checksum cases: every test function whose name does not match

```
logging|acl|anon|access_bucket|public|owner(ship|_enf|_pref)|object_writer|encrypt|sse|_enc$|_enc_|policy|lifecycle|version|delete_marker|object_lock|post_object|cors|restore|read_through|torrent|usage
```

| Of the 279 selected cases | Cases | Passed |
|---|---|---|
| **Not marked `fails_on_aws`, and using no ACL change or anonymous client** | **225** | **217 (96.4%)** |
| Not marked `fails_on_aws`, but using one of those | 17 | 1 |
| Marked `fails_on_aws` | 37 | 24 |

The first two rows together are 218 of 242 (90.1%). The failures, without the prefix `test_`:

| Row | Case | Reason |
|---|---|---|
| 1 | `bucket_create_exists_nonowner`, `object_copy_not_owned_bucket` | Buckets have no owner, and the second user's grant covers the first one's bucket |
| 1 | `set_bucket_tagging` | Bucket tags are not implemented |
| 1 | `bucket_get_location` | Expects `us-east-1` to be echoed; S3's API reports that region as an empty constraint |
| 1 | `bucket_list_prefix_unreadable` | Expects ListObjects to echo `Prefix` unencoded despite `encoding-type=url` |
| 1 | `object_set_get_unicode_metadata` | Sends a value in UTF-8 and expects it back in Latin-1; the gateway returns it encoded as in RFC 2047 |
| 1 | `object_read_unreadable` | Expects 400 for a key with a C1 control character; the key is valid UTF-8, so the answer is 404 |
| 1 | `multipart_resend_first_finishes_last` | Completes with part 1 listed twice, which gets `InvalidPartOrder` |
| 2 | `object_raw_get` and its `_bucket_gone`, `_object_gone` and five `_x_amz_expires_*` variants; `object_raw_authenticated` and its `_bucket_gone` and `_object_gone` variants; `object_delete_key_bucket_gone`, `expected_bucket_owner`, `object_copy_not_owned_object_bucket`, `list_multipart_upload_owner`, `100_continue` | Set an ACL other than private, which gets 501 |
| 3 | `bucket_list_unordered`, `bucket_listv2_unordered`, `bucket_head_extended` | Use extensions of Ceph |
| 3 | `delete_object_if_match`, `delete_object_current_if_match` | Expect 204 for a conditional delete of an absent key; 412 keeps one winner among racing deletes |
| 3 | The other eight failing `delete_object*_if_match*` cases | Need conditions on size or modification time without a version ID |

The versioning cases are those whose name matches `version|delete_marker`, but not `logging|object_lock|lifecycle|restore`.
**Of these 40, 37 pass (92.5%).** `versioned_object_acl` and its `_no_version_specified` variant set a public ACL, and
`delete_marker_expiration` needs a server whose days last seconds.

Of the 47 lifecycle cases, 14 pass. The others need such short days or [an element that is refused](../docs/guide/expiry.md#rules), except
`lifecycle_get` and `lifecycle_get_no_id`: they expect a rule's `Prefix` back outside its `Filter`.
