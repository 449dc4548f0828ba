package wallet

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// observer follows the statement entries of the ordered blocks. It reads no Counter and no PaymentTotals.
type observer struct {
	// usages lists each amount that counts against a limit, by account and then in order.
	usages []usage
	// unrepaid has, for each operation that has paid, its amount less refunds and returns.
	unrepaid map[Key]int
	// hasOffsetChanged allows limits to be stricter than exact, since a period may then be longer.
	hasOffsetChanged bool
}

type usage struct {
	account     AccountID
	kind        LimitKind
	key         Key
	amount, end int
}

func (o *observer) computeHash() uint64 {
	return combineHashes(hashSlice(o.usages), hashMap(o.unrepaid), hashValue(o.hasOffsetChanged))
}

// observeBlock checks the block that took a shard from before to after. It changes no memory that a copy of o shares.
func (o *observer) observeBlock(before, after *Shard) error {
	o.usages = slices.Clone(o.usages)
	o.unrepaid = maps.Collect(maps.All(o.unrepaid))
	o.hasOffsetChanged = o.hasOffsetChanged || before.Rules.Offset != after.Rules.Offset
	balances := make(map[AccountID]int)
	for id, account := range before.Accounts {
		balances[id] = account.Balance
	}
	for index, entry := range after.Entries {
		if err := o.observeEntry(after, entry, after.Entries[index+1:], balances[entry.Account]); err != nil {
			return fmt.Errorf("%w, in the entry %+v at time %d", err, entry, after.Time)
		}
		if entry.Kind == EntryCredit {
			balances[entry.Account] += entry.Amount
		} else if entry.Kind <= EntryDiversion {
			balances[entry.Account] -= entry.Amount
		}
	}
	for id, account := range after.Accounts {
		if !id.isSystem() && balances[id] != account.Balance {
			return fmt.Errorf("%w: account %v has %d, but its entries give %d", ErrConservation, id, account.Balance, balances[id])
		}
	}
	slices.SortStableFunc(o.usages, func(a, b usage) int {
		return slices.Compare([]int{a.account.Shard, a.account.Asset, a.account.Index}, []int{b.account.Shard, b.account.Asset, b.account.Index})
	})
	return nil
}

func (o *observer) observeEntry(shard *Shard, entry Entry, later []Entry, balance int) error {
	switch entry.Kind {
	case EntryDebit, EntryReservation:
		if room := o.getRoom(shard, entry.Account, debitLimits); entry.Amount > room {
			return fmt.Errorf("%w: the room is %d", ErrDebitLimit, room)
		}
		o.addUsage(shard, entry, debitLimits)
	case EntryLimitRejection:
		if room := o.getRoom(shard, entry.Account, debitLimits); entry.Amount <= room && !o.hasOffsetChanged {
			return fmt.Errorf("%w: the room is %d", ErrNeedlessLimit, room)
		}
	case EntryCredit:
		return o.observeCredit(shard, entry, later, balance)
	case EntryRelease:
		o.releaseUsage(entry)
	case EntryLimitRemoved:
		o.usages = slices.DeleteFunc(o.usages, func(u usage) bool { return u.account == entry.Account && u.kind == LimitKind(entry.Amount) })
	case EntryPayment:
		if _, isPaid := o.unrepaid[entry.Key]; isPaid {
			return fmt.Errorf("%w: the operation pays twice", ErrStatus)
		}
		o.unrepaid[entry.Key] = entry.Amount
	case EntryRepayment:
		if entry.Amount > o.unrepaid[entry.Key] {
			return fmt.Errorf("%w: %d remain", ErrRepayment, o.unrepaid[entry.Key])
		}
		o.unrepaid[entry.Key] -= entry.Amount
	default:
	}
	return nil
}

// observeCredit counts as kept whatever is not diverted before the account's next entry.
func (o *observer) observeCredit(shard *Shard, credit Entry, later []Entry, balance int) error {
	allowed := credit.Amount
	if limit := shard.GetLimits(credit.Account)[MaxBalance]; limit.IsSet && credit.CreditKind != ForcedCredit {
		allowed = min(allowed, max(limit.Amount-balance, 0))
	}
	if next := slices.IndexFunc(later, func(e Entry) bool { return e.Account == credit.Account }); next >= 0 && later[next].Kind == EntryDiversion {
		credit.Amount -= later[next].Amount
	}
	if credit.CreditKind == OrdinaryCredit {
		allowed = min(allowed, o.getRoom(shard, credit.Account, creditLimits))
		o.addUsage(shard, credit, creditLimits)
	}
	switch {
	case credit.Amount > allowed:
		return fmt.Errorf("%w: it keeps %d, and may keep %d", ErrCreditLimit, credit.Amount, allowed)
	case credit.Amount < allowed && !o.hasOffsetChanged:
		return fmt.Errorf("%w: it keeps %d, and may keep %d", ErrNeedlessLimit, credit.Amount, allowed)
	}
	return nil
}

// getRoom counts each amount until the end of the period that it had when it was counted.
func (o *observer) getRoom(shard *Shard, id AccountID, kinds [2]LimitKind) int {
	room := math.MaxInt
	for _, kind := range kinds {
		limit := shard.GetLimits(id)[kind]
		for _, used := range o.usages {
			if used.account == id && used.kind == kind && shard.Time < used.end {
				limit.Amount -= used.amount
			}
		}
		if limit.IsSet {
			room = min(room, max(limit.Amount, 0))
		}
	}
	return room
}

func (o *observer) addUsage(shard *Shard, entry Entry, kinds [2]LimitKind) {
	for _, kind := range kinds {
		if _, end := shard.Rules.getPeriod(kind, shard.Time); shard.GetLimits(entry.Account)[kind].IsSet && entry.Amount > 0 {
			o.usages = append(o.usages, usage{entry.Account, kind, entry.Key, entry.Amount, end})
		}
	}
}

// releaseUsage takes back the amounts that the hold or escrow counted last.
func (o *observer) releaseUsage(release Entry) {
	for _, kind := range debitLimits {
		remaining := release.Amount
		for index := len(o.usages) - 1; index >= 0; index-- {
			if used := &o.usages[index]; used.key == release.Key && used.kind == kind {
				released := min(remaining, used.amount)
				used.amount, remaining = used.amount-released, remaining-released
			}
		}
	}
	o.usages = slices.DeleteFunc(o.usages, func(u usage) bool { return u.amount == 0 })
}
