package client

import "github.com/pollard-pay/pollard/internal/ledger/block"

// Limits has the limits of an account or a profile. Nil means none, and 0 allows nothing.
type Limits struct {
	// These bound what an account pays, refunds and holds in one day and in one month.
	DailyDebitLimit, MonthlyDebitLimit *uint64
	// These bound what it keeps of its credits.
	DailyCreditLimit, MonthlyCreditLimit, MaxBalance *uint64
}

// NewLimits returns the limits in the order of the fields of Limits.
func NewLimits(amounts [block.LimitKindCount]*uint64) Limits {
	return Limits{amounts[0], amounts[1], amounts[2], amounts[3], amounts[4]}
}

// ListAmounts is the inverse of NewLimits.
func (l Limits) ListAmounts() [block.LimitKindCount]*uint64 {
	return [...]*uint64{l.DailyDebitLimit, l.MonthlyDebitLimit, l.DailyCreditLimit, l.MonthlyCreditLimit, l.MaxBalance}
}

// limitField is one limit of an Account.
type limitField struct {
	amount *uint64
	isSet  *bool
}

func (a *Account) listLimitFields() [block.LimitKindCount]limitField {
	return [...]limitField{
		{&a.DailyDebitLimit, &a.HasDailyDebitLimit}, {&a.MonthlyDebitLimit, &a.HasMonthlyDebitLimit},
		{&a.DailyCreditLimit, &a.HasDailyCreditLimit}, {&a.MonthlyCreditLimit, &a.HasMonthlyCreditLimit}, {&a.MaxBalance, &a.HasMaxBalance},
	}
}

// GetLimits returns the account's own limits, which point into a.
func (a *Account) GetLimits() Limits {
	var amounts [block.LimitKindCount]*uint64
	for kind, field := range a.listLimitFields() {
		if *field.isSet {
			amounts[kind] = field.amount
		}
	}
	return NewLimits(amounts)
}

// SetLimits is the inverse of GetLimits. It changes only a, not the ledger.
func (a *Account) SetLimits(limits Limits) {
	amounts := limits.ListAmounts()
	for kind, field := range a.listLimitFields() {
		*field.amount, *field.isSet = 0, amounts[kind] != nil
		if *field.isSet {
			*field.amount = *amounts[kind]
		}
	}
}
