package gateway_test

import "testing"

func TestRefusedCompletionOfCreateGrantDoesNotBindWriter(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("new")
		creator := f.withGrants(inboxCreateGrant)
		f.put("/runs/inbox/key", []byte("old"))
		upload := creator.stageUpload("/runs/inbox/key", [][]byte{content})
		creator.send("POST "+upload, formatCompletion(content)).requireAccessDenied()
		first := f.send("POST "+upload, formatCompletion(content)).requireOK()
		f.requireContent("/runs/inbox/key", content)
		f.send("POST "+upload, formatCompletion(content)).requireEqual(first)

		// A commit is the result for both kinds of caller.
		upload = creator.stageUpload("/runs/inbox/absent", [][]byte{content})
		first = creator.send("POST "+upload, formatCompletion(content)).requireOK()
		creator.send("POST "+upload, formatCompletion(content)).requireEqual(first)
		f.send("POST "+upload, formatCompletion(content)).requireEqual(first)
	})
}
