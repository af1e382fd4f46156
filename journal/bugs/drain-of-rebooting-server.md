# A drain that needs `--force` was accepted while its server rebooted

Found by a tester (a model). With 3+1 in five zones of one machine, a drain was refused, and accepted once that server had been down for 8 s. Puts then no longer survived the loss of a zone.

**Cause.** The check counted the drained disks as unwritable while they were down, even in the comparison which assumes that every server returns.

**Fix.** That exception is gone. Only a lost server may always be drained, as the manual says.

**Cost.** Such a drain of a dead server needs `--force` until `repair_delay` has passed.

**Test.** `TestCommandsThatEndTheSurvivalOfAZoneAreRefused` expected the acceptance. It now expects the refusal, and failed without the fix. The tester's script passes.

**Review.** A model that had not written the change found no defect. The changed test is stricter, and a lost server can still be drained.
