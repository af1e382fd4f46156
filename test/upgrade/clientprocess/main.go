// Command clientprocess serves upgrade.Service on standard input and output. Its argument is a client.toml.
package main

import (
	"fmt"
	"io"
	"net/rpc"
	"os"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/test/upgrade"
)

func main() {
	err := serveClient(os.Args[1])
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func serveClient(configPath string) error {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return err
	}
	store, err := client.New(config)
	if err != nil {
		return err
	}
	err = rpc.Register(upgrade.Service{Client: store})
	if err != nil {
		return err
	}
	rpc.ServeConn(struct {
		io.Reader
		io.WriteCloser
	}{os.Stdin, os.Stdout})
	return store.Close()
}
