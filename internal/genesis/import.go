package genesis

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/csvinput"
	"github.com/pollard-pay/pollard/internal/csvoutput"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// AccountMapFile lists the account ID of each imported reference.
	AccountMapFile = "account-ids.csv"

	maxRegions       = 1 << 20
	progressRows     = 1_000_000
	writeBufferBytes = 1 << 20
)

const (
	referenceColumn = iota
	balanceColumn
	shardColumn
	regionColumn
	treasuryColumn
)

var importColumns = []csvinput.Column{
	referenceColumn: {Name: "reference", Aliases: []string{"ref"}},
	balanceColumn:   {Name: "balance", Aliases: []string{"opening_balance"}},
	shardColumn:     {Name: "shard", Optional: true},
	regionColumn:    {Name: "region", Optional: true},
	treasuryColumn:  {Name: "treasury", Aliases: []string{"is_treasury"}, Optional: true},
}

// totalPattern matches the label of a spreadsheet's total row, which would double the supply.
var totalPattern = regexp.MustCompile(`(?i)\b(totals?|sum)\b`)

// ImportOptions configure Import.
type ImportOptions struct {
	ShardCount int
	// OutputDirectory receives BalancesDirectory and AccountMapFile.
	OutputDirectory string
	// ExpectedAccounts and ExpectedSupply are the source system's control totals. Nil skips a check.
	ExpectedAccounts, ExpectedSupply *uint64
	Progress                         io.Writer
}

// Import returns a genesis, without Config, with the opening balances of a CSV file. It checks every
// row before it writes anything.
func Import(ctx context.Context, source io.Reader, options ImportOptions) (*wire.Genesis, error) {
	if err := CheckShardCount(options.ShardCount); err != nil {
		return nil, err
	}
	reader, err := csvinput.NewReader(source, importColumns...)
	if err != nil {
		return nil, err
	}
	if !reader.HasColumn(shardColumn) && !reader.HasColumn(regionColumn) {
		return nil, errors.New("the header has neither a shard nor a region column")
	}
	m := &importer{
		ImportOptions: options, reader: reader, table: table{seed: maphash.MakeSeed()},
		regionGroups: map[string]uint32{}, groupSizes: make([]int, options.ShardCount),
	}
	if err := m.readRows(ctx); err != nil {
		return nil, err
	}
	if err := m.checkTable(); err != nil {
		return nil, err
	}
	shardRows, err := m.writeAccountMap(ctx, m.assignShards())
	if err != nil {
		return nil, err
	}
	return buildGenesis(ctx, m.ShardCount, 0, func(saltKey ledger.SaltKey, shard block.ShardID) (*ledger.State, error) {
		state := ledger.NewState(saltKey, shard, m.ShardCount, uint64(len(shardRows[shard])), func(index uint64) ledger.Account {
			account := m.getRow(shardRows[shard][index])
			return ledger.Account{Balance: account.balance, Treasury: account.isTreasury}
		})
		return state, SaveState(m.OutputDirectory, state)
	})
}

type importer struct {
	ImportOptions
	table
	reader        *csvinput.Reader
	supply        uint64
	treasuryCount int
	// regionGroups maps each spelling of a region, and its normalized name, to its row.group.
	regionGroups map[string]uint32
	groupSizes   []int
}

func (m *importer) reportProgress(ctx context.Context, format string, rowCount uint32) error {
	if rowCount%progressRows != 0 {
		return nil
	}
	if rowCount%(5*progressRows) == 0 {
		fmt.Fprintf(m.Progress, format, rowCount)
	}
	return ctx.Err()
}

func (m *importer) readRows(ctx context.Context) error {
	for m.reader.Next() {
		if err := cmp.Or(m.readRow(), m.reportProgress(ctx, "Read %d accounts\n", m.rowCount)); err != nil {
			return err
		}
	}
	return m.reader.Err()
}

func (m *importer) readRow() error {
	reference, referenceErr := m.reader.ParseText(referenceColumn)
	balance, balanceErr := m.reader.ParseUint(balanceColumn)
	isTreasury, treasuryErr := m.reader.ParseBool(treasuryColumn)
	group, groupErr := m.readGroup()
	switch err := cmp.Or(referenceErr, balanceErr, treasuryErr, groupErr); {
	case err != nil:
		return err
	case reference == "" || len(reference) > block.MaxReferenceBytes:
		return m.reader.Errorf(referenceColumn, "has %d bytes, expected 1 to %d", len(reference), block.MaxReferenceBytes)
	case balance == m.supply && m.rowCount > 0 && totalPattern.MatchString(reference):
		return m.reader.Errorf(referenceColumn, "has the sum of the rows above it as its balance: delete the total row")
	case balance > block.MaxAmount-m.supply:
		return m.reader.Errorf(balanceColumn, "overflows the sum of the balances, whose limit is %d", uint64(block.MaxAmount))
	case m.rowCount == MaxAccounts:
		return m.reader.Errorf(referenceColumn, "exceeds the limit of %d accounts", MaxAccounts)
	}
	m.appendRow(row{balance: balance, line: uint32(m.reader.Line()), group: group, isTreasury: isTreasury}, reference)
	m.supply += balance
	m.groupSizes[group]++
	if isTreasury {
		m.treasuryCount++
	}
	return nil
}

func (m *importer) readGroup() (uint32, error) {
	if m.reader.GetField(shardColumn) != "" || !m.reader.HasColumn(regionColumn) {
		shard, err := m.reader.ParseUint(shardColumn)
		if err == nil && shard >= uint64(m.ShardCount) {
			err = m.reader.Errorf(shardColumn, "is out of range, expected 0 to %d", m.ShardCount-1)
		}
		return uint32(shard), err
	}
	region, err := m.reader.ParseText(regionColumn)
	if group, exists := m.regionGroups[region]; exists || err != nil {
		return group, err
	}
	if region == "" {
		return 0, m.reader.Errorf(regionColumn, "is empty, and the row names no shard")
	}
	if len(m.regionGroups) >= 2*maxRegions {
		return 0, m.reader.Errorf(regionColumn, "exceeds the limit of %d regions", maxRegions)
	}
	words := strings.FieldsFunc(norm.NFKC.String(region), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) })
	normalized := strings.ToLower(strings.Join(words, " "))
	group, exists := m.regionGroups[normalized]
	if !exists {
		group = uint32(len(m.groupSizes))
		m.groupSizes = append(m.groupSizes, 0)
	}
	m.regionGroups[strings.Clone(region)], m.regionGroups[strings.Clone(normalized)] = group, group
	return group, nil
}

func (m *importer) checkTable() error {
	switch original, duplicate, hasDuplicate := m.findDuplicate(); {
	case hasDuplicate:
		return fmt.Errorf("line %d: reference %q is a duplicate of line %d",
			m.getRow(duplicate).line, m.getReference(duplicate), m.getRow(original).line)
	case m.ExpectedAccounts != nil && *m.ExpectedAccounts != uint64(m.rowCount):
		return fmt.Errorf("the file has %d accounts, expected %d", m.rowCount, *m.ExpectedAccounts)
	case m.ExpectedSupply != nil && *m.ExpectedSupply != m.supply:
		return fmt.Errorf("the balances sum to %d, expected %d", m.supply, *m.ExpectedSupply)
	case m.supply == 0:
		return fmt.Errorf("the file has %d accounts and no money, and the supply is fixed at genesis", m.rowCount)
	}
	fmt.Fprintf(m.Progress, "Checked %d accounts (%d treasury) with a supply of %d\n", m.rowCount, m.treasuryCount, m.supply)
	return nil
}

// assignShards returns the shard of each group. A region stays on one shard, so that its payments do not
// cross shards. Regions go to the smallest shard, the largest region first.
func (m *importer) assignShards() []block.ShardID {
	groups, shards := make([]int, len(m.groupSizes)), make([]block.ShardID, len(m.groupSizes))
	for group := range groups {
		groups[group], shards[group] = group, block.ShardID(group)
	}
	regions, shardSizes := groups[m.ShardCount:], m.groupSizes[:m.ShardCount]
	slices.SortStableFunc(regions, func(a, b int) int { return cmp.Compare(m.groupSizes[b], m.groupSizes[a]) })
	for _, region := range regions {
		smallest := slices.Index(shardSizes, slices.Min(shardSizes))
		shards[region] = block.ShardID(smallest)
		shardSizes[smallest] += m.groupSizes[region]
	}
	fmt.Fprintf(m.Progress, "Each of the %d shards has %d to %d accounts\n", m.ShardCount, slices.Min(shardSizes), slices.Max(shardSizes))
	return shards
}

// writeAccountMap assigns account IDs in file order, and returns each shard's rows by account index.
func (m *importer) writeAccountMap(ctx context.Context, groupShards []block.ShardID) ([][]uint32, error) {
	file, err := os.OpenFile(filepath.Join(m.OutputDirectory, AccountMapFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	writer := csv.NewWriter(bufio.NewWriterSize(file, writeBufferBytes))
	shardRows := make([][]uint32, m.ShardCount)
	record := []string{"reference", "id"}
	err = writer.Write(record)
	for index := uint32(0); index < m.rowCount && err == nil; index++ {
		shard := groupShards[m.getRow(index).group]
		id := block.NewAccountID(shard, uint64(len(shardRows[shard])), m.ShardCount)
		shardRows[shard] = append(shardRows[shard], index)
		record[0], record[1] = csvoutput.EscapeFormula(string(m.getReference(index))), strconv.FormatUint(uint64(id), 10)
		err = cmp.Or(writer.Write(record), m.reportProgress(ctx, "Assigned %d account IDs\n", index+1))
	}
	writer.Flush()
	return shardRows, cmp.Or(err, writer.Error(), file.Sync())
}
