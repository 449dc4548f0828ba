package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// block/substitute.go describes lost blocks, and model/lostblocks has these rules without their storage.

// ErrUndecidable means that the state lacks what a surviving credit was paid from.
var ErrUndecidable = errors.New("the blocks cannot be discarded safely")

// GetLostHeight returns block.Loss.FirstHeight if the state is that after a substitute, and otherwise 0.
func (s *summary) GetLostHeight() block.Height { return s.lostHeight }

// GetTipHash returns the hash of the last closed block, which must be sealed.
func (b *Builder) GetTipHash() block.Hash { return b.tip.hash }

// LostBlock is what has survived of a block.
type LostBlock struct {
	Header *block.Header
	Loss   block.Loss
	// Assets has the totals that the chain had after the block. Only their account counts still hold.
	Assets   block.ShardAssets
	Segments []block.InboxSegment
	// Operations is a result of block.AppendRecovered for each surviving credit, in the outbox's order.
	Operations []block.Operation
	// Refunds has those of all the shard's lost blocks. BuildSubstitute removes the payments that it has dealt with.
	Refunds KeptRefunds
}

// BuildSubstitute executes the substitute of the shard's next block, and returns it. After an error the Builder is undefined.
func (b *Builder) BuildSubstitute(lost LostBlock) (*block.Body, error) {
	header := lost.Header
	body := &block.Body{
		Format: header.Format, Shard: header.Shard, Epoch: header.Epoch, Number: header.Number, Timestamp: header.Timestamp, Operations: lost.Operations,
		Substitute: &block.Substitute{
			BodyHash: header.BodyHash, InboxHash: header.InboxHash, InboxCursor: header.InboxCursor, Closures: header.Closures, Loss: lost.Loss, Assets: lost.Assets,
		},
	}
	for _, segment := range lost.Segments {
		body.Segments = append(body.Segments, block.ConsumedSegment{InboxSegment: segment})
	}
	body.DeriveSalt(b.state.saltKey)
	if err := b.tip.checkSuccessor(body); err != nil {
		return nil, err
	}
	if body.Format >= block.Format6 {
		body.Operations = append(b.markCountedHolds(body.Operations), lost.Refunds.takePayouts(body.Operations, b.state.shardCount)...)
	}
	body, err := b.state.executeSubstitute(body)
	if err != nil {
		return nil, fmt.Errorf("block %d of shard %d: %w", header.Number, header.Shard, err)
	}
	closed := b.captureBlock(body)
	defer blockChangesPool.Put(closed.changes)
	closed.updateTrees(false)
	b.tip.setSummary(closed.summary)
	b.tip.number, b.tip.hash, body.Substitute.Root = header.Number, header.Hash(), b.tip.root
	return body, nil
}

// markCountedHolds returns a copy of operations in which each capture after the first one of an open hold has IsHoldCounted.
// The state cannot tell such a hold from a lost one, whose captures must be counted.
func (b *Builder) markCountedHolds(operations []block.Operation) []block.Operation {
	if b.endedHolds == nil {
		b.endedHolds = map[block.Key]bool{}
	}
	operations = slices.Clone(operations)
	for index := range operations {
		capture := &operations[index]
		if capture.Kind != block.KindCapture {
			continue
		}
		if key := capture.Details.Target; b.endedHolds[key] {
			capture.Details = new(*capture.Details)
			capture.Details.Resolved.IsHoldCounted = true
		} else if b.state.findHoldSlot(key) != 0 {
			b.endedHolds[key] = true
		}
	}
	return operations
}

// replaySubstitute is replayBody for a substitute. Its callers compare the root.
func (s *State) replaySubstitute(body *block.Body) error {
	if s.accounts.isPartial() {
		return errors.New("no proof can cover a substitute")
	}
	actual, err := s.executeSubstitute(body)
	if err == nil && !bytes.Equal(actual.Encode(), body.Encode()) {
		return errors.New("the substitute differs from the result of its execution")
	}
	return err
}

// executeSubstitute returns a copy of input with everything that execution determines but the root. It ignores the operations of
// input that are not recovered.
func (s *State) executeSubstitute(input *block.Body) (*block.Body, error) {
	body, substitute := *input, *input.Substitute
	body.Substitute, body.Operations, body.Segments = &substitute, nil, slices.Clone(input.Segments)
	switch isFirst := substitute.FirstNumber == body.Number; {
	case body.Format < block.Format5 || body.Shard != s.shard || body.Timestamp < s.timestamp || substitute.FirstHeight == 0:
		return nil, fmt.Errorf("a substitute of format %s, time %d and first height %d cannot follow the time %d on shard %d",
			body.Format, body.Timestamp, substitute.FirstHeight, s.timestamp, s.shard)
	case isFirst && s.lostHeight != 0, !isFirst && s.lostHeight != substitute.FirstHeight:
		return nil, fmt.Errorf("the substitute continues a loss from height %d, but the state has %d", substitute.FirstHeight, s.lostHeight)
	}
	s.timestamp, s.generation, s.lostHeight = body.Timestamp, body.Epoch.Generation(), substitute.FirstHeight
	s.settings, s.lateDebits = Settings{Format: body.Format}, block.LateDebitsByKind{}
	if err := s.closeAccounts(&substitute); err != nil {
		return nil, err
	}
	debts := s.listDebts(input)
	for index := range body.Segments {
		body.Segments[index].Position = len(body.Operations)
		if err := s.consumeSegment(body.Segments[index].InboxSegment); err != nil {
			return nil, err
		}
		body.Operations, s.unrecorded = append(body.Operations, s.unrecorded...), nil
	}
	refundedAmounts := map[block.Payment]uint64{}
	for _, operation := range input.Operations {
		if !operation.IsRecovered() || operation.IsInferredPayout(s.shardCount) {
			continue
		}
		operation.Details = new(*operation.Details)
		if operation.Kind == block.KindRefund { // The store adds the refunds of earlier blocks.
			operation.Details.Resolved.RefundedAmount = refundedAmounts[operation.GetRefundedPayment()]
			refundedAmounts[operation.GetRefundedPayment()] += operation.Amount
		}
		operation.Details.Resolved.HasLostPayer = body.Format >= block.Format6 && s.hasLostPayer(&operation, substitute.FirstAssets)
		if err := s.executeRecovered(&operation); err != nil {
			return nil, err
		}
		body.Operations = append(body.Operations, operation)
	}
	if err := s.executeInferredPayouts(input, &body); err != nil {
		return nil, err
	}
	for index := range debts {
		debts[index].After = s.GetAccount(debts[index].Account.Index(s.shardCount)).Overdrawn
	}
	substitute.DebtChanges = slices.DeleteFunc(debts, func(change block.DebtChange) bool { return change.After == change.Before })
	s.inboxCursor, s.inboxHash, substitute.Assets = substitute.InboxCursor, substitute.InboxHash, s.ListAssets()
	return &body, nil
}

// closeAccounts creates the lost block's accounts as closed ones, so that their IDs are never issued again, and applies its closures.
func (s *State) closeAccounts(substitute *block.Substitute) (err error) {
	closeAccount := func(index uint64) {
		var account accountUpdate
		s.loadAccount(index, &account)
		account.Closed = true
		s.storeAccount(&account)
	}
	var createdCount uint64
	for asset, totals := range substitute.Assets {
		createdCount += totals.AccountCount - min(totals.AccountCount, s.GetAssetTotals(block.AssetID(asset)).AccountCount)
	}
	if createdCount > block.MaxWeight {
		return fmt.Errorf("the substitute creates %d accounts, above the limit of %d", createdCount, block.MaxWeight)
	}
	substitute.Assets.VisitCreatedIndexes(s.ListAssets(), func(index uint64) {
		if err == nil {
			_, _, err = s.appendAccount(block.GetIndexAsset(index))
		}
		if err == nil {
			closeAccount(index)
		}
	})
	if err = errors.Join(err, substitute.Closures.CheckIndexes(s.ListAssets())); err == nil {
		substitute.Closures.VisitIndexes(closeAccount)
	}
	return err
}

// listDebts returns the present debt of each account that body debits or credits, in ascending order.
func (s *State) listDebts(body *block.Body) (debts []block.DebtChange) {
	var accounts []block.AccountID
	for index := range body.Operations {
		if operation := &body.Operations[index]; operation.IsInferredPayout(s.shardCount) {
			accounts = append(accounts, operation.Details.Legs[0].To)
		} else if operation.IsRecovered() {
			accounts = append(accounts, operation.GetDebitedAccount())
		}
	}
	for _, segment := range body.Segments {
		for index := range segment.Credits {
			accounts = append(accounts, segment.Credits[index].To)
		}
	}
	slices.Sort(accounts)
	for _, id := range slices.Compact(accounts) {
		debts = append(debts, block.DebtChange{Account: id, Before: s.GetAccount(id.Index(s.shardCount)).Overdrawn})
	}
	return debts
}

// hasLostPayer reports whether the recovered operation debits an account that firstAssets, the totals before the loss, lack.
func (s *State) hasLostPayer(operation *block.Operation, firstAssets block.ShardAssets) bool {
	if operation.GetStage() == block.StagePayout || operation.From.IsSystem(s.shardCount) {
		return false
	}
	asset := operation.From.Asset(s.shardCount)
	return operation.From.Index(s.shardCount) >= asset.GetFirstIndex()+firstAssets.Get(asset).AccountCount
}

// executeRecovered debits the payer of a surviving credit, whatever its balance, freezes and limits. It modifies operation.Details.
func (s *State) executeRecovered(operation *block.Operation) error {
	if operation.Result != block.ResultOK {
		return nil
	}
	index, err := s.findAccount(operation.GetDebitedAccount())
	if err != nil {
		return err
	}
	if operation.Kind == block.KindRefund {
		s.forbidReturn(operation.GetRefundedPayment())
	}
	details, isCounted := operation.Details, false
	switch {
	case details.Stage == block.StagePayout:
		err = s.reduceEscrow(operation.Key(), operation.Amount)
	case operation.Kind == block.KindReturnEscrow:
		err = s.reduceEscrow(details.Target, operation.Amount)
	case operation.Kind == block.KindReturnOverflow:
		err = s.reduceDiversion(operation)
	case operation.Kind == block.KindCapture && s.findHoldSlot(details.Target) != 0:
		s.removeHold(s.findHoldSlot(details.Target), index)
	default:
		isCounted = !details.Force && !details.Resolved.IsHoldCounted
	}
	if err != nil {
		return err
	}
	var payer accountUpdate
	s.loadAccount(index, &payer)
	if debt := s.getSums(payer.asset).totalDebt; operation.Amount > block.MaxAmount-debt {
		return fmt.Errorf("%w: %s from %d takes the debt of %d above %d", ErrUndecidable, operation.ID, operation.From, debt, uint64(block.MaxAmount))
	}
	payer.subtractDebit(operation.Amount)
	if limits := payer.GetLimits(payer.asset, s.rules); isCounted {
		payer.countAmount(block.DailyDebitLimit, &limits, s.getCalendar(), lateSums{}, operation.Amount)
	}
	// A return releases the counters with its escrow's serial numbers. Those may lack the amount now, so no counter keeps or gets them.
	if details.Stage == block.StageEscrow {
		payer.Serials, s.lastCounterSerial = CounterSerials{}, max(s.lastCounterSerial, details.Resolved.DailySerial, details.Resolved.MonthlySerial)
	}
	s.storeAccount(&payer)
	return nil
}

// removeHold ends a hold of the account at index. All of it stays counted against the debit limits.
func (s *State) removeHold(slot, index uint64) {
	open := s.decodeHold(s.getHoldRecord(slot))
	s.freeSlot(slot, open)
	var payer accountUpdate
	s.loadAccount(index, &payer)
	payer.Held -= open.amount
	s.storeAccount(&payer)
}

// reduceEscrow takes amount from the escrow of key. What remains of a split's escrow is returned at its deadline.
func (s *State) reduceEscrow(key block.Key, amount uint64) error {
	slot := s.findHoldSlot(key)
	if slot != 0 {
		if open := s.decodeHold(s.getHoldRecord(slot)); open.isEscrow() && open.amount >= amount {
			s.changeDiverted(slot, -amount)
			return nil
		}
	}
	return fmt.Errorf("%w: the escrow of transfer %s from %d has paid another shard, but only lost blocks had its funding", ErrUndecidable, key.ID, key.From)
}

// forbidReturn leaves only a release for the diversion of payment, if it has one. A lost release may have paid for a recovered
// refund, and a return would then repay the payer again.
func (s *State) forbidReturn(payment block.Payment) {
	s.indexHolds()
	key := block.Key{From: block.NewOverflowAccountID(s.shard, payment.Payee.Asset(s.shardCount), s.shardCount), ID: payment.Key.ID}
	for _, slot := range s.diversionSlots[key] {
		record := s.getHoldRecord(slot)
		if open := s.decodeHold(record); open.to == payment.Payee && open.payer == payment.Key.From {
			open.isReturnable = false
			s.storeHold(record, open)
		}
	}
}

// reduceDiversion takes the amount of a return from its diversion, and records that one's payee.
func (s *State) reduceDiversion(operation *block.Operation) error {
	if slot := s.findDiversionSlot(operation); slot != 0 {
		if open := s.decodeHold(s.getHoldRecord(slot)); open.amount >= operation.Amount {
			operation.Details.Resolved.Account = open.to
			s.changeDiverted(slot, -operation.Amount)
			return nil
		}
	}
	return fmt.Errorf("%w: return %s has paid %d to account %d, but without the lost blocks no single diversion of payment %s has that amount",
		ErrUndecidable, operation.ID, operation.Amount, operation.To, operation.Details.Target.ID)
}

// resumeAfterLoss starts a block that is no substitute. The first one after a loss must name it, so a replica that has
// applied a lost block's own body finds that its state is wrong.
func (s *State) resumeAfterLoss(resumedHeight block.Height) error {
	if resumedHeight != s.lostHeight {
		return fmt.Errorf("the block resumes after a loss from height %d, but the state has %d", resumedHeight, s.lostHeight)
	}
	s.lostHeight = 0
	return nil
}
