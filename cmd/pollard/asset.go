package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

const scaleUsage = "the number of decimal places: with 2, the amount 150 is 1.50"

func init() {
	command := &cobra.Command{Use: "asset", Short: "Create and list currencies and other assets"}
	flags := addClientFlags(command)
	command.AddCommand(newCreateAssetCommand(flags), newListAssetsCommand(flags))
	rootCommand.AddCommand(command)
}

func newCreateAssetCommand(flags *clientFlags) *cobra.Command {
	request := new(pollardv1.CreateAssetRequest)
	command := newChangeCommand(flags, "create CODE --scale N", "Add an asset, for ever", 1,
		func(command *cobra.Command, ledger *client.Client, arguments []string) (string, error) {
			request.Code = arguments[0]
			_, err := callAdmin(command, ledger, adminService.CreateAsset, request)
			return fmt.Sprintf("The asset %s exists, with scale %d.", request.GetCode(), request.GetScale()), err
		})
	command.Flags().Var(newIntegerValue(&request.Scale), "scale", scaleUsage)
	command.Flags().BoolVar(&request.Genesis, "genesis", false, "give the code and the scale to the genesis asset, which has no code yet")
	cobra.CheckErr(command.MarkFlagRequired("scale"))
	return command
}

func newListAssetsCommand(flags *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the assets", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
			assets, err := ledger.ListAssets(command.Context())
			if err != nil {
				return err
			}
			if flags.json {
				return printJSON(command, &pollardv1.ListAssetsResponse{Assets: assets})
			}
			table := newTable(command, "CODE\tSCALE\tGENESIS")
			for _, asset := range assets {
				fmt.Fprintf(table, "%s\t%d\t%t\n", formatAssetCode(asset.GetCode()), asset.GetScale(), asset.GetGenesis())
			}
			return table.Flush()
		}),
	}
}

// formatAssetCode fills a table's cell for a genesis asset without a code.
func formatAssetCode(code string) string { return cmp.Or(code, "-") }
