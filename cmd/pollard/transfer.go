package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
)

func init() {
	const payer, payee, amount = "the payer's account", "the payee's account", "the amount in minor units"

	command := newTransferCommand(client.KindTransfer, "transfer --from ACCOUNT --to ACCOUNT --amount AMOUNT",
		"Pay from one account to another", payer)
	command.addPayeeAndAmount(payee, amount)
	command.addForce()
	command.Flags().BoolVar(&command.transfer.UpTo, "up-to", false, "pay what is available, at most the amount")
	requireFlagsOrArguments(command.Command, "from", "to", "amount")

	command = newTransferCommand(client.KindSplit, "split --from ACCOUNT --credit ACCOUNT=AMOUNT...",
		"Pay up to 64 accounts, all or none", payer)
	command.addCredits()
	requireFlagsOrArguments(command.Command, "from", "credit")

	command = newTransferCommand(client.KindHold, "hold --from ACCOUNT --to ACCOUNT --amount AMOUNT",
		"Reserve money for a later capture", payer)
	command.addPayeeAndAmount(payee, amount)
	requireFlagsOrArguments(command.Command, "from", "to", "amount")

	command = newTransferCommand(client.KindCapture, "capture --from ACCOUNT --hold ID", "Pay all or part of a hold, and release or keep the rest", payer)
	command.Flags().Var((*uuidValue)(&command.transfer.HoldID), "hold", "the hold's ID")
	command.Flags().Var((*decimalValue)(&command.transfer.Amount), "amount", amount+" (default: the whole hold)")
	refuseZeroFlags(command.Command, "amount")
	command.addCredits()
	command.Flags().BoolVar(&command.transfer.KeepOpen, "keep-open", false, "leave the rest of the hold reserved; needs --amount or --credit")
	command.Flags().BoolVar(&command.transfer.Force, "force", false, "capture although the payer is frozen")
	requireFlagsOrArguments(command.Command, "from", "hold")

	command = newTransferCommand(client.KindAdjustHold, "adjust-hold --from ACCOUNT --hold ID --amount AMOUNT", "Raise or lower a hold", payer)
	command.Flags().Var((*uuidValue)(&command.transfer.HoldID), "hold", "the hold's ID")
	command.Flags().Var((*decimalValue)(&command.transfer.Amount), "amount", "what the hold reserves from now on, in minor units")
	refuseZeroFlags(command.Command, "amount")
	requireFlagsOrArguments(command.Command, "from", "hold", "amount")

	command = newTransferCommand(client.KindVoid, "void --from ACCOUNT --hold ID", "Release a hold", payer)
	command.Flags().Var((*uuidValue)(&command.transfer.HoldID), "hold", "the hold's ID")
	requireFlagsOrArguments(command.Command, "from", "hold")

	command = newTransferCommand(client.KindRefund, "refund --from ACCOUNT --to ACCOUNT --amount AMOUNT --payment ID",
		"Return all or part of a payment", "the account that received the payment")
	command.addPayeeAndAmount("the account that made the payment", amount)
	command.addForce()
	command.Flags().Var((*uuidValue)(&command.transfer.PaymentID), "payment", "the ID of the payment, split or capture")
	requireFlagsOrArguments(command.Command, "from", "to", "amount", "payment")

	addOverflowCommand(client.KindReleaseOverflow, "release-overflow", "payee", "payer")
	addOverflowCommand(client.KindReturnOverflow, "return-overflow", "payer", "payee")
}

func addOverflowCommand(kind client.Kind, name, recipient, counterparty string) {
	command := newTransferCommand(kind, name+" --from ACCOUNT --to ACCOUNT --amount AMOUNT --payment ID",
		"Pay diverted money to the "+recipient+" of its payment", "the overflow account of the payment's payee")
	command.addPayeeAndAmount("the payment's "+recipient, "the amount in minor units")
	command.Flags().Var((*uuidValue)(&command.transfer.PaymentID), "payment", "the ID of the diverted payment")
	command.Flags().Var((*decimalValue)(&command.transfer.Counterparty), "counterparty", "the payment's "+counterparty+", if several diversions match")
	requireFlagsOrArguments(command.Command, "from", "to", "amount", "payment")
}

// transferCommand submits one transfer, whose fields its flags set.
type transferCommand struct {
	*cobra.Command
	clientFlags *clientFlags
	transfer    client.Transfer
	wait        string
}

func newTransferCommand(kind client.Kind, use, short, fromUsage string) *transferCommand {
	c := &transferCommand{transfer: client.Transfer{Kind: kind}, Command: &cobra.Command{
		Use: use, Short: short,
		Long: short + ".\n\nThe command prints the receipt and fails unless the operation succeeded. Repeating it with the\n" +
			"same --id and values returns the first outcome and changes nothing. For that, give an expiry as a time.",
	}}
	c.clientFlags = addClientFlags(c.Command)
	c.Flags().Var((*decimalValue)(&c.transfer.From), "from", fromUsage)
	c.Flags().Var((*uuidValue)(&c.transfer.ID), "id", "the operation's ID (default: a new one)")
	c.Flags().StringVar(&c.transfer.Reference, "reference", "", "text for the statements, at most 512 bytes")
	allowEmptyFlag(c.Command, "reference")
	c.Flags().Var(newIntegerValue(&c.transfer.Code), "code", "your type of the transfer, up to 65535")
	c.Flags().StringVar(&c.transfer.ExternalID, "external-id", "", "your key, such as an order's, which captures and refunds inherit")
	c.Flags().StringVar(&c.wait, "wait", "final", "the receipt to wait for: final or accepted")
	if kind != client.KindVoid && kind != client.KindAdjustHold {
		c.Flags().Var((*futureTimeValue)(&c.transfer.ExpiresAt), "expires-at",
			"RFC 3339 time, or duration from now, at which the operation expires")
	}
	c.RunE = c.clientFlags.withClient(c.submitTransfer)
	rootCommand.AddCommand(c.Command)
	return c
}

func (c *transferCommand) addPayeeAndAmount(toUsage, amountUsage string) {
	c.Flags().Var((*decimalValue)(&c.transfer.To), "to", toUsage)
	c.Flags().Var((*decimalValue)(&c.transfer.Amount), "amount", amountUsage)
	refuseZeroFlags(c.Command, "amount")
}

func (c *transferCommand) addCredits() {
	c.Flags().Var((*creditsValue)(&c.transfer.Credits), "credit", "one payee and its amount; repeat it for each")
	c.Flags().Var((*decimalValue)(&c.transfer.Refunder), "refunder", "the one payee that may refund the whole payment (default: each its own part)")
	refuseZeroFlags(c.Command, "refunder")
}

func (c *transferCommand) addForce() {
	c.Flags().BoolVar(&c.transfer.Force, "force", false, "debit past a freeze, a closure, the limits and a zero balance")
}

func (c *transferCommand) submitTransfer(command *cobra.Command, ledger *client.Client, _ []string) error {
	if c.wait != "final" && c.wait != "accepted" {
		return fmt.Errorf("--wait %q is not final or accepted", c.wait)
	}
	c.transfer.WholeHold = c.transfer.Kind == client.KindCapture && !c.Flags().Changed("amount") && !c.Flags().Changed("credit")
	receipts, err := ledger.CreateTransfers(command.Context(), []client.Transfer{c.transfer},
		client.SubmitOptions{WaitAccepted: c.wait == "accepted"})
	receipt := receipts[0]
	if err != nil && !c.transfer.ExpiresAt.IsZero() {
		command.PrintErrf("A resend needs the same expiry: --expires-at %s\n", c.transfer.ExpiresAt.UTC().Format(time.RFC3339Nano))
	}
	if err != nil || hasFailed(receipt) {
		err = &client.ReceiptError{Receipt: receipt, Cause: err}
	}
	return errors.Join(err, c.clientFlags.printReceipt(command, receipt))
}

// creditsValue is a repeatable flag of the form ACCOUNT=AMOUNT.
type creditsValue []client.Credit

func (v *creditsValue) Type() string   { return "account=amount" }
func (v *creditsValue) String() string { return "" }

func (v *creditsValue) Set(text string) error {
	var credit client.Credit
	account, amount, _ := strings.Cut(text, "=")
	if (*decimalValue)(&credit.To).Set(account) != nil || (*decimalValue)(&credit.Amount).Set(amount) != nil {
		return errors.New("expected two non-negative integers, such as 7=250")
	}
	*v = append(*v, credit)
	return nil
}
