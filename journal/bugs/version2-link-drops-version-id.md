# A Version 2 link to one version returned another

**Found by** the tester of the gateway, a model. The holder moved `&versionId=N`, escaped, into the value of `response-content-disposition`.

**Cause.** The string to sign joins unescaped values with `&`, so both queries had one signature.

**Fix.** A signed value is refused if it contains `&` and the name of a signed parameter, followed by `=`, `&` or its end. Each string to sign then has one accepted division into parameters.

**Cost.** A file name such as `a&policy` needs Version 4. `a&b` and `a&policy.csv` still work.

**Test.** `TestVersion2LinkCannotHideSubresourceInValue`.
