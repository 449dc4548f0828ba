package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
)

func init() {
	command := &cobra.Command{Use: "blocks", Short: "List ordered blocks", Args: cobra.NoArgs}
	flags := addClientFlags(command)
	var fromHeight uint64
	command.Flags().Var((*decimalValue)(&fromHeight), "from-height", "the first height (default: the newest blocks)")
	limit := uint32(20)
	command.Flags().Var(newIntegerValue(&limit), "limit", "the number of blocks, at most 1000")
	refuseZeroFlags(command, "limit")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		if !command.Flags().Changed("from-height") {
			routing, err := ledger.GetRouting(command.Context())
			if err != nil {
				return err
			}
			fromHeight = routing.Height - min(routing.Height, uint64(limit)) + 1
		}
		response, err := ledger.ListBlocks(command.Context(), fromHeight, limit)
		if err != nil {
			return err
		}
		if flags.json {
			return printJSON(command, response)
		}
		table := newTable(command, "HEIGHT\tSHARD\tNUMBER\tEPOCH\tWEIGHT\tPROOF\tORDERED AT\tHASH\tCHAIN HASH")
		for _, b := range response.Blocks {
			fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\t%d ms\t%s\t%.16s\t%.16s\n", b.Height, b.Shard, b.Number, b.Epoch, b.Weight,
				b.ProofDurationMicros/1000, b.OrderedAt.AsTime().Format(time.RFC3339), b.Hash, b.ChainHash)
		}
		return table.Flush()
	})
	rootCommand.AddCommand(command)
}
