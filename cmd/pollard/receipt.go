package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
)

func init() { rootCommand.AddCommand(newReceiptCommand(), newCancelCommand()) }

func newReceiptCommand() *cobra.Command {
	command := &cobra.Command{Use: "receipt --from ACCOUNT --id ID", Short: "Look up an operation's receipt"}
	flags, key := addClientFlags(command), addKeyFlags(command)
	command.Flags().Var((*decimalValue)(&key.Epoch), "epoch",
		"the epoch of an accepted receipt; with it, a discarded acceptance is reported as dropped")
	wait := command.Flags().Bool("wait", false, "wait while the operation is pending")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		lookUp := ledger.GetTransfer
		if *wait {
			lookUp = ledger.WaitForOutcome
		}
		receipt, err := lookUp(command.Context(), *key)
		if err != nil {
			return err
		}
		return flags.printReceipt(command, receipt)
	})
	return command
}

func newCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel --from ACCOUNT --id ID",
		Short: "End an ID as rejected, unless it has already run",
		Long:  "End an ID as rejected, unless it has already run.\n\nThe command succeeds only if the ID will never move money.",
	}
	flags, key := addClientFlags(command), addKeyFlags(command)
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		receipts, err := ledger.CancelTransfers(command.Context(), *key)
		if receipts[0].Status != client.StatusRejected {
			err = fmt.Errorf("not cancelled: %w", &client.ReceiptError{Receipt: receipts[0], Cause: err})
		}
		return errors.Join(err, flags.printReceipt(command, receipts[0]))
	})
	return command
}

func addKeyFlags(command *cobra.Command) *client.Key {
	key := &client.Key{}
	command.Flags().Var((*decimalValue)(&key.From), "from", "the payer's account")
	command.Flags().Var((*uuidValue)(&key.ID), "id", "the operation's ID")
	requireFlagsOrArguments(command, "from", "id")
	return key
}

func (f *clientFlags) printReceipt(command *cobra.Command, receipt client.Receipt) error {
	if f.json {
		return printJSON(command, receipt.ToProto())
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), receipt)
	return err
}
