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
		response := &pollardv1.GetAccountsResponse{Height: accounts[0].Height, Generation: accounts[0].Generation}
		for _, a := range accounts {
			response.Accounts = append(response.Accounts, a.ToProto())
		}
		return printJSON(command, response)
	}
	table := newTable(command, "ACCOUNT\tBALANCE\tAVAILABLE\tHELD\tINCOMING\tFROZEN\tTREASURY\tHEIGHT\tOVERDRAWN\tOVERDRAFT LIMIT\tDAILY LIMIT\tCLOSED\tCODE\tFREEZE CAUSES\tASSET\tOVERFLOW ACCOUNT")
	for _, a := range accounts {
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\t%t\t%t\t%d\t%d\t%d\t%s\t%t\t%d\t%v\t%s\t%d\n",
			a.ID, a.Balance, a.Available, a.Held, a.Incoming, a.Frozen, a.Treasury, a.Height, a.Overdrawn, a.OverdraftLimit, formatLimit(a.GetLimits().DailyDebitLimit), a.Closed,
			a.Code, a.FreezeCauses.ListCauses(), formatAssetCode(a.Asset), a.OverflowAccount)
	}
	return table.Flush()
}
