package main

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
)

func init() {
	command := &cobra.Command{Use: "account", Short: "Create, freeze and unfreeze accounts"}
	flags := addClientFlags(command)
	command.AddCommand(
		newCreateAccountCommand(flags),
		newFreezeCommand(flags, "freeze", "Block an account's debits", (*client.Client).FreezeAccount),
		newFreezeCommand(flags, "unfreeze", "End an account's freeze", (*client.Client).UnfreezeAccount),
	)
	rootCommand.AddCommand(command)
}

func newCreateAccountCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{Use: "create", Short: "Create an empty account", Args: cobra.NoArgs}
	var account client.NewAccount
	var shard uint64
	command.Flags().Var((*uuidValue)(&account.ID), "id", "the request's ID (default: derived from --reference, or a new one)")
	command.Flags().StringVar(&account.Reference, "reference", "", "your own name for the account")
	command.Flags().Var((*decimalValue)(&shard), "shard", "the account's shard (default: derived from the ID)")
	command.Flags().Var((*decimalValue)(&account.Neighbor), "neighbor", "an account whose shard the new account joins")
	command.Flags().BoolVar(&account.Treasury, "treasury", false, "let only admin tokens debit the account")
	command.MarkFlagsMutuallyExclusive("shard", "neighbor")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		switch {
		case shard > math.MaxUint32:
			return fmt.Errorf("--shard %d does not exist", shard)
		case command.Flags().Changed("neighbor") && account.Neighbor == 0:
			return errors.New("--neighbor 0 does not exist: account IDs start at 1")
		case command.Flags().Changed("shard"):
			account.Shard = new(uint32(shard))
		}
		receipt, err := ledger.CreateAccount(command.Context(), account)
		return errors.Join(err, flags.printReceipt(command, receipt))
	})
	return command
}

func newFreezeCommand(flags *clientFlags, name, short string,
	submit func(*client.Client, context.Context, client.FreezeChange) (client.Receipt, error),
) *cobra.Command {
	command := &cobra.Command{Use: name + " ACCOUNT", Short: short}
	var change client.FreezeChange
	command.Flags().Var((*decimalValue)(&change.Account), "account", "the account")
	command.Flags().Var((*uuidValue)(&change.ID), "id", "the operation's ID (default: a new one)")
	command.Flags().StringVar(&change.Reference, "reference", "", "text for the record, at most 128 bytes")
	requireFlagsOrArguments(command, "account")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		receipt, err := submit(ledger, command.Context(), change)
		return errors.Join(err, flags.printReceipt(command, receipt))
	})
	return command
}
