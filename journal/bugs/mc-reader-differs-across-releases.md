# Gateways of v0.3.0 and v0.4.0 take mc for two readers

A lead of a model. It is not fixed, and ends with the upgrade of the last gateway.

**Reproduction.** With mc's `User-Agent`: a HEAD, an overwrite and a later range. The range gets 412 if both gateways have the same release, and 206 otherwise.

**Cause.** v0.4.0 adds the tool's name to mc's reader ID, so that an upload by mc does not reopen the key for a concurrent `mc mv`.

**Effect.** The traces of `mc cp` and `mc cat --offset` show one HEAD and one GET, so these do not combine ranges.
`mc mv` is protected only if its HEAD, GET and delete all reach upgraded gateways; v0.3.0 does not protect it.

**Rejected, not built.** Using the old ID while an old gateway exists would let an upload by mc hide its overwrite from `mc mv`
on upgraded gateways too, and would drop mc's sessions when the ID changes.
