package main

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/tools/audit"
)

var exportColumns = []string{
	"id", "balance", "incoming", "held", "available", "frozen", "treasury", "closed", "overdrawn", "overdraft_limit", "daily_debit_limit",
	"monthly_debit_limit", "daily_credit_limit", "monthly_credit_limit", "max_balance", "code", "freeze_cause_bits", "asset", "system",
}

// leadingColumnCount is the number of columns that differ between most accounts.
const leadingColumnCount = 5

func init() {
	command := &cobra.Command{
		Use:   "export",
		Short: "Print all balances at one height, as CSV",
		Long: `Print all balances at one height in order of ID, as CSV, or with --json as one object a line.

The command fails unless each asset's balances less its debts sum to its supply. Progress and totals go to standard error.`,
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
		genesis, err := evidence.DecodeGenesis(chain.GetGenesis())
		if err != nil {
			return err
		}
		writer := newAccountWriter(command.OutOrStdout(), command.ErrOrStderr(), flags.json)
		writer.shardCount = int(genesis.GetShardCount())
		if _, err := ledger.ExportAccounts(command.Context(), &chain.Height, writer.writeAccounts); err != nil {
			return err
		}
		if err := writer.checkSums(chain.GetHeight(), chain.GetSupply()); err != nil {
			return err
		}
		command.PrintErrf("Exported %d accounts at height %d%s; their balances sum to the supply of %d\n",
			writer.accountCount-writer.systemCount, chain.GetHeight(), audit.DescribeSystemAccounts(writer.systemCount), chain.GetSupply())
		return nil
	})
	rootCommand.AddCommand(command)
}

// accountWriter formats rows itself: they have only numbers, booleans and codes, and there are tens of millions.
type accountWriter struct {
	output, progress io.Writer
	// separators has the text before each column, and the end of the row.
	separators []string
	// noValue is the text of a limit that is not set.
	noValue string
	buffer  []byte
	// lastAttributesText is the text of lastAttributes, or nil before the first row.
	lastAttributes     accountAttributes
	lastAttributesText []byte

	shardCount int
	// accountCount includes systemCount.
	accountCount, systemCount uint64
	// sums has the balances less the debts of each asset. The first account, and so the first element, is of the genesis asset.
	sums []assetSum
	// lastSum is the element of the last account.
	lastSum    *assetSum
	progressAt time.Time
}

type assetSum struct {
	asset string
	net   uint64
}

func newAccountWriter(output, progress io.Writer, isJSON bool) *accountWriter {
	w := &accountWriter{output: output, progress: progress, progressAt: time.Now(), noValue: "null"}
	rowTemplate := `{"` + strings.Join(exportColumns, `":?,"`) + "\":?}\n"
	rowTemplate = strings.Replace(rowTemplate, `"asset":?`, `"asset":"?"`, 1)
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
		account := &accounts[index]
		for column, value := range [leadingColumnCount]uint64{account.ID, account.Balance, account.Incoming, account.Held, account.Available} {
			buffer = appendDecimal(append(buffer, w.separators[column]...), value)
		}
		if attributes := getAttributes(account); attributes != w.lastAttributes || w.lastAttributesText == nil {
			w.lastAttributes, w.lastAttributesText = attributes, w.appendAttributes(w.lastAttributesText[:0], account)
		}
		// Only a treasury account can be a system account, which saves the others a division.
		isSystem := account.Treasury && block.AccountID(account.ID).IsSystem(w.shardCount)
		if isSystem {
			w.systemCount++
		}
		buffer = append(strconv.AppendBool(append(buffer, w.lastAttributesText...), isSystem), w.separators[len(exportColumns)]...)
		w.getSum(account.Asset).net += account.Balance - account.Overdrawn
	}
	w.accountCount += uint64(len(accounts))
	if time.Since(w.progressAt) >= time.Second {
		w.progressAt = time.Now()
		fmt.Fprintf(w.progress, "Exporting: %d accounts\n", w.accountCount)
	}
	_, err := w.output.Write(buffer)
	w.buffer = buffer[:0]
	return err
}

// accountAttributes has the values of the columns after the leading ones. Most accounts share them with their predecessor.
type accountAttributes struct {
	amounts      [7]uint64
	code         uint16
	freezeCauses client.FreezeCauses
	flags        [8]bool
	asset        string
}

func getAttributes(a *client.Account) accountAttributes {
	return accountAttributes{
		amounts: [...]uint64{a.Overdrawn, a.OverdraftLimit, a.DailyDebitLimit, a.MonthlyDebitLimit, a.DailyCreditLimit, a.MonthlyCreditLimit, a.MaxBalance},
		flags: [...]bool{
			a.Frozen, a.Treasury, a.Closed, a.HasDailyDebitLimit, a.HasMonthlyDebitLimit, a.HasDailyCreditLimit, a.HasMonthlyCreditLimit, a.HasMaxBalance,
		},
		code: a.Code, freezeCauses: a.FreezeCauses, asset: a.Asset,
	}
}

// appendAttributes appends the rest of a row, up to the value of its last column. It may read only the fields that getAttributes reads.
func (w *accountWriter) appendAttributes(buffer []byte, account *client.Account) []byte {
	separators := w.separators[leadingColumnCount:]
	for _, value := range [...]bool{account.Frozen, account.Treasury, account.Closed} {
		buffer, separators = strconv.AppendBool(append(buffer, separators[0]...), value), separators[1:]
	}
	for _, value := range [...]uint64{account.Overdrawn, account.OverdraftLimit} {
		buffer, separators = appendDecimal(append(buffer, separators[0]...), value), separators[1:]
	}
	for _, limit := range account.GetLimits().ListAmounts() {
		buffer, separators = append(buffer, separators[0]...), separators[1:]
		if limit != nil {
			buffer = appendDecimal(buffer, *limit)
		} else {
			buffer = append(buffer, w.noValue...)
		}
	}
	for _, value := range [...]uint64{uint64(account.Code), uint64(account.FreezeCauses)} {
		buffer, separators = appendDecimal(append(buffer, separators[0]...), value), separators[1:]
	}
	return append(append(append(buffer, separators[0]...), account.Asset...), separators[1]...)
}

func (w *accountWriter) getSum(asset string) *assetSum {
	if w.lastSum == nil || w.lastSum.asset != asset {
		index := slices.IndexFunc(w.sums, func(sum assetSum) bool { return sum.asset == asset })
		if index < 0 {
			index, w.sums = len(w.sums), append(w.sums, assetSum{asset: asset})
		}
		w.lastSum = &w.sums[index]
	}
	return w.lastSum
}

func (w *accountWriter) checkSums(height, genesisSupply uint64) error {
	var genesis assetSum
	for index, sum := range w.sums {
		if index == 0 {
			genesis = sum
		} else if sum.net != 0 {
			return fmt.Errorf("the balances in %s at height %d sum to %d, expected 0", sum.asset, height, int64(sum.net))
		}
	}
	if genesis.net != genesisSupply {
		return fmt.Errorf("the balances at height %d sum to %d, expected the supply of %d", height, genesis.net, genesisSupply)
	}
	return nil
}
