package referenceload

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/tools/csv/csvinput"
	"github.com/pollard-pay/pollard/internal/tools/csv/csvoutput"
)

const (
	referenceColumn = iota
	idColumn
)

var columns = []csvinput.Column{
	referenceColumn: {Name: "reference", Aliases: []string{"ref"}},
	idColumn:        {Name: "id", Aliases: []string{"account", "account_id"}, IsNumeric: true},
}

// row gives one account a reference.
type row struct {
	reference string
	account   uint64
	line      uint32
	// isNamed means that the reference named the account before the load.
	isNamed bool
	// isNotImported means that the table of the import lacks the reference.
	isNotImported bool
}

// readRows returns all rows of a CSV file. They stay in memory, since source may be a pipe or change between two reads.
func readRows(source io.Reader) (rows []row, _ error) {
	reader, err := csvinput.NewReader(source, columns...)
	if err != nil {
		return nil, err
	}
	for reader.Next() {
		text, textErr := reader.ParseIdentifier(referenceColumn)
		account, accountErr := reader.ParseUint(idColumn)
		text = csvoutput.UnescapeFormula(text)
		switch {
		case textErr != nil || accountErr != nil:
			return nil, cmp.Or(textErr, accountErr)
		case text == "" || len(text) > block.MaxShortReferenceBytes:
			return nil, reader.Errorf(referenceColumn, "has %d bytes, expected 1 to %d", len(text), block.MaxShortReferenceBytes)
		case account == 0:
			return nil, reader.Errorf(idColumn, "is not an account")
		case len(rows) == genesis.MaxAccounts:
			return nil, reader.Errorf(referenceColumn, "exceeds the limit of %d rows", genesis.MaxAccounts)
		}
		rows = append(rows, row{reference: strings.Clone(text), account: account, line: uint32(reader.Line())})
	}
	return rows, reader.Err()
}

// checkDuplicates returns an error for the first row that gives another account the reference of an earlier row, in any Unicode
// form. It accepts two rows that both hold already, as those of an import from before cluster version 4 may.
func checkDuplicates(rows []row) error {
	// A key has 32 bits of the hash of a row's NFC form above the row's index.
	seed, keys := maphash.MakeSeed(), make([]uint64, len(rows))
	for index := range rows {
		keys[index] = maphash.String(seed, norm.NFC.String(rows[index].reference))<<32 | uint64(index)
	}
	compareForms := func(a, b uint64) int {
		if order := cmp.Compare(a>>32, b>>32); order != 0 {
			return order
		}
		return strings.Compare(norm.NFC.String(rows[uint32(a)].reference), norm.NFC.String(rows[uint32(b)].reference))
	}
	slices.SortFunc(keys, func(a, b uint64) int { return cmp.Or(compareForms(a, b), cmp.Compare(a, b)) })
	var original, repeated *row
	for position := 1; position < len(keys); position++ {
		if compareForms(keys[position-1], keys[position]) != 0 {
			continue
		}
		earlier, later := &rows[uint32(keys[position-1])], &rows[uint32(keys[position])]
		if earlier.account != later.account && (!earlier.isNamed || !later.isNamed) && (repeated == nil || later.line < repeated.line) {
			original, repeated = earlier, later
		}
	}
	switch {
	case repeated == nil:
		return nil
	case repeated.reference == original.reference:
		return fmt.Errorf("line %d: reference %q is for account %d, but line %d gives it to account %d",
			repeated.line, repeated.reference, repeated.account, original.line, original.account)
	}
	return fmt.Errorf("line %d: reference %+q is another Unicode form of %+q, which line %d gives to account %d: give account %d another reference "+
		"or, if an import has both and a node has its balances/references, copy that file to every node",
		repeated.line, repeated.reference, original.reference, original.line, original.account, repeated.account)
}
