# A hung metadata disk held requests that the next leader could answer

The tester of histories, a model, hung the device of one metadata server of three. Gets and listings that had reached it failed after 30 s.
If it was reading its log for a lagging follower, new clients' requests failed for as long as the device hung.

**Cause.** A client tries no other replica while its server answers pings. Nothing answered a query that was blocked in a table read.
A log read blocks the event loop, which is also what steps down and expires requests.

**Fix.** A watchdog closes the connections with unanswered calls when the database is stalled and a shard's leadership has ended, or when the event loop
has not ticked for 1.5 s. Until the next tick, the server then refuses the methods that need a leader with `UNAVAILABLE`, [except what only it can answer](watchdog-refuses-servable-reads.md). Clients are unchanged.
A listing or a request for verdicts that has only redirects skips its queue, whose slots the blocked handlers hold.

**Safety.** A refusal precedes the handler, so the request has no effect. A closed connection gives `OUTCOME_UNKNOWN` while the handler may continue, as after any
network reset. The watchdog changes no Raft state.

**Cost.** Other calls on those connections are retried. A leadership that ended long before a stall causes one needless reset. Blocked handlers keep their
memory until the disk answers.

**Tests.** `TestHungLogReadFailsNoRequest`, `TestHungTableReadFailsNoPendingRequest`.
