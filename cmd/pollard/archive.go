package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/tools/backup"
)

func init() {
	command := &cobra.Command{
		Use:   "archive --to LOCATION (--older-than DURATION | --height HEIGHT)",
		Short: "Move old blocks from the nodes' disks to the history location now",
		Long: `Let the nodes delete old blocks now, whatever the retention. They read them from the history location
from then on, so all history stays available. A cluster without one gets LOCATION, as by 'pollard cluster
set-history', which needs the cluster scope. The command deletes nothing if the nodes cannot read it.` + locationHelp,
		Example: "  pollard archive --to s3://ledger/production --older-than 90d",
		Args:    cobra.NoArgs,
	}
	flags := addClientFlags(command)
	var heightFlag decimalValue
	location := command.Flags().String("to", "", "the cluster's history `location`, or the one to give it")
	var age time.Duration
	command.Flags().Var((*durationValue)(&age), "older-than", "archive the blocks that were ordered at least this long ago")
	command.Flags().Var(&heightFlag, "height", "archive the blocks up to this height")
	requireFlagsOrArguments(command, "to")
	command.MarkFlagsOneRequired("older-than", "height")
	command.MarkFlagsMutuallyExclusive("older-than", "height")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		height := block.Height(heightFlag)
		options, err := newBackupOptions(command, ledger, *location, flags.timeout)
		if err == nil && command.Flags().Changed("older-than") {
			height, err = findHeightByAge(command.Context(), ledger, age)
		}
		if err == nil {
			height, err = backup.Archive(command.Context(), options, height)
		}
		if err != nil {
			return err
		}
		if flags.json {
			return printJSON(command, map[string]any{"archived_height": height})
		}
		if height == 0 {
			_, err = fmt.Fprintf(command.OutOrStdout(), "No block is old enough to archive. %s has a backup, to which the cluster uploads continuously\n", options.Objects)
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The blocks up to height %d are archived in %s, to which the cluster uploads continuously\n", height, options.Objects)
		return err
	})
	rootCommand.AddCommand(command)
}

func findHeightByAge(ctx context.Context, ledger *client.Client, age time.Duration) (block.Height, error) {
	now, err := readLedgerTime(ctx, ledger)
	if err != nil {
		return 0, err
	}
	return backup.FindHeight(ctx, ledger, now.Add(-age))
}
