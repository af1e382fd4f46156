// Command cpstore is the client, the administration tool and every server role of the cpstore object store.
package main

import (
	"os"

	_ "github.com/curlew-genomics/cpstore/internal/base/entrypoint"
	"github.com/curlew-genomics/cpstore/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
