# `aws s3 cp` succeeded without downloading

Found by the tester of the S3 gateway, a model. After an overwrite between its HEAD and its GET, the CLI with the CRT client exited with 0 and kept the old local file.

**Cause.** The CLI takes the code `PreconditionFailed` for the effect of `--no-overwrite`. The gateway renamed that code only for writes.

**Fix.** Its reads get `ImplicitPreconditionFailed` too, at no cost.

**Tests.** `TestRefusedReadOfAWSCLIHasAnotherCode`.
