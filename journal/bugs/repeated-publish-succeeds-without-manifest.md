# A repeated `publish` succeeded without a manifest

The testers of runs and of protection, both models, let a run be removed or expire during a repeated `publish`. It uploaded the files again and
succeeded, without a manifest.

It read the manifest only at its start. It now renews that version at its end, and commits a new manifest if it is gone.

[The run fence](../run-fence.md) has the design, its costs and the rejected options.

Test: `TestRepeatedPublishCommitsARemovedManifestAgain`.
