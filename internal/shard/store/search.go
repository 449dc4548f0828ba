package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// A search finds the blocks in which an account paid or was paid with a given reference, external ID or ID.
//
// A payer's IDs are keys of the ID tree. A payee does not know the payer, and so not the key; but the time in a
// UUIDv7 selects a range of that tree, which has only the blocks of that moment. So a plain transfer needs no entry
// of its own. All else is a term, which the history tree lists once per block under a hash of it and the account:
// a reference, an external ID and a diverted payment's ID on both sides, and for the payee an ID of another version and a capture's hold.
// The payer finds the capture that ended a hold in the ID tree, and needs that term for the others.
//
// Blocks before block.Format3 may lack terms, so a search returns all of the account's blocks among them.
const (
	// firstIndexedKey has one entry, of the first block whose terms are certain to be listed.
	firstIndexedKey = 1<<61 - 1
	firstTermKey    = 1 << 61
	// termHashBits gives a shard with a billion terms one needless block in 280,000 searches.
	termHashBits = 48
)

// Search selects payments of Account by the first of ID, ExternalID and Reference that is set.
type Search struct {
	Account               block.AccountID
	ID                    block.OperationID
	ExternalID, Reference string
}

func (s *Store) hashTerm(account block.AccountID, term string) uint64 {
	var buffer [8 + block.MaxShortReferenceBytes]byte
	return xxhash.Sum64(append(binary.LittleEndian.AppendUint64(buffer[:0], uint64(account)^s.catalog.seed), term...))
}

func (s *Store) computeTermKey(account block.AccountID, term string) uint64 {
	return firstTermKey | s.hashTerm(account, term)>>(64-termHashBits)
}

// appendSearchEntries appends the terms of body, which follows the tip.
func (s *Store) appendSearchEntries(entries []index.Entry, body *block.Body) []index.Entry {
	entries = s.appendCopyEntries(entries, body)
	if body.Format < block.Format3 {
		return entries
	}
	if s.tip.Header.Format < block.Format3 {
		entries = append(entries, index.Entry{Key: firstIndexedKey, Number: uint64(body.Number)})
	}
	start := len(entries)
	addTerm := func(account block.AccountID, term string) {
		if term != "" && account.Shard(s.options.ShardCount) == s.options.Shard {
			entries = append(entries, index.Entry{Key: s.computeTermKey(account, term), Number: uint64(body.Number)})
		}
	}
	addPayment := func(payment *block.Credit) {
		debited := payment.GetDebitedAccount()
		addTerm(debited, payment.Reference)
		addTerm(payment.To, payment.Reference)
		externalID := payment.GetLabels().ExternalID
		addTerm(debited, externalID)
		addTerm(payment.To, externalID)
		if _, isTimeOrdered := computeTimePrefix(&payment.ID); !isTimeOrdered && payment.Kind.HasID() {
			addTerm(payment.To, string(payment.ID[:]))
		}
		if debited != payment.From {
			addTerm(debited, string(payment.ID[:]))
		}
		if payment.Kind.ConcernsDiversion() || payment.Kind == block.KindReturnEscrow {
			paymentID := payment.GetDetails().TargetID
			addTerm(payment.From, string(paymentID[:]))
			addTerm(payment.To, string(paymentID[:]))
		}
		if payment.Kind == block.KindCapture {
			holdID := payment.GetDetails().TargetID
			addTerm(payment.To, string(holdID[:]))
		}
	}
	for position := range body.Operations {
		if operation := &body.Operations[position]; hasTerms(&operation.ID, operation.Reference, operation.Kind) || operation.GetLabels().ExternalID != "" ||
			operation.GetStage() == block.StagePayout {
			operation.VisitPayments(func(to block.AccountID, amount uint64) {
				payment := operation.NewCredit(to, amount)
				addPayment(&payment)
			})
			if details := operation.GetDetails(); details.KeepOpen && operation.Result == block.ResultOK {
				addTerm(operation.From, string(details.Target.ID[:]))
			}
		}
	}
	for _, segment := range body.Segments {
		for position := range segment.Credits {
			if credit := &segment.Credits[position]; hasTerms(&credit.ID, credit.Reference, credit.Kind) || credit.GetLabels().ExternalID != "" {
				addPayment(credit)
			}
		}
	}
	slices.SortFunc(entries[start:], func(a, b index.Entry) int { return cmp.Compare(a.Key, b.Key) })
	return entries[:start+len(slices.Compact(entries[start:]))]
}

// hasTerms is the whole cost of the search for a plain transfer.
func hasTerms(id *block.OperationID, reference string, kind block.Kind) bool {
	_, isTimeOrdered := computeTimePrefix(id)
	return !isTimeOrdered || reference != "" || kind == block.KindCapture || kind.ConcernsDiversion() || kind == block.KindReturnEscrow
}

// SearchBlocks is ListAccountBlocks for the blocks that have a payment which search selects. It may return
// other blocks too.
func (s *Store) SearchBlocks(search Search, blocks BlockRange) ([]AccountBlock, error) {
	term, isInIDTree := cmp.Or(search.ExternalID, search.Reference), false
	var found []AccountBlock
	if search.ID != (block.OperationID{}) {
		numbers, isComplete, err := s.searchIDTree(search, blocks)
		if err != nil {
			return nil, err
		}
		for _, number := range numbers {
			found = append(found, AccountBlock{Number: number})
		}
		term, isInIDTree = string(search.ID[:]), isComplete
	}
	listed, err := s.listHistoryBlocks(s.computeTermKey(search.Account, term), blocks)
	if err != nil {
		return nil, err
	}
	var unindexed []AccountBlock
	if !isInIDTree && search.ExternalID == "" {
		if unindexed, err = s.listUnindexedBlocks(search.Account, blocks); err != nil {
			return nil, err
		}
	}
	found = slices.DeleteFunc(slices.Concat(found, listed, unindexed), func(candidate AccountBlock) bool {
		return candidate.Number < blocks.First || candidate.Number > blocks.Last
	})
	slices.SortFunc(found, func(a, b AccountBlock) int { return cmp.Compare(a.Number, b.Number) })
	found = slices.CompactFunc(found, func(a, b AccountBlock) bool { return a.Number == b.Number })
	if blocks.IsDescending {
		slices.Reverse(found)
	}
	return found[:min(blocks.Limit, len(found))], nil
}

// searchIDTree returns the blocks in which the account paid under the ID. If isComplete is set, they include those
// in which it was paid.
func (s *Store) searchIDTree(search Search, blocks BlockRange) (_ []block.Number, isComplete bool, _ error) {
	found := make(map[block.Number]bool)
	err := s.FindRecords([]block.Key{{From: search.Account, ID: search.ID}}, func(_ int, record Record) { found[record.Number] = true })
	prefix, isTimeOrdered := computeTimePrefix(&search.ID)
	if err == nil && isTimeOrdered {
		err = s.trees[idTree].VisitRange(index.KeyRange{First: prefix, Last: prefix | math.MaxUint32}, uint64(blocks.First), uint64(blocks.Last), func(entry index.Entry) {
			found[block.Number(entry.Number)] = true
		})
	}
	return slices.Collect(maps.Keys(found)), isTimeOrdered, err
}

// listUnindexedBlocks is ListAccountBlocks for the blocks that may lack terms.
func (s *Store) listUnindexedBlocks(account block.AccountID, blocks BlockRange) ([]AccountBlock, error) {
	// The tip is read first: if it has the new format, the tree has the entry.
	if s.Tip().Header.Format >= block.Format3 {
		firstIndexed, err := s.listHistoryBlocks(firstIndexedKey, BlockRange{First: max(blocks.First, 1) + 1, Last: math.MaxUint64, Limit: 1})
		if len(firstIndexed) == 0 {
			return nil, err
		}
		blocks.Last = min(blocks.Last, firstIndexed[0].Number-1)
	}
	return s.ListAccountBlocks(account.Index(s.options.ShardCount), blocks)
}
