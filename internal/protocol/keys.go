package protocol

// NodeKeyID is the reserved key ID with which nodes authenticate.
const NodeKeyID = "node"
