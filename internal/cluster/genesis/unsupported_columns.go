package genesis

import (
	"slices"
	"strings"

	"github.com/pollard-pay/pollard/internal/tools/csv/csvinput"
)

// unsupportedColumn changes an account's meaning in a way that a genesis cannot hold. A file may have the
// column as long as each value describes an ordinary account.
type unsupportedColumn struct {
	// index is the column's index in importColumns.
	index      int
	isOrdinary func(reader *csvinput.Reader, column int, balance uint64) bool
	// remedy follows the column's name and value in the error.
	remedy string
}

var unsupportedColumns []unsupportedColumn

func init() {
	addUnsupportedColumns(isZeroOrFalse, "cannot be imported: delete the column, and submit the holds after the import",
		"held", "hold", "holds", "on_hold", "held_amount", "held_balance", "reserved", "reserved_amount", "reserved_balance",
		"pending", "pending_amount", "pending_balance")
	addUnsupportedColumns(isWholeBalance, "differs from the balance: delete the column, and submit the holds after the import",
		"available", "available_balance")
	addUnsupportedColumns(isZeroOrFalse, "cannot be imported: an account opens without debt, so delete the column and submit forced transfers",
		"overdrawn", "debt")
	addUnsupportedColumns(isZeroOrFalse, "cannot be imported: name the column overdraft_limit or daily_debit_limit, or after another limit, or delete it",
		"overdraft", "credit_limit", "debit_limit", "daily_limit", "limit")
	const useFrozen = "cannot be imported: replace the column with a column frozen of true and false"
	addUnsupportedColumns(isZeroOrFalse, useFrozen, "blocked", "locked", "suspended", "disabled", "inactive", "closed", "deleted", "freeze")
	addUnsupportedColumns(isActive, useFrozen, "status", "account_status", "active", "enabled", "state", "account_state")
}

func addUnsupportedColumns(isOrdinary func(*csvinput.Reader, int, uint64) bool, remedy string, names ...string) {
	for _, name := range names {
		unsupportedColumns = append(unsupportedColumns, unsupportedColumn{index: len(importColumns), isOrdinary: isOrdinary, remedy: remedy})
		importColumns = append(importColumns, csvinput.Column{Name: name, Aliases: []string{"is_" + name}, Optional: true})
	}
}

// listUnsupportedColumns returns those that the file has.
func listUnsupportedColumns(reader *csvinput.Reader) []unsupportedColumn {
	return slices.DeleteFunc(slices.Clone(unsupportedColumns), func(column unsupportedColumn) bool { return !reader.HasColumn(column.index) })
}

func isZeroOrFalse(reader *csvinput.Reader, column int, _ uint64) bool {
	if isTrue, err := reader.ParseBool(column); err == nil {
		return !isTrue
	}
	amount, err := reader.ParseUint(column)
	return err == nil && amount == 0
}

func isWholeBalance(reader *csvinput.Reader, column int, balance uint64) bool {
	if reader.GetField(column) == "" {
		return true
	}
	amount, err := reader.ParseUint(column)
	return err == nil && amount == balance
}

func isActive(reader *csvinput.Reader, column int, _ uint64) bool {
	switch strings.ToLower(reader.GetField(column)) {
	case "", "active", "open", "enabled", "normal", "ok":
		return true
	}
	isTrue, _ := reader.ParseBool(column) // Any other text is not active.
	return isTrue
}
