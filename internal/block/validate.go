package block

import (
	"errors"
	"fmt"
	"unicode/utf8"
)

// Validate checks every rule for a request that needs no state. The error names the field and value.
func (o *Operation) Validate() error {
	switch {
	case o.Kind >= kindCount:
		return fmt.Errorf("kind %d is unknown", o.Kind)
	case (o.ID == OperationID{}) != (o.Kind == KindExpireHold):
		return fmt.Errorf("id %s is not allowed", o.ID)
	case (o.From == 0) != (o.Kind == KindCreateAccount):
		return fmt.Errorf("from %d is not allowed: account IDs start at 1", o.From)
	case o.Amount > MaxAmount:
		return fmt.Errorf("amount %d is above the limit of %d", o.Amount, uint64(MaxAmount))
	case len(o.Reference) > MaxReferenceBytes:
		return fmt.Errorf("reference has %d bytes, above the limit of %d", len(o.Reference), MaxReferenceBytes)
	case !utf8.ValidString(o.Reference):
		return fmt.Errorf("reference %q is not UTF-8", o.Reference)
	}
	if o.Kind == KindTransfer && o.Details == nil {
		return validatePayment(o.From, o.To, o.Amount)
	}
	if err := o.validateUnusedFields(); err != nil {
		return err
	}
	target := o.GetDetails().Target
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
	case KindCapture, KindVoid, KindExpireHold:
		if target.From != o.From || target.ID == (OperationID{}) || target.ID == o.ID {
			return fmt.Errorf("hold ID %s must name another operation of account %d", target.ID, o.From)
		}
	default:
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
		return fmt.Errorf("a split has %d credits, expected 1 to %d", len(legs), MaxLegs)
	}
	var sum uint64
	for index, leg := range legs {
		if err := validatePayment(o.From, leg.To, leg.Amount); err != nil {
			return fmt.Errorf("credits[%d]: %w", index, err)
		}
		if leg.Amount > MaxAmount-sum {
			return fmt.Errorf("credits[%d]: amount %d takes the sum above %d", index, leg.Amount, uint64(MaxAmount))
		}
		sum += leg.Amount
	}
	if sum != o.Amount {
		return fmt.Errorf("amount %d differs from the sum of the credits, %d", o.Amount, sum)
	}
	return nil
}

func (o *Operation) validateUnusedFields() error {
	details := o.GetDetails()
	hasPayee := o.Kind == KindTransfer || o.Kind == KindHold || o.Kind == KindRefund
	endsHold := o.Kind == KindCapture || o.Kind == KindVoid || o.Kind == KindExpireHold
	hasAmount := hasPayee || o.Kind == KindSplit || o.Kind == KindCapture
	var field string
	switch {
	case o.To != 0 && !hasPayee:
		field = fmt.Sprintf("to %d", o.To)
	case o.Amount != 0 && !hasAmount:
		field = fmt.Sprintf("amount %d", o.Amount)
	case details.ExpiresAt != 0 && !hasAmount:
		field = "expiresAt"
	case len(details.Legs) != 0 && o.Kind != KindSplit:
		field = "credits"
	case details.Target != Key{} && !endsHold && o.Kind != KindRefund:
		field = fmt.Sprintf("target %s", details.Target.ID)
	case (details.Shard != 0 || details.Treasury) && o.Kind != KindCreateAccount:
		field = "shard or treasury"
	default:
		return nil
	}
	return fmt.Errorf("%s does not apply to an operation of kind %s", field, o.Kind)
}
