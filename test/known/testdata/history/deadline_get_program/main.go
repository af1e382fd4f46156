// Usage: deadline_get_program CONFIG KEY DEADLINE. It reads runs/KEY, and prints whether the error matches ErrUnreadable, and the error.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/curlew-genomics/cpstore/client"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	store := requireValue(client.New(requireValue(client.LoadConfig(os.Args[1]))))
	ctx, cancel := context.WithTimeout(context.Background(), requireValue(time.ParseDuration(os.Args[3])))
	defer cancel()
	_, err := store.GetTo(ctx, "runs", os.Args[2], io.Discard, client.GetOptions{})
	fmt.Println(errors.Is(err, client.ErrUnreadable), err)
}
