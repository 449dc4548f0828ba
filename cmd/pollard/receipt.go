package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

func init() { rootCommand.AddCommand(newReceiptCommand(), newCancelCommand()) }

func newReceiptCommand() *cobra.Command {
	command := &cobra.Command{Use: "receipt --from ACCOUNT --id ID", Short: "Look up an operation's receipt, fields, caller and refunded total"}
	flags, key := addClientFlags(command), addKeyFlags(command)
	command.Flags().Var((*decimalValue)(&key.Epoch), "epoch",
		"the epoch of an accepted receipt; with it, a discarded acceptance is reported as dropped")
	refuseZeroFlags(command, "epoch")
	wait := command.Flags().Bool("wait", false, "wait while the operation is pending")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		if *wait {
			receipt, err := ledger.WaitForOutcome(command.Context(), *key)
			if err != nil {
				return err
			}
			if !receipt.IsOrdered() {
				return flags.printReceipt(command, receipt)
			}
		}
		records, err := ledger.DescribeTransfers(command.Context(), *key)
		if err != nil {
			return err
		}
		if flags.json {
			return printJSON(command, records[0].ToProto())
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), describeRecord(records[0]))
		return err
	})
	return command
}

// describeRecord returns the receipt, and on a second line the operation.
func describeRecord(record client.TransferRecord) string {
	if record.Transfer == nil {
		return record.String()
	}
	line := newEventLine(&pollardv1.TransferEvent{Transfer: record.ToProto().GetTransfer(), Caller: record.Caller})
	text := line.appendFields(fmt.Appendf(nil, "%s\n%s", record.Receipt, formatKind(record.Transfer.Kind)))
	if record.RefundedAmount != nil {
		text = fmt.Appendf(text, " refunded_amount=%d", *record.RefundedAmount)
	}
	return string(text)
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
