package main

import (
	"fmt"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

func init() {
	command := &cobra.Command{
		Use:   "totals",
		Short: "Print the trial balance at one height, as CSV",
		Long: `Print the sums of the accounts of each asset and code at one height, as CSV. The height goes to standard error.

For each asset, the balances less the overdrawn amounts sum to its supply, which is 0 except for the genesis asset.`,
		Args: cobra.NoArgs,
	}
	flags, heights, request := addClientFlags(command), addHeightFlags(command), new(pollardv1.GetTotalsRequest)
	asset := command.Flags().String("asset", "", `only the asset with this code, where "" is the genesis asset`)
	allowEmptyFlag(command, "asset")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) (err error) {
		if request.Height, err = heights.resolveHeight(command, ledger); err != nil {
			return err
		}
		if command.Flags().Changed("asset") {
			request.Asset = asset
		}
		response, err := ledger.GetTotals(command.Context(), request)
		if err != nil {
			return err
		}
		if flags.json {
			return printJSON(command, response)
		}
		text := []byte("asset,code,account_count,balance,overdrawn,held,system_balance\n")
		for _, total := range response.GetTotals() {
			text = fmt.Appendf(text, "%s,%d,%d,%d,%d,%d,%d\n", total.GetAsset(), total.GetCode(), total.GetAccountCount(),
				total.GetBalance(), total.GetOverdrawn(), total.GetHeld(), total.GetSystemBalance())
		}
		command.PrintErrf("Totals at height %d\n", response.GetHeight())
		_, err = command.OutOrStdout().Write(text)
		return err
	})
	rootCommand.AddCommand(command)
}
