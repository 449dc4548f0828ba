package main

import (
	"fmt"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

func init() {
	command := &cobra.Command{Use: "balance ACCOUNT...", Short: "Read balances, all at one height", Args: cobra.MinimumNArgs(1)}
	flags := addClientFlags(command)
	var height uint64
	command.Flags().Var((*decimalValue)(&height), "height", "the height to read at (default: the newest)")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, arguments []string) (err error) {
		ids := make([]uint64, len(arguments))
		for index, argument := range arguments {
			if err := (*decimalValue)(&ids[index]).Set(argument); err != nil {
				return fmt.Errorf("account %q: %w", argument, err)
			}
		}
		var accounts []client.Account
		if command.Flags().Changed("height") {
			accounts, err = ledger.GetAccountsAt(command.Context(), height, ids...)
		} else {
			accounts, err = ledger.GetAccounts(command.Context(), ids...)
		}
		if err != nil {
			return err
		}
		return printAccounts(command, flags, accounts)
	})
	rootCommand.AddCommand(command)
}

func printAccounts(command *cobra.Command, flags *clientFlags, accounts []client.Account) error {
	if flags.json {
		response := &pollardv1.GetAccountsResponse{Height: accounts[0].Height}
		for _, a := range accounts {
			response.Accounts = append(response.Accounts, &pollardv1.Account{
				Id: a.ID, Balance: a.Balance, Incoming: a.Incoming, Held: a.Held, Available: a.Available,
				Frozen: a.Frozen, Treasury: a.Treasury,
			})
		}
		return printJSON(command, response)
	}
	table := newTable(command, "ACCOUNT\tBALANCE\tAVAILABLE\tHELD\tINCOMING\tFROZEN\tTREASURY\tHEIGHT")
	for _, a := range accounts {
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\t%t\t%t\t%d\n", a.ID, a.Balance, a.Available, a.Held, a.Incoming, a.Frozen, a.Treasury, a.Height)
	}
	return table.Flush()
}
