package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/curlew-genomics/cpstore/client"
)

// A program connects with the file client.toml that "cpstore dev" or "cpstore init" writes.
// The other examples use an in-memory cluster instead.
func ExampleNew() {
	config, err := client.LoadConfig(os.Getenv("CPSTORE_CONFIG"))
	if err != nil {
		panic(err)
	}
	store, err := client.New(config)
	if err != nil {
		panic(err)
	}
	defer store.Close()
}

func ExampleClient_Get() {
	store, stop := startExampleCluster()
	defer stop()
	ctx := context.Background()

	_, err := store.Put(ctx, "runs", "42/reads.txt", strings.NewReader("ACGTTGCA"), client.PutOptions{})
	if err != nil {
		panic(err)
	}
	reader, err := store.Get(ctx, "runs", "42/reads.txt", client.GetOptions{Range: &client.Range{Offset: 2, Length: 4}})
	if err != nil {
		panic(err)
	}
	defer reader.Close()
	_, err = io.Copy(os.Stdout, reader)
	if err != nil {
		panic(err)
	}
	// Output: GTTG
}

// Of the writers that have read one version, exactly one replaces it.
func ExampleClient_Put_compareAndSwap() {
	store, stop := startExampleCluster()
	defer stop()
	ctx := context.Background()

	current, err := store.Put(ctx, "runs", "latest", strings.NewReader("run 41"), client.PutOptions{})
	if err != nil {
		panic(err)
	}
	for _, run := range []string{"run 42", "run 43"} {
		_, err := store.Put(
			ctx, "runs", "latest", strings.NewReader(run),
			client.PutOptions{Condition: client.Condition{IfVersion: current.Version}},
		)
		switch {
		case err == nil:
			fmt.Println(run, "won")
		case errors.Is(err, client.ErrPreconditionFailed):
			fmt.Println(run, "lost")
		default:
			panic(err)
		}
	}
	// Output:
	// run 42 won
	// run 43 lost
}

// A write ID that was saved before the put determines the put's outcome from any process.
func ExampleClient_Resolve() {
	store, stop := startExampleCluster()
	defer stop()
	ctx := context.Background()

	writeID := client.NewWriteID()
	_, err := store.Put(
		ctx, "runs", "42/done", strings.NewReader(""), client.PutOptions{Identity: client.Identity{WriteID: writeID}},
	)
	if err != nil && !errors.Is(err, client.ErrOutcomeUnknown) {
		panic(err)
	}
	outcome, err := store.Resolve(ctx, "runs", "42/done", writeID)
	if err != nil {
		panic(err)
	}
	fmt.Println(outcome.Kind)
	// Output: committed
}

func ExampleClient_Publish() {
	store, stop := startExampleCluster()
	defer stop()
	ctx := context.Background()
	directory, err := os.MkdirTemp("", "run")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	err = os.WriteFile(filepath.Join(directory, "reads.fastq"), []byte("@1\nACGT\n+\nIIII\n"), 0o600)
	if err != nil {
		panic(err)
	}

	_, err = store.Publish(ctx, directory, "runs", "42", client.PublishOptions{})
	if err != nil {
		panic(err)
	}
	for entry, err := range store.List(ctx, "runs", client.ListOptions{Prefix: "42/"}) {
		if err != nil {
			panic(err)
		}
		fmt.Println(entry.Key)
	}
	run, err := store.Download(ctx, "runs", "42", filepath.Join(directory, "copy"), client.DownloadOptions{Wait: true})
	if err != nil {
		panic(err)
	}
	fmt.Println("downloaded", run.TotalBytes, "bytes")
	// Output:
	// 42/manifest.json
	// 42/reads.fastq
	// downloaded 15 bytes
}
