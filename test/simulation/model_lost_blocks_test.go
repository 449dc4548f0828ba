package simulation

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// A recovery that discards blocks ends an era of the history. Each era has a model, which replays the substitutes of the earlier
// ones. An answer must agree with the model of its own era or of a later one, so only the answers before a recovery may be lost.

// endedEra has the numbers of the attempts and the checks at the end of an era, and the substitutes from then on by body hash.
type endedEra struct {
	attemptCount, checkCount int
	substitutes              map[block.Hash][]byte
	lastLostHeight           block.Height
}

// getLastBody returns the body with hash, or its substitute.
func (h *history) getLastBody(hash block.Hash) []byte {
	if count := len(h.endedEras); count > 0 && h.endedEras[count-1].substitutes[hash] != nil {
		return h.endedEras[count-1].substitutes[hash]
	}
	return h.bodies[hash]
}

// eraModels has the model of each era.
type eraModels []*model

func (s *simulation) replayEras() (models eraModels, _ error) {
	for index, era := range slices.Concat([]endedEra{{}}, s.endedEras) {
		// A block above the lost ones may depend on the next era, such as on its closed accounts. The last model checks every block.
		lastCheckedHeight := block.Height(math.MaxUint64)
		if index < len(s.endedEras) {
			lastCheckedHeight = s.endedEras[index].lastLostHeight
		}
		reference, err := s.replayChain(era.substitutes, lastCheckedHeight)
		if err != nil {
			return nil, fmt.Errorf("era %d: %w", len(models), err)
		}
		models = append(models, reference)
	}
	return models, nil
}

// selectModels returns those that the attempt or the check at index may agree with.
func (s *simulation) selectModels(models eraModels, index int, getCount func(endedEra) int) eraModels {
	for _, era := range s.endedEras {
		if index >= getCount(era) {
			models = models[1:]
		}
	}
	return models
}

// checkAny returns the last model's error unless one of them passes.
func (models eraModels) checkAny(check func(*model) error) (err error) {
	for _, reference := range models {
		if err = check(reference); err == nil {
			break
		}
	}
	return err
}

// checkAttempt lets each receipt agree with another model.
func (models eraModels) checkAttempt(current *attempt, siblings []*attempt) error {
	// An era's model ends before the first block that resumes a shard.
	for len(models) > 1 && int(current.knownHeight) >= len(models[0].states) {
		models = models[1:]
	}
	for index := range current.receipts {
		single := *current
		single.receipts = current.receipts[index : index+1]
		if err := models.checkAny(func(reference *model) error { return reference.checkAttempt(&single, siblings) }); err != nil {
			return err
		}
	}
	return nil
}

// applySubstitute is applyBlock for a lost block, whose own body was original. loss has the shard's substitutes of the same recovery.
func (m *model) applySubstitute(entry *block.Entry, body, original *block.Body, loss []*block.Body) error {
	header, shard := body.GetEffectiveHeader(&entry.Header), &m.shards[entry.Header.Shard]
	amended := *entry
	amended.Header.NewRoot = header.NewRoot
	shard.entries, shard.lostHash = append(shard.entries, amended), entry.Header.Hash()
	for index := range original.Operations {
		operation := &original.Operations[index]
		m.lostKeys[operation.Key()] = true
		switch {
		case operation.Result != block.ResultOK:
		case operation.Kind == block.KindCreateAccount:
			m.accounts[operation.Details.Resolved.Account] = modelAccount{exists: true, closed: true, asset: operation.Details.Asset}
		case operation.Kind == block.KindCloseAccount:
			m.updateAccount(operation.From, func(payer *modelAccount) { payer.closed = true })
		}
	}
	for _, segment := range body.Segments {
		if err := m.consumeSegment(shard, segment.InboxSegment); err != nil {
			return err
		}
	}
	inferredCount := 0
	for index := range body.Operations {
		var err error
		switch operation := &body.Operations[index]; {
		case operation.IsInferredPayout(m.shardCount):
			inferredCount++
		case operation.IsRecovered():
			err = m.applyRecovered(entry, operation, original)
		default:
			err = m.checkDiversion(entry, operation)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", describeOperation(&body.Operations[index]), err)
		}
	}
	if err := m.applyInferredPayouts(entry, body, len(body.Operations)-inferredCount, loss); err != nil {
		return err
	}
	if len(m.unrecorded) > 0 {
		return fmt.Errorf("the substitute lacks the record of %s", describeOperation(&m.unrecorded[0]))
	}
	m.appendState()
	return m.checkTotals(header)
}

// lossKey identifies the substitutes of one shard in one recovery.
type lossKey struct {
	shard    block.ShardID
	planHash uint64
}

func groupSubstitutes(substitutes map[block.Hash][]byte) map[lossKey][]*block.Body {
	losses := map[lossKey][]*block.Body{}
	for _, encoded := range substitutes {
		if body, _ := block.DecodeBody(encoded); body != nil {
			key := lossKey{body.Shard, body.Substitute.PlanHash}
			losses[key] = append(losses[key], body)
		}
	}
	return losses
}

// sumKeptRefunds returns what each payee has refunded of the payment key in loss.
func sumKeptRefunds(key block.Key, loss []*block.Body) map[block.AccountID]uint64 {
	sums := map[block.AccountID]uint64{}
	for _, body := range loss {
		for index := range body.Operations {
			if refund := &body.Operations[index]; refund.Kind == block.KindRefund && refund.Details.Target == key && body.Format >= block.Format6 {
				sums[refund.From] += refund.Amount
			}
		}
	}
	return sums
}

// applyInferredPayouts requires that the operations of body from firstInferred on pay all refunds in loss from the open escrows of
// their payments, as far as those reach. That is due in the first substitute that refunds a payment or has a credit of it.
func (m *model) applyInferredPayouts(entry *block.Entry, body *block.Body, firstInferred int, loss []*block.Body) error {
	recorded, isVisited := body.Operations[firstInferred:], map[block.Key]bool{}
	for index := range firstInferred {
		operation := &body.Operations[index]
		key := operation.Key()
		if operation.Kind == block.KindRefund {
			key = operation.Details.Target
		}
		escrow, earlier := m.escrows[key], m.records[key]
		if body.Format < block.Format6 || isVisited[key] || escrow == nil || !escrow.isConsumed ||
			escrow.operation.Details.EscrowAccount.Shard(m.shardCount) != body.Shard || earlier != nil && (earlier.entry != entry || !m.partlyLostKeys[key]) {
			continue
		}
		isVisited[key] = true
		sums := sumKeptRefunds(key, loss)
		for _, payee := range slices.Sorted(maps.Keys(sums)) {
			leg := block.Leg{To: payee, Amount: min(sums[payee], escrow.operation.Amount-escrow.paidAmount)}
			if leg.Amount == 0 {
				break
			}
			if len(recorded) == 0 || recorded[0].Key() != key || recorded[0].Details.Legs[0] != leg {
				return fmt.Errorf("the substitute lacks the payout of %+v that the refunds of %s prove", leg, describeOperation(escrow.operation))
			}
			m.applyInferredPayout(entry, &recorded[0])
			recorded = recorded[1:]
		}
	}
	if len(recorded) > 0 {
		return fmt.Errorf("no refund proves %s", describeOperation(&recorded[0]))
	}
	return nil
}

func (m *model) applyInferredPayout(entry *block.Entry, payout *block.Operation) {
	key, leg := payout.Key(), payout.Details.Legs[0]
	m.partlyLostKeys[key] = true
	m.escrows[key].paidAmount += leg.Amount
	if m.records[key] == nil {
		m.records[key] = &record{operation: payout, entry: entry, sequence: len(m.records) + len(m.escrows), isRecovered: true}
	}
	m.addLines(entry.Height, payout.GetDebitedAccount(), new(payout.NewCredit(leg.To, leg.Amount)))
	m.updateAccount(payout.GetDebitedAccount(), func(account *modelAccount) { account.balance -= int64(leg.Amount) })
	m.updateAccount(leg.To, func(payee *modelAccount) { payee.balance += int64(leg.Amount) })
	m.orphanedRefunds[payment{key, leg.To}] -= leg.Amount // It wraps until the later substitutes have added their refunds.
}

// applyRecovered takes the credit from the substitute. The model of its receiver compares it with what that has consumed.
func (m *model) applyRecovered(entry *block.Entry, recovered *block.Operation, original *block.Body) (err error) {
	if recovered.Kind != block.KindReturnEscrow {
		if err := m.addRecoveredRecord(entry, recovered, original); err != nil {
			return err
		}
	}
	recovered.VisitPayments(func(to block.AccountID, amount uint64) {
		details, credit := recovered.Details, recovered.NewCredit(to, amount)
		switch hold := m.records[details.Target]; {
		case details.Stage == block.StagePayout:
			err = m.reduceEscrow(recovered.Key(), amount)
		case recovered.Kind == block.KindReturnEscrow:
			err = m.reduceEscrow(details.Target, amount)
		case recovered.Kind == block.KindReturnOverflow:
			m.resolveDiversion(recovered)
		case recovered.Kind == block.KindCapture && hold != nil && hold.isOpenHold():
			m.updateAccount(recovered.From, func(payer *modelAccount) { payer.held -= hold.getReserved() })
			hold.changes = append(slices.Clip(hold.changes), holdChange{entry.Height, 0})
		case recovered.Kind == block.KindCapture && hold != nil && entry.Header.Format >= block.Format6: // The hold has stayed counted.
		case !details.Force:
			m.countRecovered(entry, recovered)
		}
		if hold := m.records[details.Target]; recovered.Kind == block.KindCapture && hold != nil {
			hold.holdEnding, hold.holdEndHeight = block.KindCapture, entry.Height
		} else if recovered.Kind == block.KindCapture {
			m.partlyLostKeys[details.Target] = true
		}
		if refunded := (payment{details.Target, recovered.From}); recovered.Kind == block.KindRefund {
			if open, exists := m.diverted[refunded]; exists {
				m.diverted[refunded] = modelDiversion{amount: open.amount}
			}
			deducted := min(amount, m.refundable[refunded])
			m.orphanedRefunds[refunded] += amount - deducted
			if deducted > 0 {
				m.refundable[refunded] -= deducted
			}
		}
		if details.Stage == block.StageEscrow {
			history := m.debitHistories[recovered.From]
			history.restarts[block.DailyDebitLimit]++
			history.restarts[block.MonthlyDebitLimit]++
			m.debitHistories[recovered.From] = history
		}
		m.sendCredit(entry.Height, recovered.GetDebitedAccount(), credit)
	})
	return err
}

// addRecoveredRecord records the lost operation itself, which callers resend.
func (m *model) addRecoveredRecord(entry *block.Entry, recovered *block.Operation, original *block.Body) error {
	key, records := recovered.Key(), m.records
	index := slices.IndexFunc(original.Operations, func(lost block.Operation) bool { return lost.Key() == key })
	if index < 0 || (original.Operations[index].Result == block.ResultOK) != (recovered.Result == block.ResultOK) {
		return errors.New("the lost block has no such operation")
	}
	current := &record{operation: &original.Operations[index], entry: entry, sequence: len(m.records) + len(m.escrows), isRecovered: true}
	current.creditFields.Code, current.creditFields.ExternalID = recovered.GetLabels().Code, recovered.GetLabels().ExternalID
	switch earlier := records[key]; {
	case recovered.GetStage() == block.StageEscrow:
		records = m.escrows
	case earlier != nil && earlier.entry != entry && !m.partlyLostKeys[key]:
		return fmt.Errorf("its key was already used at height %d", earlier.entry.Height)
	case earlier != nil:
		return nil
	case recovered.Result != block.ResultOK:
		current.operation = recovered
	case current.operation.Kind == block.KindSplit || current.operation.Kind == block.KindCapture:
		m.partlyLostKeys[key] = true
	}
	records[key] = current
	return nil
}

func (m *model) reduceEscrow(key block.Key, amount uint64) error {
	escrow := m.escrows[key]
	if escrow == nil || !escrow.isConsumed || escrow.paidAmount+amount > escrow.operation.Amount {
		return errors.New("it pays more than its escrow has")
	}
	escrow.paidAmount += amount
	return nil
}

// countRecovered starts an ended counter from 0.
func (m *model) countRecovered(entry *block.Entry, recovered *block.Operation) {
	history := m.debitHistories[recovered.From]
	debits := slices.Clip(history.debits)
	history.debits = nil
	m.debitHistories[recovered.From] = history
	m.countAmount(recovered.From, debitLimits, entry.Header.Timestamp, recovered.Amount)
	history = m.debitHistories[recovered.From]
	history.debits = debits
	if recovered.Kind != block.KindCapture {
		history.debits = append(debits, countedDebit{executedAt: entry.Header.Timestamp, orderedAt: entry.Timestamp, amount: recovered.Amount})
	}
	m.debitHistories[recovered.From] = history
}

// checkRecoveredReceipt is checkReceipt for a recovered record. The shard knows only what the credit has.
func (r *record) checkRecoveredReceipt(request *block.Operation, answer receipt.Receipt, isSubmission bool) error {
	header, operation := &r.entry.Header, r.operation
	switch {
	case operation.HasFundedEscrow():
		return errors.New("it names the block that has only funded an escrow")
	case answer.Epoch != header.Epoch || answer.Number != header.Number || answer.Result != operation.Result || answer.Height != r.entry.Height:
		return fmt.Errorf("the substitute at height %d has result %s", r.entry.Height, operation.Result)
	case answer.HasAmount != (operation.Kind == block.KindTransfer) || answer.HasAmount && answer.Amount != operation.GetPaidAmount():
		return fmt.Errorf("its amount does not follow from %s", describeOperation(operation))
	case isSubmission && request.Kind != block.KindCancel && operation.Kind != block.KindCancel &&
		(request.Kind != operation.Kind || request.To != operation.To || request.Amount != operation.GetPaidAmount() && !request.GetDetails().UpTo):
		return fmt.Errorf("it is the outcome of another request: %s", describeOperation(operation))
	}
	return nil
}

// checkPartlyLost reports whether the key of answer is partly lost, or answer says so. It then also checks answer.
func (m *model) checkPartlyLost(key block.Key, answer receipt.Receipt) (isChecked bool, _ error) {
	switch isPartlyLost := m.partlyLostKeys[key]; {
	case answer.Refusal == receipt.RefusalPartlyLost && !isPartlyLost:
		return true, errors.New("no credit of it has survived a loss")
	case isPartlyLost && answer.Status != receipt.StatusRefused && answer.Status != receipt.StatusUnknown:
		return true, errors.New("expected the refusal partly_lost")
	}
	return answer.Refusal == receipt.RefusalPartlyLost, nil
}

// checkPartlyLostRequest is checkPartlyLost for a submission. One that was not kept may also follow its linked group or the payment
// that it refunds.
func (m *model) checkPartlyLostRequest(request *block.Operation, answer receipt.Receipt) (isChecked bool, _ error) {
	isKept := func(operation *block.Operation) bool {
		kept := m.records[operation.Key()]
		return m.partlyLostKeys[operation.Key()] || kept != nil && kept.isRecovered && kept.operation.Result == block.ResultOK
	}
	isInRecoveredGroup := request.GetDetails().Link != (block.Link{}) && slices.ContainsFunc(m.groups[request.Key()], isKept)
	if answer.Refusal == receipt.RefusalPartlyLost && !isKept(request) && (isInRecoveredGroup || m.refundsLostCredit(request)) {
		return true, nil
	}
	return m.checkPartlyLost(request.Key(), answer)
}

// refundsLostCredit reports whether request refunds a partly lost payment from the shard that has lost it. The other shards have kept their credits.
func (m *model) refundsLostCredit(request *block.Operation) bool {
	key := request.GetDetails().Target
	paid := m.records[key]
	return request.Kind == block.KindRefund && m.partlyLostKeys[key] && paid != nil && paid.entry.Header.Shard == request.From.Shard(m.shardCount)
}
