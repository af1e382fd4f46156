# CRLF line ends accumulated in certificates

Found by the tester of the operator's tools, a model.

**Symptom.** After two conversions, nodes and `init` failed with "no valid PEM certificate".

**Cause.** The TOML decoder keeps a CR in a multi-line string, and the encoder escapes it.

**Fix.** `ReadFile` replaces CRLF by LF.

**Cost.** None.

**Tests.** `TestCertificatesSurviveRepeatedConversionToCRLF`.
