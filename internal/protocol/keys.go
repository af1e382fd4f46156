package protocol

import "crypto/rand"

// NodeKeyID is the reserved key ID with which nodes authenticate.
const NodeKeyID = "node"

// GenerateCredential returns a random access key ID and secret of the lengths that S3 uses, 20 and 40 characters.
func GenerateCredential() (id, secret string) {
	return "CP" + rand.Text()[:18], (rand.Text() + rand.Text())[:40]
}
