package query

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

const (
	// MaxStatementEntries limits one page of a statement.
	MaxStatementEntries = 8192
	// blockReadWeight is the fixed cost of reading a block, in units of weight.
	blockReadWeight = 256
	// These bound the number of an account's blocks that one index lookup lists.
	minBlockBatchSize = 8
	maxBlockBatchSize = 128
)

// maxStatementWeight limits the weight of the blocks that one page decodes. A page that reaches it is
// short, and has a cursor. Only a test changes it.
var maxStatementWeight = 256 * block.MaxWeight

// statementScan builds one page. It collects every entry of the account in a window of heights that
// starts at the cursor and is just wide enough for the page, and derives the running balances from
// the balance at the window's top. So they agree with a read of the account at any height.
//
// A height is one block, so its entries come from a single body or inbox segment, in a fixed order.
//
// A scan with a filter reads only the blocks that the store's search lists, and collects only the entries that
// match. It then takes each one's balance from an unfiltered scan of that single height.
type statementScan struct {
	// top reads at the highest height of the window, and bottom is the lowest.
	top    reader
	bottom block.Height

	account    block.AccountID
	descending bool
	// filter is nil if the scan collects every entry.
	filter *store.Search
	// neededCount counts the entries before the cursor, those of the page, and one more for the next cursor.
	neededCount int
	entries     []*wire.StatementEntry
}

func (r *reader) readStatement(query *wire.StatementQuery) (*wire.StatementPage, error) {
	account, limit := block.AccountID(query.GetAccount()), int(query.GetLimit())
	if account == 0 || account.Shard(r.view.ShardCount) != r.view.Shard || limit < 1 || limit > MaxStatementEntries {
		return nil, fmt.Errorf("statement query has account %d and limit %d", account, limit)
	}
	index := account.Index(r.view.ShardCount)
	existing, err := r.view.Store.ReadAccountSet(r.number, index)
	if err != nil {
		return nil, err
	}
	page := &wire.StatementPage{AccountExists: r.view.Store.GetAccountID(index) == account && existing.HasIndex(index)}
	low, high := max(block.Height(query.GetMinHeight()), 1), r.height
	if cursor := query.GetCursor(); cursor != nil && query.GetDescending() {
		high = min(high, block.Height(cursor.GetHeight()))
	} else {
		low = max(low, block.Height(cursor.GetHeight()))
	}
	if !page.AccountExists || low > high {
		return page, nil
	}

	skipCount := int(query.GetCursor().GetSkipCount())
	scan := statementScan{
		top: reader{view: r.view, height: high}, bottom: low,
		account: account, descending: query.GetDescending(), neededCount: skipCount + limit + 1,
	}
	if len(query.GetId()) > 0 || query.GetReference() != "" || query.GetExternalId() != "" {
		scan.filter = &store.Search{Account: account, Reference: query.GetReference(), ExternalID: query.GetExternalId()}
		copy(scan.filter.ID[:], query.GetId())
	}
	if err := scan.collectEntries(); err != nil {
		return nil, err
	}
	entries := scan.entries
	page.Entries = entries[min(skipCount, len(entries)):min(skipCount+limit, len(entries))]
	page.Entries = page.Entries[:countFitting(page.Entries)]
	switch end := skipCount + len(page.Entries); {
	case len(entries) > end:
		height := entries[end].GetHeight()
		first := slices.IndexFunc(entries, func(entry *wire.StatementEntry) bool { return entry.GetHeight() == height })
		page.Next = &wire.StatementCursor{Height: height, SkipCount: uint32(end - first)}
	case scan.top.height < high:
		page.Next = &wire.StatementCursor{Height: uint64(scan.top.height + 1)}
	case scan.bottom > low:
		page.Next = &wire.StatementCursor{Height: uint64(scan.bottom - 1)}
	}
	return page, nil
}

// collectEntries narrows the window and fills entries, in the page's direction and with balances.
func (s *statementScan) collectEntries() error {
	parts := s.top.view.Store.NewAccountReader()
	defer parts.Close()
	if err := s.scanBlocks(parts); err != nil {
		return err
	}
	consumedCount := len(s.entries)
	accountIndex := s.account.Index(s.top.view.ShardCount)
	readSegments := func(number block.Number) ([]block.ConsumedSegment, error) {
		return parts.ReadSegments(accountIndex, number)
	}
	if err := s.top.visitIncomingFrom(readSegments, func(segment block.InboxSegment) { s.addCredits(segment, 0) }); err != nil {
		return err
	}
	if len(s.entries) == 0 {
		return nil
	}
	if s.filter != nil {
		return s.addFilteredBalances()
	}
	accounts, err := s.top.view.Store.GetAccountsAt([]uint64{accountIndex}, s.top.number)
	if err != nil {
		return err
	}
	balance := accounts[0].GetNetBalance()
	for _, incoming := range s.entries[consumedCount:] {
		balance += incoming.GetAmount()
	}
	s.entries = slices.DeleteFunc(s.entries, func(entry *wire.StatementEntry) bool { return entry.GetHeight() < uint64(s.bottom) })
	slices.SortStableFunc(s.entries, func(a, b *wire.StatementEntry) int { return cmp.Compare(a.GetHeight(), b.GetHeight()) })
	for _, entry := range slices.Backward(s.entries) {
		entry.Balance, entry.Overdrawn = uint64(max(balance, 0)), uint64(max(-balance, 0))
		balance -= entry.GetAmount()
	}
	if s.descending {
		slices.Reverse(s.entries)
	}
	return nil
}

// addFilteredBalances replaces entries with the same ones in the page's direction and with balances.
func (s *statementScan) addFilteredBalances() error {
	var heights []block.Height
	for _, entry := range s.entries {
		if height := block.Height(entry.GetHeight()); height >= s.bottom {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	if s.descending {
		slices.Reverse(heights)
	}
	s.entries = nil
	for _, height := range slices.Compact(heights) {
		single := statementScan{top: reader{view: s.top.view, height: height}, bottom: height, account: s.account, descending: s.descending, neededCount: math.MaxInt}
		if err := single.collectEntries(); err != nil {
			return err
		}
		for _, entry := range single.entries {
			if s.matchesFilter(entry) {
				s.entries = append(s.entries, entry)
			}
		}
		if len(s.entries) >= s.neededCount {
			break
		}
	}
	return nil
}

func (s *statementScan) matchesFilter(entry *wire.StatementEntry) bool {
	if s.filter == nil {
		return true
	}
	id := s.filter.ID[:]
	hasID := bytes.Equal(entry.GetId(), id) || block.Kind(entry.GetKind()) != block.KindRefund && bytes.Equal(entry.GetTargetId(), id)
	return (hasID || s.filter.ID == block.OperationID{}) && (s.filter.Reference == "" || entry.GetReference() == s.filter.Reference) &&
		(s.filter.ExternalID == "" || entry.GetExternalId() == s.filter.ExternalID)
}

// listBlocks returns the account's next blocks. It lists no more than the page may need, since each may be a cold one.
func (s *statementScan) listBlocks(blocks *store.BlockRange) (listed []store.AccountBlock, err error) {
	view := &s.top.view
	blocks.Limit = min(max(s.neededCount-len(s.entries), minBlockBatchSize), maxBlockBatchSize)
	if s.filter != nil {
		listed, err = view.Store.SearchBlocks(*s.filter, *blocks)
	} else {
		listed, err = view.Store.ListAccountBlocks(s.account.Index(view.ShardCount), *blocks)
	}
	var coldNumbers []block.Number
	for _, source := range listed {
		if source.Number <= view.Store.GetColdNumber() {
			coldNumbers = append(coldNumbers, source.Number)
		}
	}
	view.Store.PrefetchBlocks(coldNumbers)
	return listed, err
}

// scanBlocks adds the entries of the account's blocks in the window, in the page's direction. Once
// it has enough, it moves the far end of the window to the last block that it has read.
func (s *statementScan) scanBlocks(parts *store.AccountReader) error {
	view := &s.top.view
	previous, err := view.findNumber(s.bottom - 1)
	if err != nil {
		return err
	}
	if s.top.number, err = view.findNumber(s.top.height); err != nil {
		return err
	}
	blocks := store.BlockRange{First: previous + 1, Last: s.top.number, IsDescending: s.descending}
	for weight := 0; blocks.First <= blocks.Last; {
		// The page may be complete before the part of the list that has failed.
		listed, listErr := s.listBlocks(&blocks)
		for _, source := range listed {
			part, err := parts.ReadPart(source)
			if err != nil {
				return err
			}
			s.addBlockPart(part)
			number := source.Number
			weight += blockReadWeight + part.DecodedWeight
			if weight >= maxStatementWeight || s.hasEnoughEntries(part.Height) {
				s.narrowWindow(part.Height, number)
				return nil
			}
			if s.descending {
				blocks.Last = number - 1
			} else {
				blocks.First = number + 1
			}
		}
		if listErr != nil || len(listed) < blocks.Limit {
			return listErr
		}
	}
	return nil
}

// hasEnoughEntries reports whether the window would fill the page if it ended at height.
func (s *statementScan) hasEnoughEntries(height block.Height) bool {
	if len(s.entries) < s.neededCount {
		return false
	}
	bottom, count := s.bottom, 0
	if s.descending {
		bottom = height
	}
	for _, entry := range s.entries {
		if entry.GetHeight() >= uint64(bottom) {
			count++
		}
	}
	return count >= s.neededCount
}

// narrowWindow ends the window at the block with height and number.
func (s *statementScan) narrowWindow(height block.Height, number block.Number) {
	if s.descending {
		s.bottom = height
	} else {
		s.top.height, s.top.number = height, number
	}
}

func (s *statementScan) addBlockPart(part *store.BlockPart) {
	for index, segment := range part.Segments {
		s.addCredits(segment.InboxSegment, part.SegmentTimes[index])
	}
	var externalIDs map[block.Key]string
	for index := range part.Operations {
		operation := &part.Operations[index]
		operation.VisitPayments(func(to block.AccountID, amount uint64) {
			if operation.GetDebitedAccount() != s.account && to != s.account {
				return
			}
			payment := operation.NewCredit(to, amount)
			if operation.Kind == block.KindOverflow && operation.From == s.account && operation.GetLabels().ExternalID == "" {
				if externalIDs == nil {
					externalIDs = s.listExternalIDs(part)
				}
				details := payment.GetDetails()
				details.Fields.InheritedExternalID = externalIDs[operation.GetDivertedPayment().Key]
				payment.SetDetails(details)
			}
			s.addPayment(&payment, part.Height, part.Timestamp)
		})
	}
}

// listExternalIDs returns those of the payments that the account has received in part. Before block.Format6, the record of a diversion has none, but
// is in the block of its credit, so the search finds both.
func (s *statementScan) listExternalIDs(part *store.BlockPart) map[block.Key]string {
	externalIDs := make(map[block.Key]string)
	for _, segment := range part.Segments {
		for index := range segment.Credits {
			if credit := &segment.Credits[index]; credit.To == s.account {
				externalIDs[credit.Key()] = credit.GetLabels().ExternalID
			}
		}
	}
	for index := range part.Operations {
		operation := &part.Operations[index]
		operation.VisitPayments(func(to block.AccountID, _ uint64) {
			if to == s.account {
				externalIDs[operation.Key()] = operation.GetLabels().ExternalID
			}
		})
	}
	return externalIDs
}

// addCredits takes the segment's ordering time, or 0. An entry keeps that 0 unless the height is recent.
func (s *statementScan) addCredits(segment block.InboxSegment, timestamp block.Timestamp) {
	for index := range segment.Credits {
		if credit := &segment.Credits[index]; credit.To == s.account {
			if timestamp == 0 {
				timestamp = s.top.view.Store.GetOrderingTime(segment.Height)
			}
			s.addPayment(credit, segment.Height, timestamp)
		}
	}
}

func (s *statementScan) addPayment(payment *block.Credit, height block.Height, timestamp block.Timestamp) {
	entry := &wire.StatementEntry{
		Height: uint64(height), Timestamp: uint64(timestamp), Id: slices.Clone(payment.ID[:]), From: uint64(payment.From),
		Kind: uint32(payment.Kind), Counterparty: uint64(payment.From), Amount: int64(payment.Amount), Reference: payment.Reference,
	}
	labels := payment.GetLabels()
	entry.Code, entry.ExternalId = uint32(labels.Code), labels.ExternalID
	if payment.To != s.account {
		entry.Counterparty, entry.Amount = uint64(payment.To), -entry.Amount
	}
	if targetID := payment.GetDetails().TargetID; targetID != (block.OperationID{}) {
		entry.TargetId = slices.Clone(targetID[:])
	}
	if s.matchesFilter(entry) {
		s.entries = append(s.entries, entry)
	}
}
