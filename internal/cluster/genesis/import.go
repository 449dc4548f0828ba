package genesis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/tools/csv/csvinput"
)

const (
	// AccountMapFile lists the account ID of each imported reference.
	AccountMapFile = "account-ids.csv"

	maxRegions   = 1 << 20
	progressRows = 5_000_000
)

const (
	referenceColumn = iota
	balanceColumn
	shardColumn
	regionColumn
	treasuryColumn
	frozenColumn
	currencyColumn
	overdraftLimitColumn
	codeColumn
	// The limits have the order of block.LimitKind.
	dailyDebitLimitColumn
	monthlyDebitLimitColumn
	dailyCreditLimitColumn
	monthlyCreditLimitColumn
	maxBalanceColumn
)

// importColumns continues with unsupportedColumns.
var importColumns = []csvinput.Column{
	referenceColumn:          {Name: "reference", Aliases: []string{"ref"}},
	balanceColumn:            {Name: "balance", Aliases: []string{"opening_balance"}, IsNumeric: true},
	shardColumn:              {Name: "shard", Optional: true},
	regionColumn:             {Name: "region", Optional: true},
	treasuryColumn:           {Name: "treasury", Aliases: []string{"is_treasury"}, Optional: true},
	frozenColumn:             {Name: "frozen", Aliases: []string{"is_frozen"}, Optional: true},
	currencyColumn:           {Name: "currency", Aliases: []string{"currency_code", "ccy", "asset"}, Optional: true},
	overdraftLimitColumn:     {Name: "overdraft_limit", Optional: true, IsNumeric: true},
	codeColumn:               {Name: "code", Aliases: []string{"account_code"}, Optional: true},
	dailyDebitLimitColumn:    {Name: "daily_debit_limit", Optional: true, IsNumeric: true},
	monthlyDebitLimitColumn:  {Name: "monthly_debit_limit", Optional: true, IsNumeric: true},
	dailyCreditLimitColumn:   {Name: "daily_credit_limit", Optional: true, IsNumeric: true},
	monthlyCreditLimitColumn: {Name: "monthly_credit_limit", Optional: true, IsNumeric: true},
	maxBalanceColumn:         {Name: "max_balance", Optional: true, IsNumeric: true},
}

// totalPattern matches the label of a spreadsheet's total row, which would double the supply.
var totalPattern = regexp.MustCompile(`(?i)\b(totals?|sum)\b`)

// ImportOptions configure Import.
type ImportOptions struct {
	ShardCount int
	// Asset, if not empty, is the code that a currency column must have.
	Asset string
	// Scale is the asset's number of decimal places, or 0 if that is unknown.
	Scale uint32
	// IgnoredColumns names the columns whose values may be lost.
	IgnoredColumns []string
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
	for _, name := range options.IgnoredColumns {
		if err := reader.IgnoreColumn(name); err != nil {
			return nil, fmt.Errorf("--ignore-column: %w", err)
		}
	}
	if !reader.HasColumn(shardColumn) && !reader.HasColumn(regionColumn) {
		return nil, errors.New("the header has neither a shard nor a region column")
	}
	if len(options.IgnoredColumns) > 0 {
		fmt.Fprintf(options.Progress, "Ignoring the columns %q\n", options.IgnoredColumns)
	}
	m := &importer{
		ImportOptions: options, reader: reader, regionGroups: map[string]uint32{}, limits: lineLimits{}, groupSizes: make([]int, options.ShardCount),
	}
	parse := func(part *csvinput.Reader) parsedPart { return parsePart(part, options.ShardCount, options.Scale) }
	if err := mapInOrder(ctx, reader.SplitParts(), parse, m.addPart); err != nil {
		return nil, err
	}
	if name := m.currency.name; name != "" && options.Asset != "" && !strings.EqualFold(name, options.Asset) {
		return nil, importColumns[currencyColumn].Errorf(m.currency.line, name, "differs from the genesis asset %s", options.Asset)
	}
	if err := m.checkTable(); err != nil {
		return nil, err
	}
	groupShards := m.assignShards()
	shardRows, err := m.writeAccountMap(ctx, groupShards)
	if err != nil {
		return nil, err
	}
	genesis, err := buildGenesis(ctx, m.ShardCount, 0, func(saltKey state.SaltKey, shard block.ShardID) (*state.State, error) {
		state := state.NewState(saltKey, shard, m.ShardCount, uint64(len(shardRows[shard])), func(index uint64) state.Account {
			account := shardRows[shard][index]
			opening := state.Account{Balance: account.balance, Treasury: account.isTreasury, Code: account.code}
			if account.isFrozen {
				opening.FreezeCauses = 1
			}
			if limits, hasLimits := m.limits[account.line]; hasLimits {
				opening.OverdraftLimit, opening.Limits = limits.overdraft, limits.others
			}
			return opening
		})
		return state, SaveState(m.OutputDirectory, state)
	})
	if err != nil {
		return nil, err
	}
	return genesis, m.writeReferences(ctx, genesis, groupShards)
}

type importer struct {
	ImportOptions
	table
	reader                     *csvinput.Reader
	supply                     uint64
	treasuryCount, frozenCount int
	// currency is that of the first row.
	currency currencyValue
	// regionGroups maps each spelling of a region, and its normalized name, to its row.group.
	regionGroups map[string]uint32
	groupSizes   []int
	// limits has those of all parts.
	limits lineLimits
}

// reportProgress prints each multiple of progressRows that the chunk reaches.
func (m *importer) reportProgress(format string, current *chunk) {
	if rowCount := (current.firstRow + uint32(len(current.rows))) / progressRows * progressRows; rowCount > current.firstRow {
		fmt.Fprintf(m.Progress, format, rowCount)
	}
}

// addPart runs the checks that depend on the preceding rows.
func (m *importer) addPart(part parsedPart) error {
	part.firstRow, m.chunks = m.rowCount, append(m.chunks, part.chunk)
	if err := cmp.Or(m.currency.checkEqual(part.currency), m.reader.AddPart(part.reader)); err != nil {
		return err
	}
	maps.Copy(m.limits, part.limits)
	regionGroups := make([]uint32, 0, len(part.regions))
	for index := range part.rows {
		account := &part.rows[index]
		if regionIndex := int(account.group) - m.ShardCount; regionIndex >= 0 {
			if regionIndex == len(regionGroups) {
				group, err := m.findRegionGroup(part.regions[regionIndex], int(account.line))
				if err != nil {
					return err
				}
				regionGroups = append(regionGroups, group)
			}
			account.group = regionGroups[regionIndex]
		}
		if err := m.addRow(account, part.getReference(account)); err != nil {
			return err
		}
	}
	m.reportProgress("Read %d accounts\n", part.chunk)
	return part.err
}

func (m *importer) addRow(account *row, reference []byte) error {
	switch line := int(account.line); {
	case account.balance == m.supply && m.rowCount > 0 && totalPattern.Match(reference):
		return importColumns[referenceColumn].Errorf(line, string(reference), "has the sum of the rows above it as its balance: delete the total row")
	case account.balance > block.MaxAmount-m.supply:
		return importColumns[balanceColumn].Errorf(line, strconv.FormatUint(account.balance, 10),
			"overflows the sum of the balances, whose limit is %d", uint64(block.MaxAmount))
	case m.rowCount == MaxAccounts:
		return importColumns[referenceColumn].Errorf(line, string(reference), "exceeds the limit of %d accounts", MaxAccounts)
	}
	m.rowCount++
	m.supply += account.balance
	m.groupSizes[account.group]++
	if account.isTreasury {
		m.treasuryCount++
	}
	if account.isFrozen {
		m.frozenCount++
	}
	return nil
}

func (m *importer) findRegionGroup(region string, line int) (uint32, error) {
	if group, exists := m.regionGroups[region]; exists {
		return group, nil
	}
	if len(m.regionGroups) >= 2*maxRegions {
		return 0, importColumns[regionColumn].Errorf(line, region, "exceeds the limit of %d regions", maxRegions)
	}
	words := strings.FieldsFunc(norm.NFKC.String(region), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) })
	normalized := strings.ToLower(strings.Join(words, ""))
	group, exists := m.regionGroups[normalized]
	if !exists {
		group = uint32(len(m.groupSizes))
		m.groupSizes = append(m.groupSizes, 0)
	}
	m.regionGroups[region], m.regionGroups[normalized] = group, group
	return group, nil
}

func (m *importer) checkTable() error {
	if err := m.reader.CheckParts(); err != nil && m.ExpectedSupply == nil {
		return fmt.Errorf("%w, or confirm the sum of the balances with --expect-supply", err)
	}
	switch first, hasDuplicate := m.findDuplicate(); {
	case hasDuplicate:
		repeated, reference := m.getRow(first.repeated)
		original, _ := m.getRow(first.original)
		return fmt.Errorf("line %d: reference %q is a duplicate of line %d", repeated.line, reference, original.line)
	case m.ExpectedAccounts != nil && *m.ExpectedAccounts != uint64(m.rowCount):
		return fmt.Errorf("the file has %d accounts, expected %d", m.rowCount, *m.ExpectedAccounts)
	case m.ExpectedSupply != nil && *m.ExpectedSupply != m.supply:
		return fmt.Errorf("the balances sum to %d, expected %d", m.supply, *m.ExpectedSupply)
	case m.supply == 0:
		return fmt.Errorf("the file has %d accounts and no money, and the supply is fixed at genesis", m.rowCount)
	}
	fmt.Fprintf(m.Progress, "Checked %d accounts (%d treasury, %d frozen) with a supply of %d\n", m.rowCount, m.treasuryCount, m.frozenCount, m.supply)
	if m.currency.name != "" && m.Asset == "" {
		fmt.Fprintf(m.Progress, "Every account has the currency %q, which the ledger stores only with --asset\n", m.currency.name)
	}
	return nil
}

// assignShards returns the shard of each group. A region stays on one shard, so that its payments do not
// cross shards. Regions go to the smallest shard, the largest region first. groupSizes then starts with the
// size of each shard.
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
