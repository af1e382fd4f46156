# A rewritten copy kept its stamp in a cluster

Found by a tester (a model). A Go program at the second site changed an object, and passed the `SystemMetadata` of `Stat` to `Put` to keep its content type. If the size stayed, both directions exited with 0, and the source's next version replaced the change without a conflict.

**Cause.** The stamp is system metadata, and in a cluster it is bound only to the key and the size.

**Fix.** The client drops that entry from each put and upload. The mirror sets it through a private option. A checksum in the stamp was rejected, since it would miss a change of the metadata. A program that is built with the client of v0.5.0 still keeps the stamp.

**Test.** `TestWriteWithSystemMetadataOfCopyHasNoStamp`.
