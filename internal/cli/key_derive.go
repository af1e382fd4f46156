package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// derivedKeyResult is the output of `key derive --json`.
type derivedKeyResult struct {
	AccessKey       string    `json:"access_key"`
	SecretKey       string    `json:"secret_key,omitempty"`
	Name            string    `json:"name"`
	ParentAccessKey string    `json:"parent_access_key"`
	ExpiresAt       time.Time `json:"expires_at"`
}

func (a *application) newKeyDeriveCommand() *cobra.Command {
	var options client.DeriveKeyOptions
	var grants grantFlags
	var outputPath string
	command := &cobra.Command{
		Use:   "derive NAME --expires DURATION",
		Short: "Derive a narrower key that expires, without an administrator",
		Long: `Derive a key for native and S3 clients from the configured one.
Its secret is shown, or written to --output.

Its grants must be within the parent's; without any, it inherits them. It never has an administrator's rights.
It ends when it or its parent expires, or when the parent is revoked. The cluster stores nothing about it.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			err := errors.Join(a.checkSecretDestination(outputPath), a.checkOutputIsNotConfig(outputPath))
			if err != nil {
				return err
			}
			for _, grant := range grants.listGrants() {
				options.Grants = append(options.Grants, client.Grant(grant))
			}
			key, err := store.DeriveKey(ctx, arguments[0], options)
			if errors.Is(err, client.ErrInvalidArgument) {
				return newUsageError("%v", err)
			}
			if err != nil {
				return err
			}
			return a.outputDerivedKey(arguments[0], key, outputPath)
		}),
	}
	grants.addFlags(command)
	flags := command.Flags()
	flags.Var((*longDuration)(&options.Lifetime), "expires", "lifetime of the key, such as 12h or 7d")
	flags.StringVar(&outputPath, "output", "", "write a client configuration with the new key to `FILE`")
	// The flag exists.
	_ = command.MarkFlagRequired("expires")
	_ = command.RegisterFlagCompletionFunc("expires", cobra.NoFileCompletions)
	return command
}

// checkOutputIsNotConfig protects the parent's secret, which may have no other copy.
func (a *application) checkOutputIsNotConfig(outputPath string) error {
	configPath, err := a.getConfigPath()
	if err != nil {
		return err
	}
	configInfo, configErr := os.Stat(configPath)
	outputInfo, outputErr := os.Stat(outputPath)
	if (configErr == nil) && (outputErr == nil) && os.SameFile(configInfo, outputInfo) {
		return newUsageError("--output %s is the configuration of the parent key, expected another file", outputPath)
	}
	return nil
}

// warnOfKeyExpiry reports that a presigned URL ends with the configured key, before its own lifetime.
func (a *application) warnOfKeyExpiry(lifetime time.Duration) error {
	clientConfig, err := a.loadClientConfig()
	expiresAt := protocol.GetKeyExpiry(clientConfig.AccessKey)
	if !expiresAt.IsZero() && (time.Until(expiresAt) < lifetime) {
		fmt.Fprintf(a.stderr, "cpstore: the URL expires with its access key, at %s\n", expiresAt.Format(time.RFC3339))
	}
	return err
}

func (a *application) outputDerivedKey(name string, key client.DerivedKey, outputPath string) error {
	result := derivedKeyResult{
		AccessKey: key.AccessKey, Name: name, ParentAccessKey: protocol.GetRootKeyID(key.AccessKey),
		ExpiresAt: key.ExpiresAt,
	}
	expiryText := key.ExpiresAt.Format(time.RFC3339)
	if outputPath == "" {
		result.SecretKey = key.SecretKey
		return a.printResult(result, "access_key = %q\nsecret_key = %q\n# expires at %s",
			key.AccessKey, key.SecretKey, expiryText)
	}
	clientConfig, err := a.loadClientConfig()
	if err != nil {
		return err
	}
	clientConfig.AccessKey, clientConfig.SecretKey = key.AccessKey, key.SecretKey
	err = config.WriteFile(outputPath, clientConfig)
	if err != nil {
		return fmt.Errorf("write %s: %w", outputPath, err)
	}
	return a.printResult(result, "wrote the configuration of key %s to %s; it expires at %s",
		quoteText(name), outputPath, expiryText)
}
