package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

func init() {
	command := &cobra.Command{Use: "holds --account ACCOUNT", Short: "List the open holds on an account's money, or an overflow account's diversions"}
	flags := addClientFlags(command)
	var account uint64
	command.Flags().Var((*decimalValue)(&account), "account", "the payer's account")
	requireFlagsOrArguments(command, "account")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		all := new(pollardv1.ListHoldsResponse)
		for hold, err := range ledger.IterateHolds(command.Context(), account) {
			if err != nil {
				return err
			}
			all.Holds = append(all.Holds, hold)
		}
		if flags.json {
			return printJSON(command, all)
		}
		table := newTable(command, "ID\tTO\tAMOUNT\tEXPIRES\tREFERENCE\tPAYER")
		for _, hold := range all.GetHolds() {
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%q\t%d\n", hold.GetId(), hold.GetTo(), hold.GetAmount(), formatExpiry(hold.GetExpiresAt()), hold.GetReference(),
				cmp.Or(hold.GetPayer(), account))
		}
		return table.Flush()
	})
	rootCommand.AddCommand(command)
}

func formatExpiry(expiresAt *timestamppb.Timestamp) string {
	if expiresAt == nil {
		return "never"
	}
	return expiresAt.AsTime().Format(time.RFC3339Nano)
}
