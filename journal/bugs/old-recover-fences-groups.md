# The `recover` of v0.3.0 fenced groups of upgraded servers, and then failed

Found by the tester of the upgrade from v0.3.0, a model.

**Symptom.** The command assigned the lost shards, and failed at the next step. They had no leader even after the lost servers had
returned. Beside storage servers of v0.3.0, the same happened to the control group.

**Cause.** Upgraded nodes refused only `INSTALL_MAP` and `ACTIVATE_REPLICA`, which follow the fence.

**Fix.** The survey's requests carry the caller's revision. Below 3, a metadata server refuses `GET_REPLICAS` and logs why, and a storage
server refuses `GET_CACHED_MAP`, whose error the old command prints. Refusing `GET_CACHED_MAP` on all nodes was tried: the old command then has no
map, and reports that every metadata server has lost its state.

**Safety argument.** Each step of the old command begins with a survey, which fails while a node refuses `GET_CACHED_MAP` or a
metadata server of the map refuses `GET_REPLICAS`. So it changes the map only if no upgraded server of the map answers. Both refusals change no state.

**Cost.** The old command takes 30 s to fail. If no upgraded storage server answers, it only refers to a metadata server's log.

**Tests.** `TestUpgradeRefusesOldRecoverBeforeAnyChange`.
