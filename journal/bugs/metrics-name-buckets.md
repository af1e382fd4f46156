# `/metrics` named buckets and their sizes without a login

**Found by** the tester of known issues, a model. A key without a grant sees no bucket's name, but `cpstore_metadata_bucket_*` showed all of them to anybody.

**Cause.** Those series shared the open endpoint with the others.

**Fix.** `/metrics` omits every series with the label `bucket`. `/metrics/buckets` serves them after a login, for the buckets on which the key may run `du`.

**Rejected.** Labels with bucket IDs still show the sizes. An administrator key in Prometheus grants far too much. A login on `/metrics` stops every alert when its key is revoked.

**Cost.** Dashboards with these series need a second scrape job. No rule in `deploy/alerts.yml` uses them.

**Test.** `TestBucketMetricsNeedReadGrant`.
