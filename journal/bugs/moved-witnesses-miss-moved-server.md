# A moved metadata server found no moved witness

A known issue of v0.5.0, whose finder is not recorded.

**Symptom.** All storage servers and one metadata server changed their addresses while another metadata server was down. Every call failed.

**Cause.** A metadata server learns a witness's new address from its attempt to register. A storage server tried the configured addresses only if no recorded
replica of the control group answered, so it never reached the moved server, which stayed unverified.

**Fix.** A call to the control group also tries the configured addresses whenever the recorded replicas that answer are no majority.

**Cost.** None while a majority answers. Otherwise the same number of probes is spread over more addresses.

**Test.** `TestMovedMetadataServerFindsMovedWitnessesWhileAnotherIsDown`.

A reviewer (a model) has read the fix, and found no defect.
