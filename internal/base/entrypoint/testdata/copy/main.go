// Command copy copies its standard input to its standard output, and exits with 1 if that fails.
package main

import (
	"io"
	"log"
	"os"

	_ "github.com/curlew-genomics/cpstore/internal/base/entrypoint"
)

func main() {
	_, err := io.Copy(os.Stdout, os.Stdin)
	if err != nil {
		log.Fatal(err)
	}
}
