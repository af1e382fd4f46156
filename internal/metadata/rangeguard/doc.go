// Package rangeguard keeps an S3 client from combining two versions of a key in one download.
//
// A client that reads an object with several range requests, and sends no If-Match, gives no sign that the
// requests belong together. So the gateway names the reader and says whether a request opens the key or
// continues in it. The shard's leader keeps a Session with the content that each reader last opened,
// and refuses a continuation in any other content. It never serves an old version.
//
// Sessions are not in the log. A majority of the replicas holds each in memory before its request is answered. If an
// eviction, a restart or a recovery may have lost a session with other content, the continuation is refused too.
//
// The rules are frozen: docs/reference/s3-consistency.md states them, and journal/range-guard-limits.md shows why no
// further rule can end the remaining cases.
package rangeguard
