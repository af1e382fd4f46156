# A put panicked in Go's FIPS-only mode

Found by a reviewer (a model). With `GODEBUG=fips140=only`, an encrypted put panicked.

**Cause.** That mode refuses AES-GCM with the caller's nonces, and `EncryptSpan` treats the cipher's creation as infallible. It also refuses MD5, which ETags need.

**Fix.** `objectio.New`, through which every client, gateway and metadata server passes, returns `ErrInvalidArgument` in that mode.

**Cost.** A program that used neither algorithm also stops working in that mode, and so does a cluster with object layout 1 and without TLS.

**Rejected.** `fips140.WithoutEnforcement` would use the algorithms that the user has forbidden.

**Test.** `TestNewRefusesFIPSOnlyMode`, which failed without the fix.

**Review.** A second model ran v0.5.0 in that mode on real processes. Its servers started, and `status`, `ls` and `rm` worked. `publish` and `download` worked only with object layout 1 and without TLS.
With TLS, which is on unless every address is a loopback address, transfers of fragments failed too. It kept the refusal: one for each operation would have to cover those transfers and every use of MD5.
