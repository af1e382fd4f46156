//go:build !linux

package rpc

import "syscall"

func disablePacing(string, string, syscall.RawConn) error { return nil }
