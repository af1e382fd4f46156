package gateway_test

import "testing"

func TestListingOfAnotherRcloneJobDoesNotReopenKey(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f = f.withUserAgent(rcloneAgent)
		content := f.overwriteKey()
		f.sendListing()
		f.send("HEAD /runs/key", nil).requireOK()
		f.requireContinuation(content)
		content = f.overwriteKey()
		f.sendListing()
		f.requireRefusal(laterRange)
		// A transfer without a HEAD succeeds at its next attempt.
		f.sendListing()
		f.requireContinuation(content)
	})
}
