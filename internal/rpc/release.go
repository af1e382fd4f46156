package rpc

import (
	"errors"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Releases before v0.4.0 are refused here, so no other code has to serve them. They are recognized by a handshake
// without genesis_id. The only later process that omits it is a node of v0.4.0, or its recover, on the connections of
// ForkWithoutGenesis. A node without genesis_id is therefore accepted, but limited to the methods of those connections.
// v0.6.0 can refuse it in the handshake, like a client.

// checkClientRelease fails for the hello of a native client before v0.4.0.
func checkClientRelease(hello *protocol.Handshake) error {
	if (hello.GenesisId != nil) || (hello.KeyId == protocol.NodeKeyID) {
		return nil
	}
	return newRefusal("this client predates v0.4.0, and the server does not support it; upgrade the client")
}

// checkNodeRelease fails for a request that only a node before v0.4.0 sends without genesis_id.
func (c *serverConnection) checkNodeRelease(method protocol.Method) error {
	if !c.omitsGenesisID {
		return nil
	}
	switch method {
	case protocol.Method_GET_WITNESS, protocol.Method_GET_CACHED_MAP, protocol.Method_GET_REPLICAS,
		protocol.Method_INSTALL_MAP, protocol.Method_MERGE_TERM_STARTS:
		return nil
	}
	err := newRefusal("the calling node predates v0.4.0; %s", protocol.UpgradeAdvice)
	c.server.logWarning("refused request", "remote_address", c.socket.RemoteAddr(), "error", err)
	return err
}

// checkServerRelease fails for the acceptance of a server before v0.4.0. A pool without GetGenesisID accepts
// such a server, because a recovery must not take it for a lost one.
func (h *clientHandshake) checkServerRelease(acceptance *protocol.Handshake) error {
	if (acceptance.GenesisId != nil) || (h.options.GetGenesisID == nil) {
		return nil
	}
	const message = "the server predates v0.4.0; " + protocol.UpgradeAdvice
	if h.isResumed() {
		// The server may have acted on the frames that followed the hello, which a refusal would deny.
		return errors.New(message)
	}
	return newRefusal(message)
}

// checkBucketLayout fails for a request on a bucket with sibling groups from a client before v0.6.0, which would
// compute other shards for its keys. To that client, the code means neither an absent object nor a transient error.
func (c *serverConnection) checkBucketLayout(request Message) error {
	if c.supportsSiblingGroups || !protocol.GetRequestBucketID(request).HasSiblingGroups() {
		return nil
	}
	return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
		"the bucket has object layout %d, which this client cannot use; upgrade the client to v0.6.0 or later",
		protocol.ObjectLayout3)
}
