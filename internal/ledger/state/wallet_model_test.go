package state_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/model/wallet"
)

// A tick of the model is half a day, and its months have two days. From modelStart, the real calendar agrees up to lastTick.
const (
	modelTick, lastTick                 = 12 * time.Hour, 6
	modelShardCount, modelAccountCount  = 2, 3
	modelCodeCount, modelOpeningBalance = 3, 10
)

var (
	modelStart   = time.Date(2030, 1, 30, 0, 0, 0, 0, time.UTC)
	modelResults = map[wallet.Result]block.Result{
		wallet.OK: block.ResultOK, wallet.InsufficientFunds: block.ResultInsufficientFunds, wallet.ExceedsDebitLimit: block.ResultExceedsDebitLimit,
		wallet.ExceedsCreditLimit: block.ResultExceedsCreditLimit, wallet.HoldNotOpen: block.ResultHoldNotOpen, wallet.ExceedsHold: block.ResultExceedsHold,
		wallet.ExceedsPayment: block.ResultExceedsPayment, wallet.LinkedOperationFailed: block.ResultLinkedOperationFailed,
	}
)

// modelComparison runs the same inputs on shard 0 of the ledger and of model/wallet.
type modelComparison struct {
	*testing.T
	random  *rand.Rand
	model   *wallet.Shard
	builder *state.Builder
	rules   *block.LimitRules
	totals  map[block.Payment]block.PaymentTotals
	// payments and holds have those that were requested, in their order.
	payments     []wallet.Payment
	holds        []wallet.Key
	lastID       int
	resultCounts map[[2]int]int
}

func convertAccountID(id wallet.AccountID) block.AccountID {
	switch id.Index {
	case 0:
		return 0
	case wallet.OverflowIndex:
		return block.NewOverflowAccountID(0, block.GenesisAsset, modelShardCount)
	}
	return block.NewAccountID(block.ShardID(id.Shard), uint64(id.Index-1), modelShardCount)
}

func convertKey(key wallet.Key) block.Key {
	return block.Key{From: convertAccountID(key.From), ID: block.OperationID{byte(key.ID), byte(key.ID >> 8)}}
}

func convertLimits(limits wallet.Limits, absent block.Limit) (converted block.Limits) {
	for kind, limit := range limits {
		converted[kind] = absent
		if limit.IsSet {
			converted[kind] = block.NewLimit(uint64(limit.Amount))
		}
	}
	return converted
}

func (c *modelComparison) drawLimits(probability float64) (limits wallet.Limits) {
	for kind := range limits {
		if c.random.Float64() < probability {
			limits[kind] = wallet.Limit{IsSet: true, Amount: c.random.IntN(20)}
		}
	}
	return limits
}

func (c *modelComparison) drawLeg(payer wallet.AccountID) wallet.Leg {
	for {
		if to := (wallet.AccountID{Shard: c.random.IntN(5) / 4, Index: 1 + c.random.IntN(modelAccountCount)}); to != payer {
			return wallet.Leg{To: to, Amount: 1 + c.random.IntN(8)}
		}
	}
}

func (c *modelComparison) drawKey(shard int) wallet.Key {
	c.lastID++
	return wallet.Key{From: wallet.AccountID{Shard: shard, Index: 1 + c.random.IntN(modelAccountCount)}, ID: c.lastID}
}

func drawRecent[T any](random *rand.Rand, elements []T) T {
	return elements[len(elements)-1-random.IntN(min(len(elements), 4))]
}

// drawOperation returns one request in both forms. A refund needs the totals from before its group, so isFirst allows it.
func (c *modelComparison) drawOperation(isFirst bool) (wallet.Operation, block.Operation) {
	request, details := wallet.Operation{Key: c.drawKey(0)}, new(block.Details)
	request.Legs[0] = c.drawLeg(request.From)
	kind := block.KindTransfer
	switch choice := c.random.IntN(17); {
	case choice == 0:
		request.Kind, request.Code, request.Legs[0] = wallet.SetCode, c.random.IntN(modelCodeCount), wallet.Leg{}
		kind, details.AccountCode = block.KindSetCode, uint16(request.Code)
	case choice == 1:
		request.Kind, request.Limits, request.Legs[0], kind = wallet.SetLimits, c.drawLimits(0.15), wallet.Leg{}, block.KindSetLimits
		details.SetLimitChanges(convertLimits(request.Limits, block.RemovedLimit))
	case choice <= 3:
		request.Kind, kind, c.holds = wallet.OpenHold, block.KindHold, append(c.holds, request.Key)
	case choice <= 5 && len(c.holds) > 0:
		request.Target, request.Amount, request.Legs[0] = drawRecent(c.random, c.holds), c.random.IntN(4), wallet.Leg{}
		request.From, request.Kind, kind, details.Target = request.Target.From, wallet.Capture, block.KindCapture, convertKey(request.Target)
		if request.Amount == 0 {
			request.Kind, kind = wallet.Void, block.KindVoid
		} else if c.random.IntN(2) == 0 {
			request.KeepOpen, details.KeepOpen = true, true
		}
	case choice >= 14 && len(c.holds) > 0:
		request.Target, request.Amount, request.Legs[0] = drawRecent(c.random, c.holds), 1+c.random.IntN(9), wallet.Leg{}
		request.From, request.Kind, kind, details.Target = request.Target.From, wallet.AdjustHold, block.KindAdjustHold, convertKey(request.Target)
	case choice <= 9 && len(c.payments) > 0:
		kind = c.completeRepayment(&request, details, c.random.IntN(3), isFirst)
	case choice == 10:
		kind, request.Legs[1] = block.KindSplit, c.drawLeg(request.From)
		if c.random.IntN(2) == 0 && request.Legs[0].To != request.Legs[1].To {
			request.Refunder, details.Refunder = request.Legs[0].To, convertAccountID(request.Legs[0].To)
		}
	default:
		request.Force = c.random.IntN(8) == 0
	}
	key := convertKey(request.Key)
	operation := block.Operation{Kind: kind, ID: key.ID, From: key.From, Amount: uint64(request.Amount + request.Legs[0].Amount + request.Legs[1].Amount), Details: details}
	details.Force = request.Force
	for _, leg := range request.Legs {
		if leg.Amount > 0 && leg.To.Shard == 0 && (request.Kind == wallet.Transfer || request.Kind == wallet.Refund) {
			c.payments = append(c.payments, wallet.Payment{Key: request.Key, Payee: leg.To})
		}
		if kind == block.KindSplit {
			details.Legs = append(details.Legs, block.Leg{To: convertAccountID(leg.To), Amount: uint64(leg.Amount)})
		}
	}
	switch kind {
	case block.KindSplit:
	case block.KindReturnOverflow:
		operation.To = convertAccountID(request.Target.From)
	default:
		operation.To = convertAccountID(request.Legs[0].To)
	}
	if kind == block.KindRefund {
		operation.InheritFromPayment(c.totals[operation.GetRefundedPayment()])
	}
	return request, operation
}

func (c *modelComparison) completeRepayment(request *wallet.Operation, details *block.Details, choice int, mayRefund bool) block.Kind {
	payment := drawRecent(c.random, c.payments)
	request.Target, request.Legs[0], details.Target = payment.Key, wallet.Leg{To: payment.Payee, Amount: 1 + c.random.IntN(3)}, convertKey(payment.Key)
	if choice == 0 && mayRefund {
		request.Kind, request.From, request.Legs[0].To = wallet.Refund, payment.Payee, payment.Key.From
		return block.KindRefund
	}
	request.From = wallet.AccountID{Index: wallet.OverflowIndex}
	details.Target.From = convertAccountID(request.From)
	if choice == 1 {
		request.Kind, details.Counterparty = wallet.ReturnOverflow, convertAccountID(payment.Payee)
		return block.KindReturnOverflow
	}
	request.Kind = wallet.ReleaseOverflow
	return block.KindReleaseOverflow
}

func (c *modelComparison) executeRequest() {
	request, group := make(wallet.Request, 1+c.random.IntN(5)/3*c.random.IntN(3)), []block.Operation(nil)
	for index := range request {
		var operation block.Operation
		request[index], operation = c.drawOperation(index == 0)
		requireNoError(c, operation.Validate())
		if len(request) > 1 {
			operation.Details.Link = block.Link{Index: uint8(index), Count: uint8(len(request))}
		}
		if operation.Validate() != nil {
			return // Its kind cannot be linked.
		}
		group = append(group, operation)
	}
	if len(group) > 1 && block.ValidateGroup(group, modelShardCount) != nil {
		return
	}
	c.model.Execute(request)
	if len(group) > 1 {
		group = c.builder.ExecuteGroup(group)
	} else {
		group[0] = *c.builder.Execute(&group[0])
	}
	for index, member := range request {
		c.resultCounts[[2]int{int(group[index].Kind), int(group[index].Result)}]++
		actual, expected := group[index].Result, modelResults[c.model.Records[member.Key].Result]
		if actual != expected && (actual != block.ResultPaymentNotFound || expected != block.ResultExceedsPayment) {
			c.Fatalf("member %d of %v has the result %s, expected %s", index, request, actual, expected)
		}
	}
}

// consumeSegment also compares what a read shows before the segment is consumed.
func (c *modelComparison) consumeSegment(projection *state.Projection, previous *wallet.Shard) {
	modelSegment, segment := wallet.Segment{Time: previous.Time}, block.InboxSegment{Height: block.Height(c.lastID + 1)}
	for range 1 + c.random.IntN(3) {
		key := c.drawKey(1)
		leg, credit := c.drawLeg(key.From), block.Credit{ID: convertKey(key).ID, From: convertAccountID(key.From)}
		leg.To.Shard, credit.Amount = 0, uint64(leg.Amount)
		credit.To = convertAccountID(leg.To)
		modelCredit := wallet.Credit{Key: key, To: leg.To, Amount: leg.Amount, Refundable: leg.Amount, IsReturnable: true}
		if c.random.IntN(8) == 0 {
			var details block.CreditDetails
			modelCredit.Kind, details.Fields.IsForced = wallet.ForcedCredit, true
			credit.SetDetails(details)
		}
		modelSegment.Credits, segment.Credits = append(modelSegment.Credits, modelCredit), append(segment.Credits, credit)
		c.payments = append(c.payments, wallet.Payment{Key: key, Payee: leg.To})
	}
	accounts := map[block.AccountID]*state.Account{}
	for index := range uint64(modelAccountCount) {
		id := block.NewAccountID(0, index, modelShardCount)
		accounts[id] = new(c.builder.GetAccount(index))
		projection.AddPayee(id, block.GenesisAsset, accounts[id])
	}
	projection.AddSegment(segment)
	for _, credit := range segment.Credits {
		accounts[credit.To].AddCredit(credit.Amount)
	}
	for _, credit := range modelSegment.Credits {
		id := convertAccountID(credit.To)
		if actual, expected := accounts[id].GetAvailableWithout(projection.GetExcess(id)), previous.GetAvailable(credit.To, []wallet.Segment{modelSegment}); actual != uint64(expected) {
			c.Fatalf("account %d has %d available before %+v, expected %d", id, actual, modelSegment, expected)
		}
	}
	c.model.ConsumeSegment(modelSegment)
	c.builder.ConsumeSegment(segment)
}

func (c *modelComparison) changeRules() {
	rules, code := &wallet.Rules{Offset: c.random.IntN(2), Profiles: maps.Clone(c.model.Rules.Profiles)}, c.random.IntN(modelCodeCount)
	limits := c.drawLimits(0.4)
	rules.Profiles[wallet.ProfileKey{Code: code}] = limits
	changed, err := c.rules.WithProfile(block.Profile{ProfileKey: block.ProfileKey{Code: uint16(code)}, Limits: convertLimits(limits, 0)})
	requireNoError(c, err)
	c.model.Rules, c.rules = rules, changed.WithOffset(block.UTCOffset(rules.Offset*int(modelTick/time.Minute)))
}

func (c *modelComparison) runBlock() {
	projection, previous := c.builder.State().NewProjection(), c.model
	c.model = previous.OpenBlock(min(previous.Time+c.random.IntN(16)/15, lastTick))
	if c.random.IntN(12) == 0 {
		c.changeRules()
	}
	c.builder.Configure(state.Settings{Format: block.Format5, DebtLimit: 1 << 20, Rules: c.rules})
	c.builder.OpenBlock(block.NewTimestamp(modelStart.Add(time.Duration(c.model.Time) * modelTick)))
	if c.random.IntN(6) == 0 {
		c.consumeSegment(projection, previous)
	} else {
		c.executeRequest()
	}
	if c.builder.Weight() == 0 {
		c.builder.AbandonEmptyBlock()
		c.model = previous
		return
	}
	sealed := c.builder.Seal()
	requireNoError(c, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness))
	sealed.Body.VisitPaymentTotals(func(payment block.Payment, totals block.PaymentTotals) {
		c.totals[payment] = c.totals[payment].Add(totals)
	})
	for id, expected := range c.model.Accounts {
		actual := c.builder.GetAccount(convertAccountID(id).Index(modelShardCount))
		hasSameSums := slices.EqualFunc(actual.Counters[:], expected.Counters[:], func(a state.Counter, b wallet.Counter) bool { return a.Sum == uint64(b.Sum) })
		if actual.GetNetBalance() != int64(expected.Balance) || actual.Held != uint64(expected.Held) || !hasSameSums {
			c.Fatalf("after block %d, account %v is %+v, expected %+v", sealed.Header.Number, id, actual, expected)
		}
	}
}

func TestShardAgreesWithTheWalletModel(t *testing.T) {
	resultCounts := map[[2]int]int{}
	for seed := range uint64(100) {
		accounts := map[wallet.AccountID]wallet.Account{}
		for index := range modelAccountCount {
			accounts[wallet.AccountID{Index: 1 + index}] = wallet.Account{Balance: modelOpeningBalance}
		}
		genesis := state.NewState(state.SaltKey{}, 0, modelShardCount, modelAccountCount, func(uint64) state.Account { return state.Account{Balance: modelOpeningBalance} })
		c := &modelComparison{
			T: t, random: rand.New(rand.NewPCG(seed, 0)), model: wallet.NewShard(0, &wallet.Rules{Profiles: map[wallet.ProfileKey]wallet.Limits{}}, accounts),
			builder: state.NewBuilder(genesis, block.Hash{1}, 1, 0, block.Hash{}), totals: map[block.Payment]block.PaymentTotals{}, resultCounts: resultCounts,
		}
		for range 120 {
			c.runBlock()
		}
	}
	for kind, results := range map[block.Kind][]block.Result{
		block.KindHold: {block.ResultExceedsDebitLimit}, block.KindCapture: {block.ResultOK}, block.KindRefund: {block.ResultOK, block.ResultExceedsPayment},
		block.KindAdjustHold:      {block.ResultOK, block.ResultExceedsDebitLimit, block.ResultInsufficientFunds, block.ResultLinkedOperationFailed},
		block.KindReleaseOverflow: {block.ResultOK, block.ResultExceedsCreditLimit}, block.KindReturnOverflow: {block.ResultOK}, block.KindSplit: {block.ResultLinkedOperationFailed},
	} {
		for _, result := range results {
			if count := resultCounts[[2]int{int(kind), int(result)}]; count < 10 {
				t.Errorf("%s has the result %s only %d times", kind, result, count)
			}
		}
	}
}
