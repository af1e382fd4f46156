package multiraft

import "github.com/curlew-genomics/cpstore/internal/rpc"

func init() {
	rpc.IsAsync = func(b []byte) bool { h, _, _ := parseBatch(b); return h.kind == kindConfirmRequest }
}
