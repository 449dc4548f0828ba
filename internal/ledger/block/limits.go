package block

import (
	"errors"
	"fmt"
	"math"
)

// LimitKind is an index in Limits.
type LimitKind uint8

// The values are part of the block format. Each kind below MaxBalanceLimit bounds a sum over a period.
const (
	DailyDebitLimit LimitKind = iota
	MonthlyDebitLimit
	DailyCreditLimit
	MonthlyCreditLimit
	MaxBalanceLimit
	// LimitKindCount is the number of values.
	LimitKindCount
	// DebitLimitKindCount is the number of the first values, which bound debits.
	DebitLimitKindCount = MonthlyDebitLimit + 1
)

var (
	limitNames       = [LimitKindCount]string{"dailyDebitLimit", "monthlyDebitLimit", "dailyCreditLimit", "monthlyCreditLimit", "maxBalance"}
	limitColumnNames = [LimitKindCount]string{"daily_debit_limit", "monthly_debit_limit", "daily_credit_limit", "monthly_credit_limit", "max_balance"}
)

// GetColumnName returns the name of the field in CSV files and in the output of commands.
func (k LimitKind) GetColumnName() string { return limitColumnNames[k] }

// String returns the name of the API's field.
func (k LimitKind) String() string { return limitNames[k] }

// IsMonthly reports whether the limit's period is a month.
func (k LimitKind) IsMonthly() bool { return k == MonthlyDebitLimit || k == MonthlyCreditLimit }

// Limit is an amount plus 1, or 0 for no limit.
type Limit uint64

// RemovedLimit is the element of a change that removes a limit. An element of 0 leaves the limit as it is.
const RemovedLimit Limit = math.MaxUint64

// NewLimit requires an amount up to MaxAmount.
func NewLimit(amount uint64) Limit { return Limit(amount + 1) }

// ParseLimit is NewLimit for the optional field of kind.
func ParseLimit(kind LimitKind, amount *uint64) (Limit, error) {
	switch {
	case amount == nil:
		return 0, nil
	case *amount > MaxAmount:
		return 0, fmt.Errorf("%s %d is above the limit of %d", kind, *amount, uint64(MaxAmount))
	}
	return NewLimit(*amount), nil
}

// GetAmount returns the argument of NewLimit, or math.MaxUint64 for no limit.
func (l Limit) GetAmount() uint64 { return uint64(l) - 1 }

// GetOptionalAmount is the inverse of ParseLimit. It returns nil for RemovedLimit too.
func (l Limit) GetOptionalAmount() *uint64 {
	if l == 0 || l == RemovedLimit {
		return nil
	}
	return new(l.GetAmount())
}

// Limits has one element for each LimitKind.
type Limits [LimitKindCount]Limit

// ParseLimits is ParseLimit for each kind.
func ParseLimits(amounts [LimitKindCount]*uint64) (limits Limits, err error) {
	for kind := LimitKind(0); kind < LimitKindCount && err == nil; kind++ {
		limits[kind], err = ParseLimit(kind, amounts[kind])
	}
	return limits, err
}

// ListAmounts is the inverse of ParseLimits.
func (l *Limits) ListAmounts() (amounts [LimitKindCount]*uint64) {
	for kind, limit := range l {
		amounts[kind] = limit.GetOptionalAmount()
	}
	return amounts
}

// HasDebitLimit reports whether a limit applies to what an account pays.
func (l *Limits) HasDebitLimit() bool { return l[DailyDebitLimit]|l[MonthlyDebitLimit] != 0 }

// HasIncomingLimit reports whether a limit applies to what an account is paid.
func (l *Limits) HasIncomingLimit() bool {
	return l[DailyCreditLimit]|l[MonthlyCreditLimit]|l[MaxBalanceLimit] != 0
}

// NoLimit is the value of LimitChange.DailyDebit that removes the limit.
const NoLimit = math.MaxUint64

// LimitChange has the part of a KindSetLimits that Format3 added. RequestFields has the other limits.
type LimitChange struct {
	Overdraft, DailyDebit         uint64
	SetsOverdraft, SetsDailyDebit bool
}

// GetLimitChanges returns what a KindSetLimits does to each limit: see RemovedLimit.
func (d *Details) GetLimitChanges() Limits {
	changes := Limits{MonthlyDebitLimit: d.MonthlyDebit, DailyCreditLimit: d.DailyCredit, MonthlyCreditLimit: d.MonthlyCredit, MaxBalanceLimit: d.MaxBalance}
	if d.Limits.SetsDailyDebit {
		changes[DailyDebitLimit] = RemovedLimit
		if d.Limits.DailyDebit != NoLimit {
			changes[DailyDebitLimit] = NewLimit(d.Limits.DailyDebit)
		}
	}
	return changes
}

// SetLimitChanges is the inverse of GetLimitChanges.
func (d *Details) SetLimitChanges(changes Limits) {
	d.MonthlyDebit, d.DailyCredit, d.MonthlyCredit, d.MaxBalance = changes[MonthlyDebitLimit], changes[DailyCreditLimit], changes[MonthlyCreditLimit], changes[MaxBalanceLimit]
	switch daily := changes[DailyDebitLimit]; daily {
	case 0:
		d.Limits.DailyDebit, d.Limits.SetsDailyDebit = 0, false
	case RemovedLimit:
		d.Limits.DailyDebit, d.Limits.SetsDailyDebit = NoLimit, true
	default:
		d.Limits.DailyDebit, d.Limits.SetsDailyDebit = daily.GetAmount(), true
	}
}

// ChangesIncomingLimits reports whether the operation sets or removes one, or sets the code that selects a profile.
func (o *Operation) ChangesIncomingLimits() bool {
	if o.Kind != KindSetLimits {
		return o.Kind == KindSetCode
	}
	changes := o.GetDetails().GetLimitChanges()
	return changes.HasIncomingLimit()
}

// ChangesOnlyIncomingLimits reports whether the operation is such a KindSetLimits. A closed account allows that, or what was diverted
// from it could never be released.
func (o *Operation) ChangesOnlyIncomingLimits() bool {
	changes := o.GetDetails().GetLimitChanges()
	return o.Kind == KindSetLimits && !o.Details.Limits.SetsOverdraft && !changes.HasDebitLimit()
}

func (d *Details) validateLimitChanges() error {
	changes := d.GetLimitChanges()
	switch {
	case !d.Limits.SetsOverdraft && changes == Limits{}:
		return errors.New("overdraftLimit, dailyDebitLimit and the other limits are all unset, expected at least one")
	case d.Limits.Overdraft > MaxAmount:
		return fmt.Errorf("overdraftLimit %d is above the limit of %d", d.Limits.Overdraft, uint64(MaxAmount))
	case d.Limits.DailyDebit > MaxAmount && d.Limits.DailyDebit != NoLimit:
		return fmt.Errorf("dailyDebitLimit %d is above the limit of %d", d.Limits.DailyDebit, uint64(MaxAmount))
	}
	_, err := ParseLimits(changes.ListAmounts())
	return err
}

// MaxFreezeCause is the greatest cause of a freeze.
const MaxFreezeCause = 15

// FreezeCauses has the bit 1<<cause for each cause that freezes an account.
type FreezeCauses uint16

// ListCauses returns the causes in ascending order.
func (c FreezeCauses) ListCauses() (causes []uint32) {
	for cause := uint32(0); c>>cause != 0; cause++ {
		if c>>cause&1 != 0 {
			causes = append(causes, cause)
		}
	}
	return causes
}
