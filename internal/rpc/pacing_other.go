//go:build !linux

package rpc

import "syscall"

func disableLoopbackPacing(string, string, syscall.RawConn) error { return nil }
