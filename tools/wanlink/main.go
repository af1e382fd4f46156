// Command wanlink emulates a wide-area link for scripts/bench-mirror.sh, on a kernel without netem.
//
//	wanlink link DEVICE DELAY BYTES_PER_SECOND   returns each packet of a TUN device after the one-way delay
//	wanlink serve ADDRESS BYTE_COUNT             sends that many bytes on each connection
//	wanlink fetch ADDRESS CONNECTION_COUNT       reads that many connections to their ends
package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	maxPacketBytes = 64 << 10
	maxPacketCount = 1 << 16
	// destinationOffset is that of the last byte of an IPv4 destination, whose parity selects the direction.
	destinationOffset = 19
)

type packet struct {
	data  []byte
	dueAt time.Time
}

func main() {
	err := runCommand(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, "wanlink:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) < 3 {
		return errors.New("expected link, serve or fetch, with the arguments of the package comment")
	}
	number, err := strconv.ParseInt(arguments[len(arguments)-1], 10, 64)
	if err != nil {
		return err
	}
	switch arguments[0] {
	case "serve":
		return serveBytes(arguments[1], number)
	case "fetch":
		return fetchBytes(arguments[1], number)
	}
	delay, err := time.ParseDuration(arguments[2])
	if err != nil {
		return err
	}
	return runLink(arguments[1], delay, number)
}

// runLink gives each direction a queue of one round trip, and drops the packets beyond it.
func runLink(deviceName string, delay time.Duration, bytesPerSecond int64) error {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		return err
	}
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	if err != nil {
		return err
	}
	freeBuffers := make(chan []byte, maxPacketCount)
	var queues [2]chan packet
	for direction := range queues {
		queues[direction] = make(chan packet, maxPacketCount)
		go func() {
			for next := range queues[direction] {
				time.Sleep(time.Until(next.dueAt))
				_, _ = unix.Write(descriptor, next.data) // A failure is a lost packet.
				freeBuffers <- next.data
			}
		}()
	}
	var idleAt [2]time.Time
	for {
		if len(freeBuffers) == 0 {
			freeBuffers <- make([]byte, maxPacketBytes)
		}
		data := (<-freeBuffers)[:maxPacketBytes]
		byteCount, err := unix.Read(descriptor, data)
		if (err != nil) && !errors.Is(err, unix.EINTR) {
			return err
		}
		direction := data[destinationOffset] % 2
		backlog := max(time.Until(idleAt[direction]), 0)
		if (err != nil) || (backlog > 2*delay) {
			freeBuffers <- data
			continue
		}
		idleAt[direction] = time.Now().Add(backlog + time.Duration(int64(byteCount)*int64(time.Second)/bytesPerSecond))
		queues[direction] <- packet{data[:byteCount], idleAt[direction].Add(delay)}
	}
}

func serveBytes(address string, byteCount int64) error {
	listener, err := net.Listen("tcp", address)
	for err == nil {
		var connection net.Conn
		connection, err = listener.Accept()
		if err == nil {
			go func() {
				defer connection.Close()
				block := make([]byte, 1<<20)
				for remaining := byteCount; remaining > 0; remaining -= int64(len(block)) {
					_, _ = connection.Write(block[:min(remaining, int64(len(block)))]) // The reader reports a failure.
				}
			}()
		}
	}
	return err
}

func fetchBytes(address string, connectionCount int64) error {
	var group errgroup.Group
	for range connectionCount {
		group.Go(func() error {
			connection, err := net.Dial("tcp", address)
			if err != nil {
				return err
			}
			defer connection.Close()
			_, err = io.Copy(io.Discard, connection)
			return err
		})
	}
	return group.Wait()
}
