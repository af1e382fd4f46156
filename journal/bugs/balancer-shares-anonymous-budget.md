# Behind a TCP load balancer, one client closed the connections of others

Found by the tester of the gateway, a model.

**Symptom.** 400 unfinished headers from one address closed another client's connection between its handshake and its request.

**Cause.** Anonymous connections were charged to the socket's address, so all clients of the load balancer were one peer.

**Fix.** The charge moves to the address in a trusted proxy's PROXY header. Without that header, the gateway cannot tell the clients apart.

**Cost.** None.

**Tests.** `TestClientsOfOneProxyHaveSeparateAnonymousCharges`.
