package ledgertest

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// These lists repeat a kind in proportion to its frequency.
var (
	linkableKinds = []block.Kind{
		block.KindTransfer, block.KindTransfer, block.KindTransfer, block.KindTransfer, block.KindSplit, block.KindHold,
		block.KindHold, block.KindCapture, block.KindCapture, block.KindVoid, block.KindRefund, block.KindRefund, block.KindAdjustHold, block.KindAdjustHold,
	}
	requestKinds = slices.Concat(linkableKinds, []block.Kind{
		block.KindCancel, block.KindFreeze, block.KindUnfreeze, block.KindUnfreeze, block.KindUnfreeze, block.KindCreateAccount,
		block.KindSetLimits, block.KindCloseAccount, block.KindReserveReference, block.KindSetCode,
		block.KindReleaseOverflow, block.KindReleaseOverflow, block.KindReturnOverflow,
	})
)

// requestGenerator makes valid requests with unique keys, as a leader passes them to Builder.Execute.
type requestGenerator struct {
	model            *model
	draw             func(limit int) int
	count            uint64
	holdKeys         [ShardCount][]block.Key
	divertedPayments [ShardCount][]block.Payment
}

func (g *requestGenerator) generateID() (id block.OperationID) {
	g.count++
	binary.BigEndian.PutUint64(id[8:], g.count)
	if g.count%2 == 0 {
		// A UUIDv7, whose time advances by 16 ms with each ID.
		binary.BigEndian.PutUint64(id[:], g.count<<20|0x7000)
		id[8] = 0x80
	}
	return id
}

// drawPayee seldom returns an account of another asset than that of from.
func (g *requestGenerator) drawPayee(from block.AccountID) block.AccountID {
	asset := g.model.accounts[from].Asset
	if g.model.format >= block.Format5 && g.draw(40) == 1 {
		asset = SecondAsset - asset
	}
	if to := g.drawAccount(block.ShardID(g.draw(ShardCount)), asset); to != from {
		return to
	}
	return from%AccountCount + 1
}

// findClosedNeighbor returns the highest other closed account with the shard and the asset of from, or 0.
func (g *requestGenerator) findClosedNeighbor(from block.AccountID) (found block.AccountID) {
	for id, account := range g.model.accounts {
		if account.Closed && id != from && id.Shard(ShardCount) == from.Shard(ShardCount) && account.Asset == g.model.accounts[from].Asset {
			found = max(found, id)
		}
	}
	return found
}

func (g *requestGenerator) drawAmount() uint64 { return uint64(1 + g.draw(OpeningBalance/2)) }

func (g *requestGenerator) generateGroup(shard block.ShardID) []block.Operation {
	group := make([]block.Operation, 2+g.draw(3))
	for index := range group {
		group[index] = *g.generateRequest(shard, linkableKinds)
		details := *group[index].GetDetails()
		details.Link, group[index].Details = block.Link{Index: uint8(index), Count: uint8(len(group))}, &details
	}
	return group
}

func (g *requestGenerator) addLegs(request *block.Operation) {
	details := request.Details
	for range 1 + g.draw(6) {
		leg := block.Leg{To: g.drawPayee(request.From), Amount: 1 + g.drawAmount()/4}
		details.Legs, request.Amount = append(details.Legs, leg), request.Amount+leg.Amount
	}
	if first := details.Legs[0].To; g.draw(2) == 0 && !slices.ContainsFunc(details.Legs[1:], func(leg block.Leg) bool { return leg.To == first }) {
		details.Refunder = first
	}
}

func (g *requestGenerator) generateRequest(shard block.ShardID, kinds []block.Kind) *block.Operation {
	details := new(block.Details)
	request := &block.Operation{ID: g.generateID(), From: g.drawAccount(shard, g.drawAsset(5)), Kind: kinds[g.draw(len(kinds))], Details: details}
	if request.NeedsFormat5() && g.model.format < block.Format5 {
		request.Kind = block.KindTransfer
	}
	request.Caller = block.CallerID(g.draw(3))
	if g.draw(3) == 1 {
		request.Reference = fmt.Sprintf("order %d", g.count%7)
	}
	if request.Kind <= block.KindRefund && g.model.format >= block.Format5 {
		g.addLabels(request)
	}
	switch request.Kind {
	case block.KindTransfer, block.KindHold:
		request.To, request.Amount = g.drawPayee(request.From), g.drawAmount()
		details.ExpiresAt = g.model.now + block.Timestamp(g.draw(12))
		if g.draw(2) == 0 {
			request.Details = nil
		}
		if request.Kind == block.KindHold {
			g.holdKeys[shard] = append(g.holdKeys[shard], request.Key())
		} else {
			details.Force = g.draw(3) == 1
			if details.Force && g.draw(4) == 1 {
				request.To = cmp.Or(g.findClosedNeighbor(request.From), request.To)
			}
			if g.model.format >= block.Format5 && g.draw(3) == 1 {
				details.UpTo, request.Amount = true, 3*request.Amount
			}
		}
	case block.KindSplit:
		g.addLegs(request)
	case block.KindCapture, block.KindVoid, block.KindAdjustHold:
		g.completeHoldChange(request, shard)
	case block.KindRefund:
		g.completeRefund(request, shard)
	case block.KindReleaseOverflow, block.KindReturnOverflow:
		g.completeResolution(request, shard)
	case block.KindSetLimits:
		details.Limits = block.LimitChange{SetsOverdraft: g.draw(2) == 0, Overdraft: g.drawAmount(), DailyDebit: 2 * g.drawAmount()}
		details.Limits.SetsDailyDebit = !details.Limits.SetsOverdraft || g.draw(2) == 0
		if g.draw(2) == 1 {
			details.Limits.DailyDebit = block.NoLimit
		}
	case block.KindSetCode, block.KindFreeze, block.KindUnfreeze:
	case block.KindReserveReference:
		request.From, details.Shard, details.ReservedShard = 0, shard, block.ShardID(g.draw(ShardCount))
	case block.KindCreateAccount:
		request.From, details.Shard, details.Treasury = 0, shard, g.draw(4) == 1
		details.Asset = g.drawAsset(2)
	default:
		request.Details = nil
	}
	if request.Details != nil && g.model.format >= block.Format5 {
		g.addControlFields(request)
		if g.draw(4) == 1 || details.UpTo {
			g.addLeaderInputs(request)
		}
	}
	if details := request.Details; details != nil && reflect.ValueOf(*details).IsZero() {
		request.Details = nil // As the decoder returns it.
	}
	return request
}

// accountCodes has the codes of all accounts.
var accountCodes = []uint16{0, 1, math.MaxUint16}

func (g *requestGenerator) addControlFields(request *block.Operation) {
	switch details := request.Details; request.Kind {
	case block.KindCreateAccount, block.KindSetCode:
		details.AccountCode = accountCodes[g.draw(len(accountCodes))]
	case block.KindFreeze, block.KindUnfreeze:
		details.FreezeCause = []uint8{0, 0, 1, block.MaxFreezeCause}[g.draw(4)]
		if causes := g.model.accounts[request.From].FreezeCauses.ListCauses(); len(causes) > 0 && request.Kind == block.KindUnfreeze {
			details.FreezeCause = uint8(causes[g.draw(len(causes))])
		}
	case block.KindSetLimits:
		changes := details.GetLimitChanges()
		for kind := block.MonthlyDebitLimit; kind < block.LimitKindCount; kind++ {
			changes[kind] = []block.Limit{0, block.RemovedLimit, block.RemovedLimit, block.NewLimit(4 * g.drawAmount())}[g.draw(4)]
		}
		details.SetLimitChanges(changes)
	default:
	}
}

func (g *requestGenerator) addLeaderInputs(request *block.Operation) {
	resolved := &request.Details.Resolved
	resolved.AsOfHeight = block.NewOptionalHeight(g.model.height - 1)
	if request.To != 0 && request.Kind != block.KindRefund && !request.Details.UpTo && g.draw(3) == 1 {
		request.To += 1 << 20
		resolved.UnknownPayee = request.To
	}
}

func (g *requestGenerator) completeHoldChange(request *block.Operation, shard block.ShardID) {
	details := request.Details
	details.Target = block.Key{From: request.From, ID: g.generateID()}
	if index := len(g.holdKeys[shard]) - 1 - g.draw(3); index >= 0 {
		details.Target = g.holdKeys[shard][index]
	}
	request.From = details.Target.From
	if request.Kind == block.KindVoid {
		return
	}
	if request.Kind == block.KindAdjustHold {
		request.Amount = g.drawAmount()
		return
	}
	request.InheritFromHold(new(g.model.holds[details.Target]))
	switch g.draw(3) {
	case 1:
		request.Amount = g.drawAmount()
	case 2:
		g.addLegs(request)
	}
	if g.model.format < block.Format5 {
		return
	}
	details.Force, details.KeepOpen = g.draw(4) == 1, request.Amount > 0 && g.draw(2) == 1
	if reserved := g.model.holds[details.Target].Amount; details.KeepOpen && len(details.Legs) == 0 {
		request.Amount = max(reserved/uint64(1+g.draw(4)), 1)
	}
}

func (g *requestGenerator) completeRefund(request *block.Operation, shard block.ShardID) {
	payment := block.Payment{Key: block.Key{From: g.drawPayee(request.From), ID: g.generateID()}, Payee: request.From}
	for _, candidate := range g.model.payments[max(0, len(g.model.payments)-g.draw(20)):] {
		if candidate.To.Shard(ShardCount) == shard && !candidate.Kind.ConcernsDiversion() {
			payment = block.Payment{Key: candidate.Key(), Payee: candidate.To}
			break
		}
	}
	request.From, request.To, request.Amount = payment.Payee, payment.Key.From, 1+g.drawAmount()/4
	request.Details.Target, request.Details.Force = payment.Key, g.draw(4) == 1
	request.InheritFromPayment(block.PaymentTotals{
		Paid: g.model.paid[payment], Refunded: g.model.refunded[payment], Diverted: g.model.unreleased[payment], ExternalID: g.model.findExternalID(payment),
	})
}
