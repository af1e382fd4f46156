package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
)

func (a *application) newKeyCommand() *cobra.Command {
	list := &cobra.Command{
		Use:   "list",
		Short: "List the access keys, without their secrets",
		Args:  cobra.NoArgs,
		RunE:  a.runAdminRequest(a.listKeys),
	}
	revoke := &cobra.Command{
		Use:   "revoke ACCESS_KEY",
		Short: "Revoke an access key and close its connections",
		Long: `Revoke an access key, and wait until every node confirms that it refuses the key.

If a node has not confirmed that within --request-timeout, the command names it and exits with 5.
The revocation stays, and reaches that node when it returns. The command can be repeated.`,
		Args: cobra.ExactArgs(1),
		RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, arguments []string) error {
			err := admin.RevokeKey(ctx, router, arguments[0])
			if err != nil {
				return err
			}
			err = admin.WaitForRevocation(ctx, router, arguments[0])
			if err != nil {
				return err
			}
			return a.printResult(
				map[string]any{"access_key": arguments[0], "is_revoked": true}, "revoked %s", arguments[0],
			)
		}),
	}
	return newParentCommand("key", "Create, list and revoke access keys", a.newKeyCreateCommand(), list, revoke)
}

// revokeUnsavedKey revokes a new key whose secret nobody has, because of saveErr. It returns the command's error.
func revokeUnsavedKey(ctx context.Context, router *routing.Router, id string, saveErr error) error {
	err := admin.RevokeKey(ctx, router, id)
	if err == nil {
		return saveErr
	}
	return errors.Join(saveErr,
		fmt.Errorf("%w: access key %s was created, and its revocation failed: %w", admin.ErrOutcomeUnknown, id, err))
}

// printNewKey prints the secret of key, and revokes key if that fails.
func (a *application) printNewKey(ctx context.Context, router *routing.Router, key admin.Key) error {
	// SIGPIPE would terminate the process before the revocation.
	signal.Ignore(syscall.SIGPIPE)
	err := a.printResult(key, "access_key = %q\nsecret_key = %q", key.ID, key.Secret)
	if err != nil {
		return revokeUnsavedKey(ctx, router, key.ID, err)
	}
	return nil
}

// checkSecretDestination checks outputPath or, if that is empty, the standard output.
func (a *application) checkSecretDestination(outputPath string) error {
	if outputPath == "" {
		return a.checkOutputIsOpen("the secret of the new key")
	}
	// The configuration is renamed onto outputPath, which would replace a link, a FIFO or a device.
	existing, err := os.Lstat(outputPath)
	if (err == nil) && !existing.Mode().IsRegular() {
		return newUsageError("--output %s exists and is not a regular file", outputPath)
	}
	return nil
}

func (a *application) newKeyCreateCommand() *cobra.Command {
	var readPaths, createPaths, writePaths []string
	var isAdmin bool
	var outputPath string
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Create an access key for native and S3 clients",
		Long: `Create an access key. Its secret is shown once, or written to --output.

The BUCKET of a grant may be '*' for all buckets. A PREFIX ends at a slash: runs/seq1 covers runs/seq1/a
but not runs/seq10/a. 'runs/seq1*' covers both.`,
		Args: cobra.ExactArgs(1),
		RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, arguments []string) error {
			err := a.checkSecretDestination(outputPath)
			if err != nil {
				return err
			}
			grants := slices.Concat(
				parseGrants(readPaths, admin.Grant{CanRead: true}),
				parseGrants(createPaths, admin.Grant{CanCreate: true}),
				parseGrants(writePaths, admin.Grant{CanWrite: true}),
			)
			key, err := admin.CreateKey(ctx, router, arguments[0], isAdmin, grants)
			if err != nil {
				return err
			}
			if outputPath == "" {
				return a.printNewKey(ctx, router, key)
			}
			clientConfig, err := a.loadClientConfig()
			if err != nil {
				return revokeUnsavedKey(ctx, router, key.ID, err)
			}
			clientConfig.AccessKey = key.ID
			clientConfig.SecretKey = key.Secret
			key.Secret = ""
			err = config.WriteFile(outputPath, clientConfig)
			if err != nil {
				return revokeUnsavedKey(ctx, router, key.ID, fmt.Errorf("write %s: %w", outputPath, err))
			}
			return a.printResult(key, "wrote the configuration of key %s to %s", key.ID, outputPath)
		}),
	}
	flags := command.Flags()
	flags.StringArrayVar(&readPaths, "read", nil, "grant reading, listing and watching `BUCKET[/PREFIX]`; repeatable")
	flags.StringArrayVar(&createPaths, "create", nil,
		"grant reading and adding keys in `BUCKET[/PREFIX]`, but no overwrite or delete; repeatable")
	flags.StringArrayVar(&writePaths, "write", nil,
		"grant writing and deleting in `BUCKET[/PREFIX]`, but no reading; repeatable")
	flags.BoolVar(&isAdmin, "admin", false, "grant everything, including changes to the cluster")
	flags.StringVar(&outputPath, "output", "", "write a client configuration with the new key to `FILE`")
	command.MarkFlagsOneRequired("read", "create", "write", "admin")
	return command
}

// parseGrants returns a copy of grant for each BUCKET[/PREFIX] in paths. The control group validates them.
func parseGrants(paths []string, grant admin.Grant) (grants []admin.Grant) {
	for _, path := range paths {
		grant.Bucket, grant.Prefix, _ = strings.Cut(path, "/")
		grants = append(grants, grant)
	}
	return grants
}

func (a *application) listKeys(ctx context.Context, router *routing.Router, _ []string) error {
	keys, err := admin.ListKeys(ctx, router)
	if err != nil {
		return err
	}
	for _, key := range keys {
		var rights []string
		addRight := func(isSet bool, description string) {
			if isSet {
				rights = append(rights, description)
			}
		}
		addRight(key.IsRevoked, "REVOKED")
		addRight(key.IsAdmin, "admin")
		for _, grant := range key.Grants {
			path := grant.Bucket
			if grant.Prefix != "" {
				path = quoteText(path + "/" + grant.Prefix)
			}
			addRight(grant.CanRead, "read:"+path)
			addRight(grant.CanCreate, "create:"+path)
			addRight(grant.CanWrite, "write:"+path)
		}
		err := a.printResult(key, "%s  %-20s  %s", key.ID, quoteText(key.Name), strings.Join(rights, " "))
		if err != nil {
			return err
		}
	}
	return nil
}
