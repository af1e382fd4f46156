# The status page showed wrong figures and conditions

Found by a tester of the status page, a model. The last row was found while fixing the others.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Grants had no prefix, and create grants were missing. | The template predates both. | It shows them. | `TestPageShowsPrefixesAndCreateGrants` |
| An S3 put counted twice. | A gateway calls `Stage` and `Commit`, and the report counted traced operations. | The report omits a successful `Stage`. `Client.GetStats` is unchanged. | `TestPageCountsAStagedPutOnce` |
| Client figures from before a control outage were shown as current. | The last three samples were summed, whatever their age. | A leader returns no history while its last sample is over 10 s old, and the summary omits samples before a gap. | `TestPageOmitsClientsFromBeforeAControlOutage` |
| A killed draining server was "draining". | The state took precedence. | It is "down"; the drain has its own table. | `TestPageShowsAKilledDrainingServerAsDown` |
| For 4 s after a kill, no storage server was down, and the verdict blamed free space. | The poll's result removed the disks' reports, but only the map marked a server down. | A server that misses the poll is down in that status. The verdict names free space only if a disk is full. | `TestPageNamesServersThatWereJustKilled` |
| The loss of the only gateway was "degraded". | Gateways were not part of any outage. | It is an outage if all are down. | `TestPageShowsTheLossOfEveryGatewayAsOutage` |
| The `client_*` gauges were always 0 or NaN, so their alerts never fired. | The exported status had no history. | It has. | `TestPageCountsAStagedPutOnce` |

**Cost.** A storage server that takes over 1 s to answer the poll is down in that status, as a metadata server already was.
The map, the gauges and the alerts still wait for 4 s of silence.
