// Command consumer uses the client package from another module.
package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/curlew-genomics/cpstore/client"
)

func main() {
	if err := copyThroughCluster(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// copyThroughCluster stores the first argument as an object, and prints what it reads back.
func copyThroughCluster(ctx context.Context) error {
	config, err := client.LoadConfig(os.Getenv("CPSTORE_CONFIG"))
	if err != nil {
		return err
	}
	store, err := client.New(config)
	if err != nil {
		return err
	}
	defer store.Close()
	if _, err := store.Put(ctx, "runs", "consumer", strings.NewReader(os.Args[1]), client.PutOptions{}); err != nil {
		return err
	}
	reader, err := store.Get(ctx, "runs", "consumer", client.GetOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = reader.WriteTo(os.Stdout)
	return err
}
