package state

import (
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// getIncomingRoom returns the most that the account may keep of a credit.
func (a *Account) getIncomingRoom(limits *block.Limits, now block.Timestamp) uint64 {
	room := uint64(math.MaxUint64)
	if limit := limits[block.MaxBalanceLimit]; limit != 0 {
		room = limit.GetAmount() + a.Overdrawn
		room -= min(a.Balance, room)
	}
	return min(room, a.getRoom(block.DailyCreditLimit, limits, now, lateSums{}))
}

// keepCredit adds and counts the part of amount that limits allow, and returns the rest.
func (a *Account) keepCredit(limits *block.Limits, periods *calendar, amount uint64) (excess uint64) {
	kept := min(amount, a.getIncomingRoom(limits, periods.now))
	a.AddCredit(kept)
	a.countAmount(block.DailyCreditLimit, limits, periods, lateSums{}, kept)
	return amount - kept
}

// Projection tells what accounts will keep of the credits that their shard has yet to consume. It applies them in their order, at
// the time and under the rules of the shard's last block. A later time could only leave an account more.
type Projection struct {
	rules   *block.LimitRules
	periods calendar
	payees  map[block.AccountID]*projectedPayee
}

type projectedPayee struct {
	Account
	limits block.Limits
	excess uint64
}

// NewProjection takes the rules and the timestamp of the shard's last block.
func NewProjection(rules *block.LimitRules, timestamp block.Timestamp) *Projection {
	return &Projection{rules: rules, periods: newCalendar(rules.GetOffset(), timestamp)}
}

// NewProjection returns that of the state's last block.
func (s *State) NewProjection() *Projection { return NewProjection(s.rules, s.timestamp) }

// AddPayee makes AddSegment follow the account id if an incoming limit applies to it, and reports whether one does.
func (p *Projection) AddPayee(id block.AccountID, asset block.AssetID, account *Account) bool {
	limits := account.GetLimits(asset, p.rules)
	if !limits.HasIncomingLimit() {
		return false
	}
	if p.payees == nil {
		p.payees = make(map[block.AccountID]*projectedPayee)
	}
	p.payees[id] = &projectedPayee{Account: *account, limits: limits}
	return true
}

// HasPayees reports whether AddPayee has returned true.
func (p *Projection) HasPayees() bool { return len(p.payees) > 0 }

// AddSegment applies the next unconsumed segment.
func (p *Projection) AddSegment(segment block.InboxSegment) {
	for index := range segment.Credits {
		credit := &segment.Credits[index]
		switch payee := p.payees[credit.To]; {
		case payee == nil:
		case credit.Kind == block.KindReturnEscrow:
			payee.excess += payee.keepReturnedEscrow(&payee.limits, credit.Amount)
		case credit.IsForced():
			payee.AddCredit(credit.Amount)
		default:
			payee.excess += payee.keepCredit(&payee.limits, &p.periods, credit.Amount)
		}
	}
}

// GetExcess returns the part of the credits to id that it will not keep. p may be nil.
func (p *Projection) GetExcess(id block.AccountID) uint64 {
	if p == nil || p.payees[id] == nil {
		return 0
	}
	return p.payees[id].excess
}

// GetAvailableWithout is GetAvailable for an account whose figure includes excess, which will be diverted.
func (a *Account) GetAvailableWithout(excess uint64) uint64 {
	available := a.GetAvailable()
	return available - min(excess, available)
}

// mayDivert is a quick check. If it is true, the shard may still have no account with an incoming limit.
func (s *State) mayDivert() bool {
	return s.settings.Format >= block.Format5 && (s.rules.HasIncomingLimit() || !s.hasOnlyShortAccounts())
}

// GetMaxWeight returns the most that operations of weight can weigh with their diversions, in the open block.
func (b *Builder) GetMaxWeight(weight int) int {
	if b.state.mayDivert() {
		return 2 * weight
	}
	return weight
}

// HasRoomForSegment reports whether the open block stays within maxWeight with segment and its diversions. A block of an
// earlier format has no room for an escrow.
func (b *Builder) HasRoomForSegment(segment block.InboxSegment, maxWeight int) bool {
	if b.state.settings.Format < block.Format5 && slices.ContainsFunc(segment.Credits, func(credit block.Credit) bool { return credit.Kind == block.KindEscrow }) {
		return false
	}
	spare := maxWeight - b.weight - len(segment.Credits)
	for index := 0; spare >= 0 && spare < len(segment.Credits)-index && b.state.mayDivert(); index++ {
		spare -= b.countDiversions(segment.Credits[index].To)
	}
	return spare >= 0
}

// countConsequences returns the most diversions and returns of escrows that group can cause.
func (b *Builder) countConsequences(group []block.Operation) (count int) {
	for index := range group {
		operation := &group[index]
		count += b.countLimitedPayees(operation)
		if operation.GetStage() == block.StagePayout {
			count++
		}
	}
	return count
}

// countLimitedPayees returns the number of the operation's payments that this shard may divert.
func (b *Builder) countLimitedPayees(operation *block.Operation) int {
	count, legs := b.countDiversions(operation.To), operation.GetDetails().Legs
	if operation.Kind == block.KindCapture && len(legs) == 0 {
		count += b.countDiversions(b.findHold(operation.Details.Target).to)
	}
	for _, leg := range legs {
		count += b.countDiversions(leg.To)
	}
	return count
}

// countDiversions returns 1 if id is an account of this shard with an incoming limit, and otherwise 0.
func (b *Builder) countDiversions(id block.AccountID) int {
	if !b.state.HasAccount(id) {
		return 0
	}
	payee := b.GetAccount(id.Index(b.state.shardCount))
	if limits := b.getLimits(id, &payee); limits.HasIncomingLimit() {
		return 1
	}
	return 0
}
