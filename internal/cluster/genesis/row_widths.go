package genesis

import (
	"cmp"
	"fmt"

	"github.com/pollard-pay/pollard/internal/tools/csv/csvinput"
)

// rowWidths finds an unquoted balance or limit such as 1,230 in a file whose rows omit empty fields at their end. Such a row
// has no more fields than the header, but more than another row.
type rowWidths struct {
	narrowest rowWidth
	// widestSplit is the widest row whose balance or limit may continue in the next field.
	widestSplit rowWidth
	// splitBalanceLine is the first line whose balance may continue in the next field, or 0.
	splitBalanceLine int
	// hasUnambiguousRow means that a row ends with an empty field, or has a balance of several digit groups in one field.
	hasUnambiguousRow bool
}

// minGroupedBalance is the lowest balance with two digit groups.
const minGroupedBalance = 1000

// rowWidth is the field count of one line. line is 0 if there is none yet.
type rowWidth struct{ line, fieldCount int }

func (w *rowWidths) addRow(reader *csvinput.Reader, balance uint64) error {
	row := rowWidths{narrowest: rowWidth{line: reader.Line(), fieldCount: reader.CountFields()}}
	row.hasUnambiguousRow = balance >= minGroupedBalance || reader.EndsWithEmptyField()
	if reader.MayBeSplitNumber(balanceColumn) {
		row.widestSplit, row.splitBalanceLine = row.narrowest, reader.Line()
	} else if mayBeSplitLimit(reader, overdraftLimitColumn) || mayBeSplitLimit(reader, dailyDebitLimitColumn) {
		row.widestSplit = row.narrowest
	}
	return w.merge(row)
}

func mayBeSplitLimit(reader *csvinput.Reader, column int) bool {
	limit := reader.GetField(column)
	return limit != "" && limit != "0" && reader.MayBeSplitNumber(column)
}

// merge adds the rows of other, and returns an error if an amount is now ambiguous.
func (w *rowWidths) merge(other rowWidths) error {
	w.hasUnambiguousRow = w.hasUnambiguousRow || other.hasUnambiguousRow
	w.splitBalanceLine = cmp.Or(w.splitBalanceLine, other.splitBalanceLine)
	if w.narrowest.line == 0 || other.narrowest.line != 0 && other.narrowest.fieldCount < w.narrowest.fieldCount {
		w.narrowest = other.narrowest
	}
	if other.widestSplit.fieldCount > w.widestSplit.fieldCount {
		w.widestSplit = other.widestSplit
	}
	if w.widestSplit.fieldCount <= w.narrowest.fieldCount {
		return nil
	}
	return fmt.Errorf("line %d has %d fields and line %d has %d, so its balance or limit may continue after the comma: "+
		"write amounts without digit grouping, and give every row the same number of fields",
		w.widestSplit.line, w.widestSplit.fieldCount, w.narrowest.line, w.narrowest.fieldCount)
}

// checkFile follows the last row. It returns an error if the rows have one width, but could all have lost their last field.
func (w *rowWidths) checkFile() error {
	if w.splitBalanceLine == 0 || w.hasUnambiguousRow {
		return nil
	}
	return fmt.Errorf("line %d: the balance may continue after the comma: write balances without digit grouping, or confirm their sum with --expect-supply",
		w.splitBalanceLine)
}
