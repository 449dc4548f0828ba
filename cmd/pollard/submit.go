package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

func init() {
	command := &cobra.Command{
		Use: "submit FILE", Short: "Submit a batch of transfers of any kinds, which may be linked", Args: cobra.ExactArgs(1),
		Long: `Submit a batch of transfers of any kinds, which may be linked.

FILE is the JSON of a CreateTransfers request; - is standard input. Each transfer needs an id. The command
prints the receipts and fails unless all succeeded. Repeating it returns the first outcomes and changes nothing.`,
	}
	flags := addClientFlags(command)
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, arguments []string) error {
		var request pollardv1.CreateTransfersRequest
		if err := readJSONFile(command.InOrStdin(), arguments[0], "a CreateTransfers request", &request); err != nil {
			return err
		}
		if len(request.GetTransfers()) == 0 {
			return fmt.Errorf("%s has no transfers, expected at least 1", arguments[0])
		}
		transfers := make([]client.Transfer, len(request.GetTransfers()))
		for index, message := range request.GetTransfers() {
			var err error
			if transfers[index], err = client.ParseTransfer(message); err != nil {
				return fmt.Errorf("transfers[%d]: %w", index, err)
			}
			// A refusal of this capture alone would let the rest of the file run without it.
			if transfer := &transfers[index]; transfer.Kind == client.KindCapture && transfer.Amount == 0 && len(transfer.Credits) == 0 && !transfer.WholeHold {
				return fmt.Errorf("transfers[%d] is a capture with amount 0 and no credits (amount_missing), so nothing was sent: "+
					"set wholeHold to capture the whole hold, or void the hold to capture nothing", index)
			}
		}
		receipts, err := ledger.CreateTransfers(command.Context(), transfers, client.SubmitOptions{WaitAccepted: request.GetWait() == pollardv1.Wait_WAIT_ACCEPTED})
		if index := slices.IndexFunc(receipts, hasFailed); index >= 0 {
			err = &client.ReceiptError{Receipt: receipts[index], Cause: err}
		}
		response := new(pollardv1.CreateTransfersResponse)
		for _, receipt := range receipts {
			response.Receipts = append(response.Receipts, receipt.ToProto())
			if !flags.json {
				err = errors.Join(err, flags.printReceipt(command, receipt))
			}
		}
		if flags.json {
			return errors.Join(err, printJSON(command, response))
		}
		return err
	})
	rootCommand.AddCommand(command)
}

func hasFailed(receipt client.Receipt) bool {
	return receipt.Status != client.StatusFinal && receipt.Status != client.StatusAccepted
}
