package mutants

import "testing"

// TestDetachedPayloadRules removes each rule that protects a payload outside the TLS records.
func TestDetachedPayloadRules(t *testing.T) {
	const path, packagePath = "internal/rpc/payload_cipher.go", "./internal/rpc"
	requireFailingTests(t, map[string]testedRule{
		"ignoredSegmentTag": {
			substitution{path, "return errSegmentTag", "return nil"}, packagePath, "TestChangedPayloadIsNeverDelivered",
		},
		"constantSegmentNonce": {
			substitution{path, "\tc.segmentIndex++\n", ""}, packagePath, "TestProxySeesNoContentAndNoRepetition",
		},
		"sameKeyInBothDirections": {
			substitution{path, "cpstore-server-payload", "cpstore-client-payload"},
			packagePath, "TestRequestPayloadIsNotValidAsReply",
		},
		"unlimitedSegmentKey": {
			substitution{path, "(keyIndex != c.keyIndex)", "false"}, packagePath, "TestSegmentsFollowTheSpecification",
		},
	})
}
