package genesis

import (
	"fmt"
	"regexp"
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

var (
	// wordPattern matches each word of a name in snake case, camel case or plain text. A word includes an acronym before it.
	wordPattern = regexp.MustCompile(`[A-Z]*[a-z]+|[A-Z]+`)
	// unrelatedWordPattern matches ordinary words that contain the name of a column, such as hold or state.
	unrelatedWordPattern = regexp.MustCompile(`holder|statement|household|threshold|^(estate|spending|debtor)$`)
	restrictionWords     = []string{"frozen", "freeze", "blocked", "locked", "suspended", "closed", "inactive", "disabled", "deleted", "hold", "held"}
)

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
	addUnsupportedColumns(isActive, useFrozen, "status", "account_status", "active", "enabled")
	addUnsupportedColumns(namesNoRestriction, useFrozen, "state", "account_state")
}

func addUnsupportedColumns(isOrdinary func(*csvinput.Reader, int, uint64) bool, remedy string, names ...string) {
	for _, name := range names {
		unsupportedColumns = append(unsupportedColumns, unsupportedColumn{index: len(importColumns), isOrdinary: isOrdinary, remedy: remedy})
		importColumns = append(importColumns, csvinput.Column{Name: name, Aliases: []string{"is_" + name}, Optional: true})
	}
}

// checkIgnoredColumns returns an error for a column such as frozen_at or wallet_status, whose name includes that of a
// column that changes an account's meaning. The name of another column of the file does not count at the start, so
// frozen_reason is only a comment on frozen.
func checkIgnoredColumns(reader *csvinput.Reader) error {
	for _, name := range reader.ListIgnoredColumns() {
		snakeName := strings.ToLower(strings.Join(wordPattern.FindAllString(name, -1), "_"))
		prefixLength := 0
		for length := range len(snakeName) {
			if index := findPropertyColumn(snakeName[:length]); index >= 0 && reader.HasColumn(index) {
				prefixLength = length
			}
		}
		for word := range strings.SplitSeq(snakeName[prefixLength:], "_") {
			if index := findPropertyColumnInWord(word); index >= 0 {
				return fmt.Errorf("the column %q may change an account's meaning: name it %s, or delete it", name, importColumns[index].Name)
			}
		}
	}
	return nil
}

// findPropertyColumnInWord is findPropertyColumn for a word that may join several, as walletstatus and amlfrozen do.
func findPropertyColumnInWord(word string) int {
	if index := findPropertyColumn(word); index >= 0 {
		return index
	}
	word = unrelatedWordPattern.ReplaceAllString(word, " ")
	return slices.IndexFunc(importColumns, func(column csvinput.Column) bool {
		return (strings.Contains(word, column.Name) || containsAny(word, column.Aliases)) && findPropertyColumn(column.Name) >= 0
	})
}

// findPropertyColumn returns the index in importColumns of the named column if it changes an account's meaning, or -1.
func findPropertyColumn(name string) int {
	index := slices.IndexFunc(importColumns, func(column csvinput.Column) bool { return column.Name == name || slices.Contains(column.Aliases, name) })
	if slices.Contains([]int{referenceColumn, balanceColumn, shardColumn, regionColumn, codeColumn}, index) {
		return -1
	}
	return index
}

// namesNoRestriction accepts unknown text, since a state may be part of an address.
func namesNoRestriction(reader *csvinput.Reader, column int, _ uint64) bool {
	state := strings.ToLower(reader.GetField(column))
	// The pattern is slow, so only a suspect value reaches it.
	return !containsAny(state, restrictionWords) || !containsAny(unrelatedWordPattern.ReplaceAllString(state, " "), restrictionWords)
}

func containsAny(text string, parts []string) bool {
	return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(text, part) })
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
