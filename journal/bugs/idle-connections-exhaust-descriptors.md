# Idle connections took all descriptors of a gateway

Found by the tester of the gateway, a model.

**Symptom.** At a limit of 4,096 descriptors, 4,500 idle connections without credentials delayed a signed GET by 10 s.

**Cause.** Only a memory budget displaced anonymous connections, and it holds 8,192. `accept` failed before that.

**Fix.** They are also displaced when all connections reach [a share of the descriptors](connections-crash-metadata-servers.md).

**Cost.** Below about 37,000 descriptors, a gateway admits fewer than 16,384 authenticated connections.

**Tests.** `TestOpenConnectionsAreLimited`, `TestConnectionsWithoutCredentialsHoldShareOfDescriptors`.
