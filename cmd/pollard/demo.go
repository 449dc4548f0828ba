package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/tools/audit"
)

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:   "demo",
		Short: "Start a temporary cluster, make payments, audit them and clean up",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			flags := newUpFlags(newChainFlags(command))
			var err error
			if flags.directory, err = os.MkdirTemp("", "pollard-demo-"); err != nil {
				return err
			}
			defer os.RemoveAll(flags.directory)
			return flags.runCluster(func(c *config.Cluster) error { return runDemo(command.Context(), command.OutOrStdout(), c) })
		},
	})
}

func runDemo(ctx context.Context, output io.Writer, c *config.Cluster) error {
	ledger, err := client.Open(c.GetPath(config.ClientFile))
	if err != nil {
		return err
	}
	defer ledger.Close()
	shardCount, balance := int(c.Genesis.GetShardCount()), c.Genesis.GetUniformBalance()
	for _, transfer := range []client.Transfer{
		{Reference: "Within a shard", From: 1, To: 1 + uint64(shardCount), Amount: 100},
		{Reference: "Across shards", From: 1, To: 2, Amount: 250},
		{Reference: "The payee spends it at once", From: 2, To: 3, Amount: balance + 250},
		{Reference: "An overdraft is rejected", From: 2, To: 1, Amount: 1},
	} {
		fmt.Fprintf(output, "\n%s: account %d (shard %d) pays %d to account %d (shard %d)\n", transfer.Reference,
			transfer.From, block.AccountID(transfer.From).Shard(shardCount), transfer.Amount,
			transfer.To, block.AccountID(transfer.To).Shard(shardCount))
		if err := showPayment(ctx, output, ledger, transfer); err != nil {
			return err
		}
	}
	fmt.Fprintln(output, "\nAuditing the chain")
	report, err := audit.Run(ctx, ledger, audit.Options{})
	if err != nil {
		return err
	}
	fmt.Fprintln(output, report)
	fmt.Fprintln(output, "\nRemoving the cluster. To keep one running: pollard up --data-dir ./ledger")
	return nil
}

// showPayment prints each receipt of transfer as it arrives, and then both balances.
func showPayment(ctx context.Context, output io.Writer, ledger *client.Client, transfer client.Transfer) error {
	startTime := time.Now()
	receipts, err := ledger.CreateTransfers(ctx, []client.Transfer{transfer}, client.SubmitOptions{OnUpdates: func(updates []client.Update) {
		for _, update := range updates {
			fmt.Fprintf(output, "  %4d ms  %s\n", time.Since(startTime).Milliseconds(), update.Receipt)
		}
	}})
	if err != nil {
		return err
	}
	if !receipts[0].IsOrdered() {
		return &client.ReceiptError{Receipt: receipts[0]}
	}
	accounts, err := ledger.GetAccounts(ctx, transfer.From, transfer.To)
	for _, account := range accounts {
		fmt.Fprintf(output, "           account %d has balance %d at height %d\n", account.ID, account.Balance, account.Height)
	}
	return err
}
