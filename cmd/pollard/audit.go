package main

import (
	"fmt"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/tools/audit"
	"github.com/pollard-pay/pollard/internal/tools/backup"
)

func init() {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Re-verify the chain from its genesis",
		Long: `Re-verify the chain from its genesis, through the public API: the chain hashes, every proof, every
block's execution, the uniqueness of IDs, refunds, exactly-once delivery, the supply at every height,
and the balances that the cluster serves. The command fails on the first mismatch.`,
		Args: cobra.NoArgs,
	}
	flags, heights := addClientFlags(command), addHeightFlags(command)
	var options audit.Options
	command.Flags().Var((*hashValue)(&options.ChainHash), "chain-hash", "the chain hash that the height must have, such as one recorded earlier")
	command.Flags().StringVar(&options.TemporaryDirectory, "temp-dir", "", "the `directory` for about 50 bytes per transfer (default $TMPDIR)")
	archive := command.Flags().String("archive", "", "read blocks from the backup at this `location`, as far as it reaches, and start above those that it has lost")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) (err error) {
		if options.Height, err = heights.resolveHeight(command, ledger); err != nil {
			return err
		}
		options.Progress = command.ErrOrStderr()
		var source audit.Source = ledger
		if *archive != "" {
			head, err := openBackup(command, *archive, flags.timeout)
			if err != nil {
				return err
			}
			source, options.ReadOpeningState = backup.WrapSource(head, ledger), head.ReadOpeningState
			if options.Base, err = backup.FindAuditBase(command.Context(), head); err != nil {
				return err
			}
		}
		report, err := audit.Run(command.Context(), source, options)
		if connect.CodeOf(err) == connect.CodeDataLoss && *archive == "" {
			return fmt.Errorf("%w. Pass the history location as --archive, and the audit starts from its first snapshot above them", err)
		} else if err != nil {
			return fmt.Errorf("audit failed: %w", err)
		}
		if flags.json {
			return printJSON(command, report)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), report)
		return err
	})
	rootCommand.AddCommand(command)
}
