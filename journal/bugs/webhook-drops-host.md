# A webhook dropped `Host`, sent comments, and retried on a dead connection

Testers (models) found four faults of `watch --webhook`.

| Fault | Cause | Fix |
|---|---|---|
| Another virtual host acknowledged the run | net/http ignores `Host` in `Request.Header` | It is set in `Request.Host`. An empty, repeated or invalid one is refused |
| `#Authorization: Bearer old` was sent | `#` is valid in a header's name | Such a line is a comment |
| A file with a byte order mark was refused | It was read as bytes | It is decoded like a configuration file |
| No retry arrived after a balancer's failover | A timeout of HTTP/2 resets only its stream | Each try opens a connection, which costs a handshake for each run |

**Tests.** `TestWebhookSendsHostAndOmitsComments` and `TestWebhookOpensAConnectionForEachTry`.

**Review.** A model that had not written the change read it, and found no defect.
A second one ran five header files on real processes. `Host` arrived in any letter case and with a port, and an empty, repeated or invalid one was refused.
