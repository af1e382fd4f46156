package mutants

import "testing"

var tagCheckRemoval = substitution{
	"internal/stripe/encryption/encryption.go",
	"if err != nil {\n\t\t\treturn fmt.Errorf(\"%w in chunk",
	"if err != nil && false {\n\t\t\treturn fmt.Errorf(\"%w in chunk",
}

func TestEachRuleOfEncryptionHasAFailingTest(t *testing.T) {
	const (
		cipherFile = "internal/stripe/encryption/encryption.go"
		stripeio   = "./internal/stripe/stripeio"
	)
	requireFailingTests(t, map[string]testedRule{
		"tag-check": {tagCheckRemoval, stripeio, "TestDamagedByteRangeIsDecodedAndReported"},
		"random-key": {
			substitution{cipherFile, "rand.Read(span.Key)", "rand.Read(nil)"},
			"./internal/stripe/encryption", "TestEncryptionDrawsANewKeyAndStaysInItsBuffer",
		},
		"chunk-nonce": {
			substitution{cipherFile, "uint64(chunkIndex))", "0)"},
			"./internal/stripe/encryption", "TestChangedMovedAndTruncatedChunksFail",
		},
		"block-fallback": {
			substitution{
				"internal/stripe/stripeio/span_read.go",
				"if !errors.Is(err, encryption.ErrTagMismatch) {", "if true {",
			},
			stripeio, "TestDamagedByteRangeIsDecodedAndReported",
		},
		"encrypted-writes": {
			substitution{"internal/client/objectio/source.go", "if !d.needsEncryption {", "if true {"},
			"./client", "TestNoWritePathLeavesPlaintextOnStorageDisks",
		},
		"old-reader-refusal": {
			substitution{"internal/protocol/span.go", "if acceptsSpans ||", "if true ||"},
			"./client", "TestReaderWithoutSpansIsRefusedOnlyForEncryptedBytes",
		},
		"no-ciphertext-in-stripes": {
			substitution{"internal/protocol/span.go", "return !l.Span.IsEncrypted() && ", "return "},
			"./internal/metadata/shard", "TestRetryWithAnotherKeyReplaysItsOutcome",
		},
		"old-client-refusal": {
			substitution{"internal/rpc/release.go", "if c.supportsSiblingGroups ||", "if true ||"},
			"./internal/rpc", "TestEarlierClientReachesNoBucketWithSiblingGroups",
		},
		"layout-needs-every-node": {
			substitution{"internal/metadata/control/object_layout.go", "if index >= 0 {", "if false {"},
			"./internal/metadata/control", "TestObjectLayoutRisesOnlyWithEveryNodeAndNeverFalls",
		},
	})
}
