package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

// lossReport is what an operator needs to reconcile one shard.
type lossReport struct {
	Shard       uint32 `json:"shard"`
	FirstNumber uint64 `json:"first_number"`
	LastNumber  uint64 `json:"last_number"`
	FirstHeight uint64 `json:"first_height"`
	// Debits has one element for each credit that has survived.
	Debits         []reportedDebit `json:"debits"`
	NewDebts       []reportedDebt  `json:"new_debts"`
	LostAccounts   []uint64        `json:"lost_accounts"`
	ClosedAccounts []uint64        `json:"closed_accounts"`
}

type reportedDebit struct {
	Height       uint64 `json:"height"`
	Kind         string `json:"kind"`
	ID           string `json:"id"`
	From         uint64 `json:"from"`
	To           uint64 `json:"to"`
	Amount       uint64 `json:"amount"`
	IsPartlyLost bool   `json:"partly_lost"`
}

// reportedDebt has what an account owed before the lost blocks, and the greater amount that it owes after their substitutes.
type reportedDebt struct {
	Account uint64 `json:"account"`
	Before  uint64 `json:"before"`
	After   uint64 `json:"after"`
}

func readLossReport(command *cobra.Command, caller *recoveryCaller, loss *pollardv1.BlockLoss) (lossReport, error) {
	report := lossReport{
		Shard: loss.GetShard(), FirstNumber: loss.GetFirstNumber(), LastNumber: loss.GetLastNumber(), FirstHeight: loss.GetFirstHeight(),
		Debits: []reportedDebit{}, NewDebts: []reportedDebt{}, LostAccounts: []uint64{}, ClosedAccounts: []uint64{},
	}
	debts := map[uint64]reportedDebt{}
	for number := report.FirstNumber; number <= report.LastNumber; number++ {
		lost, err := callAdminThrough(command, caller.callCoordinator, adminService.GetLostBlock, &pollardv1.GetLostBlockRequest{Shard: report.Shard, Number: number})
		if err != nil {
			return report, err
		}
		for _, debit := range lost.GetDebits() {
			report.Debits = append(report.Debits, reportedDebit{
				lost.GetHeight(), debit.GetKind().String(), debit.GetId(), debit.GetFrom(), debit.GetTo(), debit.GetAmount(), debit.GetIsPartlyLost(),
			})
		}
		for _, change := range lost.GetDebtChanges() {
			debt, isListed := debts[change.GetAccount()]
			if !isListed {
				debt = reportedDebt{Account: change.GetAccount(), Before: change.GetBefore()}
			}
			debt.After = change.GetAfter()
			debts[debt.Account] = debt
		}
		report.LostAccounts, report.ClosedAccounts = append(report.LostAccounts, lost.GetLostAccounts()...), append(report.ClosedAccounts, lost.GetClosedAccounts()...)
	}
	for _, account := range slices.Sorted(maps.Keys(debts)) {
		if debt := debts[account]; debt.After > debt.Before {
			report.NewDebts = append(report.NewDebts, debt)
		}
	}
	return report, nil
}

// reportLosses writes a file for each of losses to directory, and returns the sentences that describe them.
func reportLosses(command *cobra.Command, caller *recoveryCaller, losses []*pollardv1.BlockLoss, directory string) (lines []string, _ error) {
	for _, loss := range losses {
		name := filepath.Join(directory, fmt.Sprintf("lost-blocks-%d-%d.json", loss.GetShard(), loss.GetLastNumber()))
		report, err := readLossReport(command, caller, loss)
		if err == nil {
			encoded, _ := json.MarshalIndent(report, "", "  ") // It has only numbers and strings.
			err = cmp.Or(os.MkdirAll(directory, 0o700), os.WriteFile(name, append(encoded, '\n'), 0o600))
		}
		if err != nil {
			return nil, fmt.Errorf("the lost blocks are discarded, but not listed: run 'pollard cluster recover --discard-lost-blocks' for that: %w", err)
		}
		lines = append(lines, fmt.Sprintf("Shard %d has lost its internal operations in blocks %d to %d. %s lists %d debits, %d new debts, %d lost accounts and %d closed ones.",
			report.Shard, report.FirstNumber, report.LastNumber, name, len(report.Debits), len(report.NewDebts), len(report.LostAccounts), len(report.ClosedAccounts)),
			"A linked group in those blocks may be partly kept: look for each member's ID among the debits, whatever a resend answers.",
			fmt.Sprintf("Repeat its freezes, limits, codes, voids and cancellations from height %d on, and then run 'pollard cluster reopen-shard %d'.", report.FirstHeight, report.Shard))
	}
	if len(losses) == 0 {
		return []string{"No block is lost."}, nil
	}
	return lines, nil
}

func reopenShard(command *cobra.Command, ledger *client.Client, arguments []string) (string, error) {
	shard, err := strconv.ParseUint(strings.TrimSpace(arguments[0]), 10, 32)
	if err != nil {
		return "", fmt.Errorf("shard %q is not a number such as 0", arguments[0])
	}
	_, err = callAdmin(command, ledger, adminService.ReopenShard, &pollardv1.ReopenShardRequest{Shard: uint32(shard)})
	return fmt.Sprintf("Shard %d accepts payments again.", shard), err
}
