package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/backup"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/objectstore"
)

const locationHelp = `

A location is a directory or s3://BUCKET/PREFIX. S3 takes AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY,
and optionally AWS_SESSION_TOKEN, AWS_REGION and AWS_ENDPOINT_URL, from the environment.`

func init() {
	command := &cobra.Command{
		Use:   "backup --to LOCATION",
		Short: "Back up a running cluster",
		Long: `Copy all shards and the chain, at the current height, while the cluster runs. Only the blocks that
the location lacks are copied.` + locationHelp,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	location := command.Flags().String("to", "", "the `location` of the backup")
	shouldVerify := command.Flags().Bool("verify", false, "afterwards, read back and verify the whole backup, including earlier runs")
	requireFlagsOrArguments(command, "to")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		objects, err := objectstore.Open(*location)
		if err != nil {
			return err
		}
		progress := newBlockProgress(command)
		result, err := backup.Write(command.Context(), ledger, objects, progress)
		if err == nil && *shouldVerify {
			err = result.Verify(command.Context(), 1, result.Height, progress)
		}
		if err != nil {
			return err
		}
		if flags.json {
			return printJSON(command, map[string]any{
				"height": result.Height, "chain_hash": result.ChainHash, "new_block_count": result.NewBlockCount, "written_bytes": result.WrittenBytes.Load(),
			})
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s holds height %d with chain hash %s\nCopied %d new blocks, %.1f MB in all\n",
			objects, result.Height, result.ChainHash, result.NewBlockCount, float64(result.WrittenBytes.Load())/1e6)
		return err
	})
	rootCommand.AddCommand(command)
}

// newBlockProgress returns a function that prints at most one line a second.
func newBlockProgress(command *cobra.Command) backup.ProgressFunc {
	limiter := rate.NewLimiter(rate.Every(time.Second), 1)
	limiter.Allow()
	return func(action string, height, lastHeight block.Height) {
		if limiter.Allow() {
			fmt.Fprintf(command.ErrOrStderr(), "%s %d of %d blocks\n", action, height, lastHeight)
		}
	}
}

func openBackup(command *cobra.Command, location string) (*backup.Backup, error) {
	objects, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	return backup.Open(command.Context(), objects)
}
