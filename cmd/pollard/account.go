package main

import (
	"context"
	"errors"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
)

func init() {
	command := &cobra.Command{Use: "account", Short: "Create, find, limit, freeze and close accounts"}
	flags := addClientFlags(command)
	command.AddCommand(
		newCreateAccountCommand(flags),
		newAccountChangeCommand(flags, "freeze", "Block an account's debits", (*client.Client).FreezeAccount),
		newAccountChangeCommand(flags, "unfreeze", "End one cause of an account's freeze", (*client.Client).UnfreezeAccount),
		newAccountChangeCommand(flags, "close", "Close an account that has no balance, debt or open hold, for ever", (*client.Client).CloseAccount),
		newSetLimitsCommand(flags), newSetCodeCommand(flags), newFindAccountsCommand(flags), newLoadReferencesCommand(flags),
	)
	rootCommand.AddCommand(command)
}

func newCreateAccountCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{Use: "create", Short: "Create an empty account", Args: cobra.NoArgs}
	var account client.NewAccount
	var shard uint32
	command.Flags().Var((*uuidValue)(&account.ID), "id", "the request's ID (default: derived from --reference, or a new one)")
	command.Flags().StringVar(&account.Reference, "reference", "", "your own name for the account")
	command.Flags().Var(newIntegerValue(&shard), "shard", "the account's shard (default: derived from the ID)")
	command.Flags().Var((*decimalValue)(&account.Neighbor), "neighbor", "an account whose shard the new account joins")
	command.Flags().StringVar(&account.Asset, "asset", "", "the `code` of the account's asset (default: the genesis asset)")
	command.Flags().BoolVar(&account.Treasury, "treasury", false, "let only tokens with the treasury scope debit the account")
	command.Flags().BoolVar(&account.Unique, "unique", false, "return the account that --reference names anywhere in the ledger, if there is one")
	command.Flags().Var(newIntegerValue(&account.Code), "code", "your type of the account, from 0 to 65535")
	command.MarkFlagsMutuallyExclusive("unique", "id")
	refuseZeroFlags(command, "neighbor")
	command.MarkFlagsMutuallyExclusive("shard", "neighbor")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		if command.Flags().Changed("shard") {
			account.Shard = &shard
		}
		receipt, err := ledger.CreateAccount(command.Context(), account)
		return errors.Join(err, flags.printReceipt(command, receipt))
	})
	return command
}

func newAccountChangeCommand(flags *clientFlags, name, short string,
	submit func(*client.Client, context.Context, client.FreezeChange) (client.Receipt, error),
) *cobra.Command {
	command := &cobra.Command{Use: name + " ACCOUNT", Short: short}
	var change client.FreezeChange
	addChangeFlags(command, &change.Account, &change.ID, &change.Reference)
	if name != "close" {
		command.Flags().Var(newIntegerValue(&change.Cause), "cause", "your cause, from 0 to 15; an account is frozen while any cause is set")
	}
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		receipt, err := submit(ledger, command.Context(), change)
		return errors.Join(err, flags.printReceipt(command, receipt))
	})
	return command
}

func newSetCodeCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{Use: "set-code ACCOUNT --code CODE", Short: "Move an account to another type"}
	var change client.CodeChange
	addChangeFlags(command, &change.Account, &change.ID, &change.Reference)
	command.Flags().Var(newIntegerValue(&change.Code), "code", "your type of the account, from 0 to 65535")
	cobra.CheckErr(command.MarkFlagRequired("code"))
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		receipt, err := ledger.SetAccountCode(command.Context(), change)
		return errors.Join(err, flags.printReceipt(command, receipt))
	})
	return command
}

func addChangeFlags(command *cobra.Command, account *uint64, id *uuid.UUID, reference *string) {
	command.Flags().Var((*decimalValue)(account), "account", "the account")
	command.Flags().Var((*uuidValue)(id), "id", "the operation's ID (default: a new one)")
	command.Flags().StringVar(reference, "reference", "", "text for the record, at most 512 bytes")
	allowEmptyFlag(command, "reference")
	requireFlagsOrArguments(command, "account")
}
