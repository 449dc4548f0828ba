package main

import (
	"cmp"
	"errors"
	"fmt"
	"os/signal"
	"syscall"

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
	wait := command.Flags().Bool("wait", false, "wait while the operation is pending, and fail unless it is then final or rejected")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		if *wait {
			receipt, err := ledger.WaitForOutcome(command.Context(), *key)
			if err != nil {
				return err
			}
			if !receipt.IsOrdered() {
				err = cmp.Or(checkLookup(receipt), fmt.Errorf("the operation is %s, not final or rejected: resend it with the same ID", receipt.Status))
				return errors.Join(err, flags.printReceipt(command, receipt))
			}
		}
		records, err := ledger.DescribeTransfers(command.Context(), *key)
		if err != nil {
			return err
		}
		if flags.json {
			return errors.Join(checkLookup(records[0].Receipt), printJSON(command, records[0].ToProto()))
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), describeRecord(records[0]))
		return errors.Join(checkLookup(records[0].Receipt), err)
	})
	return command
}

// checkLookup returns an error if the lookup says nothing about the operation.
func checkLookup(receipt client.Receipt) error {
	switch receipt.Status {
	case client.StatusRefused:
		return fmt.Errorf("the lookup was refused as %s: %s", receipt.Reason, receipt.Message)
	case client.StatusUnknown:
		return errors.New("the outcome cannot be read now, so the operation may have run: repeat the lookup")
	}
	return nil
}

// describeRecord returns the receipt, and on a second line the operation.
func describeRecord(record client.TransferRecord) string {
	if record.Transfer == nil {
		return record.String()
	}
	line := lineEncoder{text: fmt.Appendf(nil, "%s\n%s", record.Receipt, formatKind(record.Transfer.Kind))}
	event := &pollardv1.TransferEvent{Transfer: record.ToProto().GetTransfer(), Caller: record.Caller, AccountCode: record.AccountCode, Cause: record.Cause}
	line.addOperationText(event, record.Limits.ProtoReflect())
	line.addFlag("whole_hold", record.Transfer.WholeHold)
	if record.RefundedAmount != nil {
		line.addNumber("refunded_amount", *record.RefundedAmount)
	}
	return string(line.text)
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

// printReceipt puts the receipt into its error if standard output fails, since it may hold the only copy of the ID.
func (f *clientFlags) printReceipt(command *cobra.Command, receipt client.Receipt) (err error) {
	signal.Ignore(syscall.SIGPIPE) // A closed pipe would end the process without a message.
	if f.json {
		err = printJSON(command, receipt.ToProto())
	} else {
		_, err = fmt.Fprintln(command.OutOrStdout(), receipt)
	}
	if err != nil {
		return fmt.Errorf("cannot print the receipt %q: %w", receipt, err)
	}
	return nil
}
