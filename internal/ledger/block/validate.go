package block

import (
	"errors"
	"fmt"
	"unicode/utf8"
)

// Validate checks every rule for a request that needs no state. The error names the field and value.
func (o *Operation) Validate() error {
	switch {
	case o.Kind >= KindCount || o.Kind.ConcernsEscrow():
		return fmt.Errorf("kind %d is unknown", o.Kind)
	case (o.ID != OperationID{}) != o.Kind.HasID():
		return fmt.Errorf("id %s is not allowed", o.ID)
	case (o.From != 0) != o.Kind.HasPayer():
		return fmt.Errorf("from %d is not allowed: account IDs start at 1", o.From)
	case o.Amount > MaxAmount:
		return fmt.Errorf("amount %d is above the limit of %d", o.Amount, uint64(MaxAmount))
	case len(o.Reference) > o.Kind.getMaxReferenceBytes():
		return fmt.Errorf("reference has %d bytes, above the limit of %d", len(o.Reference), o.Kind.getMaxReferenceBytes())
	case !utf8.ValidString(o.Reference):
		return fmt.Errorf("reference %q is not UTF-8", o.Reference)
	}
	if o.Kind == KindTransfer && o.Details == nil {
		return validatePayment(o.From, o.To, o.Amount)
	}
	if err := o.validateUnusedFields(); err != nil {
		return err
	}
	details := o.GetDetails()
	if details.HasFields() {
		if err := details.getFields().validate(o.Kind); err != nil {
			return err
		}
	}
	if link := details.Link; link != (Link{}) && (link.Count < 2 || link.Count > MaxLinkedOperations || link.Index >= link.Count) {
		return fmt.Errorf("%d transfers are linked, expected 2 to %d", link.Count, MaxLinkedOperations)
	}
	target := details.Target
	switch o.Kind {
	case KindTransfer, KindHold:
		return validatePayment(o.From, o.To, o.Amount)
	case KindSplit:
		return o.validateLegs()
	case KindRefund:
		if target.From != o.To || target.ID == (OperationID{}) {
			return fmt.Errorf("refunded payment %s from %d is not a payment from account %d", target.ID, target.From, o.To)
		}
		return validatePayment(o.From, o.To, o.Amount)
	case KindCapture, KindVoid, KindExpireHold, KindAdjustHold:
		return o.validateHoldChange()
	case KindOverflow, KindReleaseOverflow, KindReturnOverflow:
		return o.validateDiversion()
	case KindSetLimits:
		return details.validateLimitChanges()
	default:
	}
	return nil
}

func (o *Operation) validateHoldChange() error {
	switch details := o.GetDetails(); {
	case details.Target.From != o.From || details.Target.ID == (OperationID{}) || details.Target.ID == o.ID:
		return fmt.Errorf("hold ID %s must name another operation of account %d", details.Target.ID, o.From)
	case len(details.Legs) > 0:
		return o.validateLegs()
	case o.Amount == 0 && o.Kind == KindAdjustHold:
		return errors.New("amount 0 is not positive: void the hold to release all of it")
	case o.Amount == 0 && details.KeepOpen:
		return errors.New("keepOpen needs amount or credits: a capture of the whole hold ends it")
	}
	return nil
}

func validatePayment(from, to AccountID, amount uint64) error {
	switch {
	case to == 0:
		return errors.New("to 0 is not allowed: account IDs start at 1")
	case to == from:
		return fmt.Errorf("to %d is equal to from", to)
	case amount == 0:
		return errors.New("amount 0 is not positive")
	}
	return nil
}

func (o *Operation) validateLegs() error {
	legs := o.GetDetails().Legs
	if len(legs) == 0 || len(legs) > MaxLegs {
		return fmt.Errorf("a %s has %d credits, expected 1 to %d", o.Kind, len(legs), MaxLegs)
	}
	var sum uint64
	refunder, refunderCount := o.Details.Refunder, 0
	for index, leg := range legs {
		if err := validatePayment(o.From, leg.To, leg.Amount); err != nil {
			return fmt.Errorf("credits[%d]: %w", index, err)
		}
		if leg.Amount > MaxAmount-sum {
			return fmt.Errorf("credits[%d]: amount %d takes the sum above %d", index, leg.Amount, uint64(MaxAmount))
		}
		sum += leg.Amount
		if leg.To == refunder {
			refunderCount++
		}
	}
	if refunder != 0 && refunderCount != 1 {
		return fmt.Errorf("refunder %d is the payee of %d credits, expected exactly 1", refunder, refunderCount)
	}
	if sum != o.Amount {
		return fmt.Errorf("amount %d differs from the sum of the credits, %d", o.Amount, sum)
	}
	return nil
}

func (o *Operation) validateUnusedFields() error {
	details := o.GetDetails()
	hasPayee := o.Kind == KindTransfer || o.Kind == KindHold || o.Kind.NamesPayment()
	hasAmount := hasPayee || o.Kind == KindSplit || o.Kind == KindCapture || o.Kind == KindAdjustHold
	var field string
	switch {
	case o.To != 0 && !hasPayee && o.Kind != KindReserveReference:
		field = fmt.Sprintf("to %d", o.To)
	case o.Amount != 0 && !hasAmount:
		field = fmt.Sprintf("amount %d", o.Amount)
	case details.ExpiresAt != 0 && (!hasAmount || o.Kind == KindAdjustHold):
		field = "expiresAt"
	case len(details.Legs) != 0 && o.Kind != KindSplit && o.Kind != KindCapture:
		field = "credits"
	case details.Target != Key{} && !o.Kind.NamesHold() && !o.Kind.NamesPayment():
		field = fmt.Sprintf("target %s", details.Target.ID)
	case details.Shard != 0 && o.Kind.HasPayer(), details.Treasury && o.Kind != KindCreateAccount,
		details.ReservedShard != 0 && o.Kind != KindReserveReference, details.UsesUniqueID && o.Kind.HasPayer():
		field = "shard or treasury"
	case details.Refunder != 0 && len(details.Legs) == 0:
		return fmt.Errorf("refunder %d needs credits", details.Refunder)
	case details.Force && o.Kind != KindTransfer && o.Kind != KindRefund && o.Kind != KindCapture:
		field = "force"
	case details.Link != Link{} && !hasAmount && o.Kind != KindVoid:
		field = "linked"
	case details.Limits != LimitChange{} && o.Kind != KindSetLimits:
		field = "a limit"
	default:
		return nil
	}
	return fmt.Errorf("%s does not apply to an operation of kind %s", field, o.Kind)
}
