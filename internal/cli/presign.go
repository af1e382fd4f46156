package cli

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

func (a *application) newPresignCommand() *cobra.Command {
	var options client.PresignOptions
	command := &cobra.Command{
		Use:   "presign BUCKET/KEY",
		Short: "Print an S3 URL for an object that needs no credentials",
		Args:  cobra.ExactArgs(1),
		RunE: a.runOnObject(0, func(ctx context.Context, store *client.Client, bucket, key string, _ []string) error {
			// The client would replace 0 by its default.
			if options.Lifetime == 0 {
				return newUsageError("--expires is 0, expected 1s to 7d")
			}
			options.Method = strings.ToUpper(options.Method)
			signedURL, err := store.Presign(ctx, bucket, key, options)
			if errors.Is(err, client.ErrInvalidArgument) {
				return newUsageError("%v", err)
			}
			if err != nil {
				return err
			}
			// Otherwise only the link's recipient would notice a mistyped key.
			if options.Method != http.MethodPut {
				_, err := store.Stat(ctx, bucket, key)
				if err != nil {
					return err
				}
			}
			return a.printResult(map[string]any{"bucket": bucket, "key": key, "url": signedURL}, "%s", signedURL)
		}),
	}
	flags := command.Flags()
	options.Lifetime = client.DefaultPresignLifetime
	flags.Var((*longDuration)(&options.Lifetime), "expires", "lifetime of the URL, up to 7d")
	flags.StringVar(&options.Method, "method", http.MethodGet, "GET, HEAD or PUT")
	flags.StringVar(&options.Endpoint, "endpoint", "",
		"URL of a gateway or load balancer (default: a gateway's public_url)")
	return command
}
