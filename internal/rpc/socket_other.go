//go:build !linux

package rpc

import (
	"errors"
	"math"
	"net"
)

type writeVector struct{}

// GetDescriptorLimit reports no limit, so idle connections are closed only once a dial has failed.
func GetDescriptorLimit() int { return math.MaxInt32 }

// useDescriptor leaves rawConn nil, so s uses only the net.Conn, and the other methods of this file are not called.
func (*socket) useDescriptor(*net.TCPConn) {}

func (*socket) addVector([]byte)              {}
func (*socket) writeVectorsNow() (int, error) { return 0, errors.ErrUnsupported }
func (*socket) waitUntilWritable() error      { return errors.ErrUnsupported }
func (*socket) sendFileNow(*FileRange) error  { return errors.ErrUnsupported }

func (*FileRange) readNext([]byte) error { return errors.ErrUnsupported }
