# Added metadata servers formed a second cluster

Found by the tester of operations, a model. The three initial servers had been drained. Their machines were added again, empty, at their old
addresses, while the present servers did not answer for 0.1 s. They formed an empty cluster, and new clients chose one of the two at random.

**Cause.** The coordinator polled only `genesis.metadata_addresses`, which never change.

**Fix.** It also polls `metadata_addresses`, and forms only if the same stores at all these addresses know of no cluster in two consecutive polls.
The genesis still lists the initial servers only. This adds a condition to the [existing rules](../genesis.md), so their argument holds. A running cluster
has a server among the configured addresses, which either knows of it or is silent; both prevent the formation.

**Cost.** A metadata server that is added to the inventory before the first start must run for the cluster to form. The error names it.

Recording the initial names was rejected: existing clusters lack them, and a replacement may keep its name.

Test: `TestServersAtInitialAddressesFormNoSecondCluster`.
