package protocol

import (
	"errors"
	"fmt"
)

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewNotLeaderError redirects a request for groupID to leaderNodeID, which is 0 if no leader is known.
func NewNotLeaderError(groupID GroupID, leaderNodeID NodeID) error {
	group := "the control group"
	if groupID != ControlGroupID {
		group = fmt.Sprint("shard ", groupID)
	}
	return &Error{Code: Code_NOT_LEADER, Message: "this server does not lead " + group, LeaderNodeId: leaderNodeID}
}

func (e *Error) Error() string { return e.Message }

// Is matches any Error with the same code, so that errors.Is works with sentinels.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// GetCode returns the code of the first Error in err's chain, or Code_INTERNAL.
func GetCode(err error) Code {
	protocolError, ok := errors.AsType[*Error](err)
	if ok {
		return protocolError.Code
	}
	return Code_INTERNAL
}

// IsGenesisMismatch reports whether the first Error in err's chain has is_genesis_mismatch set.
func IsGenesisMismatch(err error) bool {
	protocolError, _ := errors.AsType[*Error](err)
	return protocolError.GetIsGenesisMismatch()
}

// FindUnformedClusterError returns the first Error in err's chain if it has is_cluster_unformed set, and otherwise nil.
func FindUnformedClusterError(err error) error {
	protocolError, _ := errors.AsType[*Error](err)
	if !protocolError.GetIsClusterUnformed() {
		return nil
	}
	return protocolError
}
