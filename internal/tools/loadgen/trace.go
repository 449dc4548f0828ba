package loadgen

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
	"github.com/pollard-pay/pollard/internal/tools/csv/csvinput"
)

const (
	// maxTraceRows limits a trace, which takes about 200 bytes of memory per row.
	maxTraceRows   = 100_000_000
	maxTraceOffset = 7 * 24 * time.Hour
)

const (
	columnOffset = iota
	columnID
	columnFrom
	columnTo
	columnAmount
)

// readTrace returns the payments of a CSV file by ascending offset. Rows with equal offsets keep their order.
func readTrace(source io.Reader, space *accountSpace) ([]payment, error) {
	reader, err := csvinput.NewReader(source, []csvinput.Column{
		columnOffset: {Name: "offset_ms"}, columnID: {Name: "id"}, columnFrom: {Name: "from"},
		columnTo: {Name: "to"}, columnAmount: {Name: "amount", IsNumeric: true},
	}...)
	if err != nil {
		return nil, err
	}
	var payments []payment
	for reader.Next() {
		if len(payments) == maxTraceRows {
			return nil, fmt.Errorf("line %d is above the limit of %d rows", reader.Line(), maxTraceRows)
		}
		next, err := parsePayment(reader, space)
		if err != nil {
			return nil, err
		}
		payments = append(payments, next)
	}
	if len(payments) == 0 && reader.Err() == nil {
		return nil, errors.New("the file has no rows")
	}
	slices.SortStableFunc(payments, func(a, b payment) int { return cmp.Compare(a.offset, b.offset) })
	return payments, reader.Err()
}

func parsePayment(reader *csvinput.Reader, space *accountSpace) (next payment, err error) {
	milliseconds, err := reader.ParseFloat(columnOffset)
	if err != nil {
		return next, err
	}
	if milliseconds > float64(maxTraceOffset.Milliseconds()) {
		return next, reader.Errorf(columnOffset, "is more than %s after the start of the run", maxTraceOffset)
	}
	next.offset = time.Duration(math.Round(milliseconds * float64(time.Millisecond)))
	var isUUID bool
	next.id, isUUID = syntax.ParseUUID(reader.GetField(columnID))
	if !isUUID {
		return next, reader.Errorf(columnID, "is not a UUID")
	}
	if next.from, err = parseAccount(reader, columnFrom, space); err != nil {
		return next, err
	}
	if next.to, err = parseAccount(reader, columnTo, space); err != nil {
		return next, err
	}
	if next.amount, err = reader.ParseUint(columnAmount); err != nil {
		return next, err
	}
	operation := block.Operation{
		ID: block.OperationID(next.id), From: block.AccountID(next.from), To: block.AccountID(next.to), Amount: next.amount,
	}
	if err := operation.Validate(); err != nil {
		return next, fmt.Errorf("line %d: %w", reader.Line(), err)
	}
	return next, nil
}

func parseAccount(reader *csvinput.Reader, column int, space *accountSpace) (uint64, error) {
	account, err := reader.ParseUint(column)
	if err != nil {
		return 0, err
	}
	if shard, row := space.locateAccount(account); account == 0 || row >= space.rowCounts[shard] {
		return 0, reader.Errorf(column, "is not an account of this cluster")
	}
	return account, nil
}
