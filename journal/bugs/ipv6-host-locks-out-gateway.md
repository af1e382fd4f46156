# One IPv6 host made a gateway close every new connection

Found by the tester of the gateway, a model.

**Symptom.** Beside 8,300 idle connections, each from another address of one /64, all signed requests of another host were closed.

**Cause.** The address with the largest charge lost a connection. The bytes of a real request made its sender that address.

**Fix.** The victim has the largest product of its charge and the age of its oldest connection, so a new request also outlasts
a flood from many IPv4 addresses. The rule selects a /64 first, and then an address in it. Treating a /64 as one peer was
rejected: the hosts of one site share it, so a single address could displace its neighbours.

**Cost.** A peer that holds little is no longer exempt. By calculation, at the full budget a request of 4 KiB must be authenticated
before one address has opened 16 million further connections, or before thousands of networks have opened 2,000.

**Tests.** `TestFloodDoesNotDisplaceNewRequest`.
