package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
)

var exportColumns = []string{
	"id", "balance", "incoming", "held", "available", "frozen", "treasury", "closed", "overdrawn", "overdraft_limit", "daily_debit_limit",
	"monthly_debit_limit", "daily_credit_limit", "monthly_credit_limit", "max_balance", "code", "freeze_cause_bits",
}

func init() {
	command := &cobra.Command{
		Use:   "export",
		Short: "Print all balances at one height, as CSV",
		Long: `Print all balances at one height in order of ID, as CSV, or with --json as one object a line.

The command fails unless the balances less the debts sum to the supply. Progress and totals go to standard error.`,
		Args: cobra.NoArgs,
	}
	flags, heights := addClientFlags(command), addHeightFlags(command)
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		height, err := heights.resolveHeight(command, ledger)
		if err != nil {
			return err
		}
		chain, err := ledger.GetChain(command.Context(), height)
		if err != nil {
			return err
		}
		writer := newAccountWriter(command.OutOrStdout(), command.ErrOrStderr(), flags.json)
		if _, err := ledger.ExportAccounts(command.Context(), &chain.Height, writer.writeAccounts); err != nil {
			return err
		}
		if writer.balanceSum != chain.GetSupply() {
			return fmt.Errorf("the balances at height %d sum to %d, expected the supply of %d", chain.GetHeight(), writer.balanceSum, chain.GetSupply())
		}
		command.PrintErrf("Exported %d accounts at height %d; their balances sum to the supply of %d\n",
			writer.accountCount, chain.GetHeight(), writer.balanceSum)
		return nil
	})
	rootCommand.AddCommand(command)
}

// accountWriter formats rows itself: they have only numbers and booleans, and there are tens of millions.
type accountWriter struct {
	output, progress io.Writer
	// separators has the text before each column, and the end of the row.
	separators []string
	// noValue is the text of a limit that is not set.
	noValue string
	buffer  []byte

	accountCount, balanceSum uint64
	progressAt               time.Time
}

func newAccountWriter(output, progress io.Writer, isJSON bool) *accountWriter {
	w := &accountWriter{output: output, progress: progress, progressAt: time.Now(), noValue: "null"}
	rowTemplate := `{"` + strings.Join(exportColumns, `":?,"`) + "\":?}\n"
	if !isJSON {
		rowTemplate = "?" + strings.Repeat(",?", len(exportColumns)-1) + "\n"
		w.buffer, w.noValue = []byte(strings.Join(exportColumns, ",")+"\n"), ""
	}
	w.separators = strings.Split(rowTemplate, "?")
	return w
}

func (w *accountWriter) writeAccounts(accounts []client.Account) error {
	buffer := w.buffer
	for index := range accounts {
		account, separators := &accounts[index], w.separators
		for _, value := range [...]uint64{account.ID, account.Balance, account.Incoming, account.Held, account.Available} {
			buffer, separators = strconv.AppendUint(append(buffer, separators[0]...), value, 10), separators[1:]
		}
		for _, value := range [...]bool{account.Frozen, account.Treasury, account.Closed} {
			buffer, separators = strconv.AppendBool(append(buffer, separators[0]...), value), separators[1:]
		}
		for _, value := range [...]uint64{account.Overdrawn, account.OverdraftLimit} {
			buffer, separators = strconv.AppendUint(append(buffer, separators[0]...), value, 10), separators[1:]
		}
		for _, limit := range account.GetLimits().ListAmounts() {
			buffer, separators = append(buffer, separators[0]...), separators[1:]
			if limit != nil {
				buffer = strconv.AppendUint(buffer, *limit, 10)
			} else {
				buffer = append(buffer, w.noValue...)
			}
		}
		for _, value := range [...]uint64{uint64(account.Code), uint64(account.FreezeCauses)} {
			buffer, separators = strconv.AppendUint(append(buffer, separators[0]...), value, 10), separators[1:]
		}
		buffer = append(buffer, separators[0]...)
		w.balanceSum += account.Balance - account.Overdrawn
	}
	if w.accountCount += uint64(len(accounts)); time.Since(w.progressAt) >= time.Second {
		w.progressAt = time.Now()
		fmt.Fprintf(w.progress, "Exporting: %d accounts\n", w.accountCount)
	}
	_, err := w.output.Write(buffer)
	w.buffer = buffer[:0]
	return err
}
