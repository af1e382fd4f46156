# A pyarrow dataset truncated a small file

Found by the tester of the S3 gateway, a model. A CSV file grew after `dataset()`, and `to_table()` returned only a part of its rows.

**Cause.** Listings opened only keys above 256 KiB, but pyarrow reads every file by its listed size.

**Fix.** A listing by the C++ SDK opens keys of any size.

**Cost.** More low-priority sessions. A leader of v0.3.0 ignores the new field.

**Tests.** `TestListingOfPyarrowOpensSmallKey`.
