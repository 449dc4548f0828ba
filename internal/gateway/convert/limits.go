package convert

import (
	"fmt"
	"strings"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// limitField has the two fields of a message that change one limit.
type limitField struct {
	amount    **uint64
	isRemoved *bool
}

type limitFields [block.LimitKindCount]limitField

func listChangeFields(c *pollardv1.LimitChange) limitFields {
	return limitFields{
		{&c.DailyDebitLimit, &c.RemoveDailyDebitLimit}, {&c.MonthlyDebitLimit, &c.RemoveMonthlyDebitLimit},
		{&c.DailyCreditLimit, &c.RemoveDailyCreditLimit}, {&c.MonthlyCreditLimit, &c.RemoveMonthlyCreditLimit}, {&c.MaxBalance, &c.RemoveMaxBalance},
	}
}

// fillFields sets the fields to the changes of details, and returns its overdraft limit or nil.
func (f *limitFields) fillFields(details *block.Details) (overdraftLimit *uint64) {
	for kind, change := range details.GetLimitChanges() {
		*f[kind].amount, *f[kind].isRemoved = change.GetOptionalAmount(), change == block.RemovedLimit
	}
	if details.Limits.SetsOverdraft {
		return new(details.Limits.Overdraft)
	}
	return nil
}

// ParseLimitChange sets operation to the change.
func ParseLimitChange(change *pollardv1.LimitChange, operation *block.Operation) error {
	if err := parseAccountChange(block.KindSetLimits, change, operation); err != nil {
		return err
	}
	var changes block.Limits
	for position, field := range listChangeFields(change) {
		kind := block.LimitKind(position)
		limit, err := block.ParseLimit(kind, *field.amount)
		switch name := kind.String(); {
		case err != nil:
			return err
		case *field.isRemoved && limit != 0:
			return fmt.Errorf("%s %d and remove%s are both set, expected at most one", name, limit.GetAmount(), strings.ToUpper(name[:1])+name[1:])
		case *field.isRemoved:
			limit = block.RemovedLimit
		}
		changes[kind] = limit
	}
	operation.Details = new(block.Details)
	operation.Details.Limits = block.LimitChange{Overdraft: change.GetOverdraftLimit(), SetsOverdraft: change.OverdraftLimit != nil}
	operation.Details.SetLimitChanges(changes)
	return nil
}

// BuildLimitChange is the inverse of ParseLimitChange.
func BuildLimitChange(operation *block.Operation) *pollardv1.LimitChange {
	change := &pollardv1.LimitChange{Id: operation.ID.String(), Account: uint64(operation.From), Reference: operation.Reference}
	fields := listChangeFields(change)
	change.OverdraftLimit = fields.fillFields(operation.Details)
	return change
}

// BuildChangedLimits is BuildLimitChange for a receipt.
func BuildChangedLimits(operation *block.Operation) *pollardv1.ChangedLimits {
	c := new(pollardv1.ChangedLimits)
	fields := limitFields{
		{&c.DailyDebitLimit, &c.RemoveDailyDebitLimit}, {&c.MonthlyDebitLimit, &c.RemoveMonthlyDebitLimit},
		{&c.DailyCreditLimit, &c.RemoveDailyCreditLimit}, {&c.MonthlyCreditLimit, &c.RemoveMonthlyCreditLimit}, {&c.MaxBalance, &c.RemoveMaxBalance},
	}
	c.OverdraftLimit = fields.fillFields(operation.Details)
	return c
}
