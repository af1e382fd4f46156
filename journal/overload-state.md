# Ending an overload, and what saturation adds to a run

## The overload state

A client that was overloaded once [refused its ordinary load for good](bugs/overload-never-ends.md).

**The model.** While every wait of 300 ms is refused, N fixed callers start N / 0.3 s operations a second, and keep N open. An open loop of that rate keeps as many open.
No observation tells them apart until the refusals stop: then the open loop's count grows by its excess rate, and that of the callers stays. So the state needs a probe, and the probe must be cheap for a real overload.

| Option | Decision |
|---|---|
| End the state on a timer, and detect it anew | Rejected by calculation. Each detection leaves a backlog of 2.5 s of the offered load, which at 5 times the capacity takes 12 s. |
| Probe regularly, with the bound's slack of a third | Rejected by calculation. A client with 2.5 operations a second would wait for several seconds in each probe. |
| **Probe only once the peak is stable, with a slack of a sixteenth** | Kept. A sparse open loop is rarely stable for 16 intervals. An even one at twice the capacity is probed every 5 s, and no operation takes 0.6 s. |
| **End the state when the queue has drained** | Kept. Bursts need it, since each gives only one peak. |

Callers that back off after a refusal are absent during their pause, and a probe that outlasted it would need refusals later than 1.8 s. They remain an open loop to the client.

**Recovery.** The model is one FIFO server of 1,000 operations a second, under half that load before and after. The table has the seconds from the end of a fivefold overload until no operation takes 20 ms. Goodput was 100% throughout.

| Clients | Overload of 5 s | 8 s | 10 s | 15 s | 30 s |
|---|---|---|---|---|---|
| 1 | 8.5 | 5 | 3.5 | 1 | 1 |
| 16 | 14.5 | 8.5 | 6.5 | 1.5 | 1 |
| 150 | 28.5 | 12.5 | 9.5 | 4.5 | 1 |
| 900 | over 30 | over 30 | over 30 | 29 | 14.5 |

The earlier code has the same figures, within a second. The cause is two promises: a burst that starts within 3 s is not refused, and no refusal takes over 1.8 s.
So the operations of the first 2.5 s, and more for a sparse client, must all be served. Only refusing them late would shorten the recovery, and that promise was kept.
