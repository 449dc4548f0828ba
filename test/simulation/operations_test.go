package simulation

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// generator draws operations. Few accounts and amounts near their balances make rejections common, and
// operations prefer recent targets, so that captures, voids, expiry, cancels and resends race.
type generator struct {
	*simulation
	// The operations drawn so far: all, the holds, and those that may pay someone.
	operations, holds, payments []*block.Operation
	// createdAccounts were revealed by final receipts.
	createdAccounts []block.AccountID
	// assetAccounts are those of secondAsset, which createdAccounts lacks.
	assetAccounts  []block.AccountID
	frozenAccounts []block.AccountID
	// members are the linked operations, which operations does not have. groups has each one's group.
	members []*block.Operation
	groups  map[block.Key][]*block.Operation
}

func (g *generator) drawAccount() block.AccountID {
	count := g.shardCount * accountsPerShard
	switch {
	case g.DrawBool(0.02):
		// This account does not exist yet, and may be in the middle of its creation.
		return block.AccountID(count + 1 + g.Random.IntN(len(g.createdAccounts)+2*g.shardCount))
	case len(g.assetAccounts) > 0 && g.DrawBool(0.04):
		return g.drawAssetAccount(0)
	case len(g.createdAccounts) > 0 && g.DrawBool(0.1):
		return drawRecent(g.Scheduler, g.createdAccounts)
	}
	account := block.AccountID(1 + g.Random.IntN(count))
	for g.isReservedPayer(account) {
		account += block.AccountID(g.shardCount)
	}
	return account
}

func (g *generator) drawPayee(payer block.AccountID) block.AccountID {
	if payer.Asset(g.shardCount) == secondAsset && g.DrawBool(0.9) {
		if payee := g.drawAssetAccount(payer); payee != 0 {
			return payee
		}
	}
	for {
		if payee := g.drawAccount(); payee != payer {
			return payee
		}
	}
}

func (g *generator) drawAmount() uint64 {
	return 1 + g.Random.Uint64N(drawElement[uint64](g.Scheduler, 20, 200, initialBalance))
}

// drawID returns a UUID of version 7, which is ordered by time, or of version 4.
func (g *generator) drawID() block.OperationID {
	high := g.Random.Uint64()&^0xf000 | 0x4000
	if g.DrawBool(g.timeOrderedIDShare) {
		high = uint64(simulator.StartTime.Add(g.Now()).UnixMilli())<<16 | 0x7000 | high&0xfff
	}
	var id block.OperationID
	binary.BigEndian.PutUint64(id[:], high)
	binary.BigEndian.PutUint64(id[8:], g.Random.Uint64()>>2|1<<63)
	return id
}

func (g *generator) drawExpiry() block.Timestamp {
	return block.NewTimestamp(simulator.StartTime.Add(g.Now() + g.DrawDuration(-maxLifetime/10, maxLifetime)))
}

// drawOperation returns a new operation, a resend, or another request under a used key.
func (g *generator) drawOperation() *block.Operation {
	if len(g.operations) > 0 && g.DrawBool(0.15) {
		return drawRecent(g.Scheduler, g.operations)
	}
	operation := new(block.Operation)
	if len(g.operations) > 0 && g.DrawBool(0.08) {
		g.fillCancelOrConflict(operation)
	} else {
		operation = g.drawNewOperation()
	}
	g.operations = append(g.operations, operation)
	return operation
}

func (g *generator) drawNewOperation() *block.Operation {
	operation := &block.Operation{ID: g.drawID(), From: g.drawAccount(), Reference: drawElement(g.Scheduler, "", "", "order 17")}
	switch percentile := g.Random.IntN(100); {
	case percentile < 10:
		operation.Kind, operation.Details = block.KindSplit, &block.Details{}
		g.fillLegs(operation, g.drawAmount)
	case percentile < 20:
		g.fillPayment(operation, block.KindHold, 0.7)
		g.holds = append(g.holds, operation)
	case percentile < 36 && len(g.holds) > 0:
		g.fillHoldChange(operation)
	case percentile < 44 && len(g.payments) > 0:
		g.fillRefund(operation)
	case percentile < 48:
		g.fillLimitChange(operation)
	case percentile < 50 && len(g.createdAccounts) > 0:
		operation.Kind, operation.From = block.KindCloseAccount, drawRecent(g.Scheduler, g.createdAccounts)
	case percentile < 52:
		operation.To, operation.Amount, operation.Details = g.drawPayee(operation.From), g.drawAmount(), &block.Details{Extension: block.Extension{Force: true}}
	case percentile < 55:
		g.fillFreezeOrUnfreeze(operation)
	case percentile < 58:
		operation.Kind, operation.From = block.KindCreateAccount, 0
		operation.Details = &block.Details{Shard: g.drawShard(), Treasury: g.DrawBool(0.2)}
	case percentile < 62 && g.hasVersion5():
		g.fillLimitChange(operation)
	case percentile < 70 && g.hasVersion5() && len(g.payments) > 0:
		g.fillResolution(operation)
	default:
		g.fillPayment(operation, block.KindTransfer, 0.1)
		g.payments = append(g.payments, operation)
	}
	if operation.Kind > block.KindCancel && operation.Kind <= block.KindCloseAccount && g.hasVersion5() {
		g.addControlFields(operation)
	} else if cmp.Or(g.activeVersion, version.Max) >= version.V5 {
		g.addTransferFields(operation)
	}
	return operation
}

// addControlFields gives a change of an account the fields of cluster version 5.
func (g *generator) addControlFields(operation *block.Operation) {
	details := *operation.GetDetails()
	switch operation.Kind {
	case block.KindCreateAccount:
		details.AccountCode, details.Asset = g.drawCode(), drawElement(g.Scheduler, block.GenesisAsset, secondAsset)
	case block.KindFreeze, block.KindUnfreeze:
		details.FreezeCause = drawElement[uint8](g.Scheduler, 0, 0, 0, block.MaxFreezeCause)
	case block.KindSetLimits:
		changes := details.GetLimitChanges()
		for kind := block.MonthlyDebitLimit; kind < block.LimitKindCount; kind++ {
			changes[kind] = drawElement(g.Scheduler, 0, block.RemovedLimit, block.RemovedLimit, block.NewLimit(3*(g.drawAmount()-1)))
		}
		details.SetLimitChanges(changes)
		if g.DrawBool(0.5) {
			operation.Kind, details = block.KindSetCode, block.Details{RequestFields: block.RequestFields{AccountCode: g.drawCode()}}
		}
	default:
	}
	operation.Details = &details
}

func (p *parameters) hasVersion5() bool { return cmp.Or(p.activeVersion, version.Max) >= version.V5 }

// fillResolution releases or returns a part of a payment, which a limit may have diverted.
func (g *generator) fillResolution(operation *block.Operation) {
	paid := drawRecent(g.Scheduler, g.payments)
	// The payee of a recent diversion has no room, unless it has spent money since.
	if later := drawRecent(g.Scheduler, g.payments); g.DrawBool(0.7) {
		if received := slices.DeleteFunc(slices.Clone(g.payments), func(other *block.Operation) bool { return other.To != later.From }); len(received) > 0 {
			paid = drawElement(g.Scheduler, received...)
		}
	}
	operation.From = block.NewOverflowAccountID(paid.To.Shard(g.shardCount), block.GenesisAsset, g.shardCount)
	operation.Kind, operation.To, operation.Amount = block.KindReleaseOverflow, paid.To, drawElement(g.Scheduler, 1, 1, paid.Amount/3+1, paid.Amount)
	operation.Details = &block.Details{Target: block.Key{From: operation.From, ID: paid.ID}}
	if g.DrawBool(0.5) {
		operation.Kind, operation.To = block.KindReturnOverflow, paid.From
		operation.Details.Counterparty = drawElement(g.Scheduler, 0, paid.To)
	}
}

func (g *generator) drawCode() uint16 { return drawElement[uint16](g.Scheduler, 0, 1, 2) }

func (g *generator) fillLimitChange(operation *block.Operation) {
	var change block.LimitChange
	change.SetsOverdraft = g.DrawBool(0.6)
	if change.SetsOverdraft {
		change.Overdraft = drawElement(g.Scheduler, 0, g.drawAmount())
	}
	change.SetsDailyDebit = !change.SetsOverdraft || g.DrawBool(0.5)
	if change.SetsDailyDebit {
		change.DailyDebit = drawElement(g.Scheduler, block.NoLimit, block.NoLimit, 3*g.drawAmount())
	}
	operation.Kind, operation.Details = block.KindSetLimits, &block.Details{Extension: block.Extension{Limits: change}}
}

func (g *generator) fillPayment(operation *block.Operation, kind block.Kind, expiryProbability float64) {
	operation.Kind, operation.To, operation.Amount = kind, g.drawPayee(operation.From), g.drawAmount()
	if g.DrawBool(expiryProbability) {
		operation.Details = &block.Details{ExpiresAt: g.drawExpiry()}
	}
}

// fillLegs sometimes makes the first payee the refunder, if it has no other leg.
func (g *generator) fillLegs(operation *block.Operation, drawAmount func() uint64) {
	details, hasRefunder := operation.Details, g.DrawBool(0.3)
	for range 1 + g.Random.IntN(4) {
		leg := block.Leg{To: g.drawPayee(operation.From), Amount: drawAmount()}
		hasRefunder = hasRefunder && (len(details.Legs) == 0 || leg.To != details.Legs[0].To)
		details.Legs = append(details.Legs, leg)
		operation.Amount += leg.Amount
		g.payments = append(g.payments, &block.Operation{ID: operation.ID, From: operation.From, To: leg.To, Amount: leg.Amount})
	}
	if hasRefunder {
		details.Refunder = details.Legs[0].To
		g.payments = append(g.payments, &block.Operation{ID: operation.ID, From: operation.From, To: details.Refunder, Amount: operation.Amount})
	}
}

func (g *generator) fillHoldChange(operation *block.Operation) {
	hold := drawRecent(g.Scheduler, g.holds)
	operation.Kind, operation.From, operation.Details = block.KindVoid, hold.From, &block.Details{Target: hold.Key()}
	if g.hasVersion5() && g.DrawBool(0.35) {
		operation.Kind, operation.Amount = block.KindAdjustHold, drawElement(g.Scheduler, hold.Amount/2+1, hold.Amount, 2*hold.Amount, initialBalance)
	} else if g.DrawBool(0.2) {
		operation.Kind = block.KindCapture
		g.fillLegs(operation, func() uint64 { return hold.Amount/3 + 1 })
	} else if g.DrawBool(0.5) {
		operation.Kind, operation.Amount = block.KindCapture, drawElement(g.Scheduler, 0, hold.Amount/2, hold.Amount, hold.Amount+1)
		g.payments = append(g.payments, &block.Operation{ID: operation.ID, From: hold.From, To: hold.To, Amount: hold.Amount})
	}
}

func (g *generator) fillRefund(operation *block.Operation) {
	paid := drawRecent(g.Scheduler, g.payments)
	operation.Kind, operation.From, operation.To = block.KindRefund, paid.To, paid.From
	operation.Amount = drawElement(g.Scheduler, paid.Amount, paid.Amount/2+1, paid.Amount/3+1)
	operation.Details = &block.Details{Target: paid.Key(), Extension: block.Extension{Force: g.DrawBool(0.2)}}
}

func (g *generator) fillCancelOrConflict(operation *block.Operation) {
	earlier := drawRecent(g.Scheduler, g.operations)
	if len(g.members) > 0 && g.DrawBool(0.3) {
		earlier = new(*drawRecent(g.Scheduler, g.members))
		earlier.Details = new(*earlier.Details)
		earlier.Details.Link = block.Link{}
	}
	if earlier.From != 0 && g.DrawBool(0.5) {
		*operation = block.Operation{Kind: block.KindCancel, ID: earlier.ID, From: earlier.From}
		return
	}
	*operation = *earlier
	operation.Reference = operation.Reference[:min(len(operation.Reference), block.MaxShortReferenceBytes-1)] + "x"
}

func (g *generator) fillFreezeOrUnfreeze(operation *block.Operation) {
	if len(g.frozenAccounts) > 0 && g.DrawBool(0.7) {
		operation.Kind, operation.From = block.KindUnfreeze, drawRecent(g.Scheduler, g.frozenAccounts)
		return
	}
	operation.Kind, g.frozenAccounts = block.KindFreeze, append(g.frozenAccounts, operation.From)
}

func drawElement[T any](scheduler *simulator.Scheduler, values ...T) T {
	return values[scheduler.Random.IntN(len(values))]
}

// drawRecent usually returns one of the last few values.
func drawRecent[T any](scheduler *simulator.Scheduler, values []T) T {
	window := min(drawElement(scheduler, 2, 8, 32, len(values)), len(values))
	return drawElement(scheduler, values[len(values)-window:]...)
}

// drawSubset returns count of the values, in random order.
func drawSubset[T any](scheduler *simulator.Scheduler, count int, values []T) []T {
	subset := make([]T, count)
	for position, index := range scheduler.Random.Perm(len(values))[:count] {
		subset[position] = values[index]
	}
	return subset
}
