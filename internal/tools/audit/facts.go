package audit

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// A shard's leader takes two things from its ID index, which no state root covers: that a key is
// unused, and what a refunded payment had paid, had refunded and has as its external ID. The audit derives both from facts.

type factKind uint8

const (
	// factKeyUse means that an operation had the identity key on the shard scope.
	factKeyUse factKind = iota
	// factPayment means that the account scope may refund amount of the operation key.
	factPayment
	// factRefundCredit means that the refund key credited amount to the account scope. Only before
	// block.Format3 could that be refunded in turn.
	factRefundCredit
	// factRefund means that the account scope refunded amount (0 if rejected) of the payment key, and the
	// leader relied on paid and refunded.
	factRefund
	// factLegacyRefund is a factRefund in a block before block.Format3.
	factLegacyRefund
)

type fact struct {
	kind   factKind
	key    block.Key
	scope  uint64 // the shard of a key use, and otherwise the account
	amount uint64
	// externalID is a digest of the payment's external ID, or of the one that a refund has inherited.
	externalID uint64
	paymentTotals
}

type paymentTotals struct{ paid, refunded uint64 }

// ownExternalID is the externalID of a refund that inherits nothing. No digest equals it.
const ownExternalID = 2

// digestExternalID returns 0 for none, and otherwise an odd number.
func digestExternalID(externalID string) uint64 {
	if externalID == "" {
		return 0
	}
	hash := sha256.Sum256([]byte(externalID))
	return binary.LittleEndian.Uint64(hash[:]) | 1
}

// scopedKey is the unit within which facts interact. All facts of one come from a single shard.
type scopedKey struct {
	block.Key
	scope uint64
}

func (f *fact) appendEncoding(buffer []byte) []byte {
	buffer = append(append(buffer, byte(f.kind)), f.key.ID[:]...)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(f.key.From)), f.scope)
	if f.kind != factKeyUse {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, f.amount), f.externalID)
	}
	if f.kind >= factRefund {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, f.paid), f.refunded)
	}
	return buffer
}

func (f *fact) decode(reader *codec.Reader) {
	*f = fact{kind: factKind(reader.ReadUint8())}
	reader.ReadFixed(f.key.ID[:])
	f.key.From, f.scope = block.AccountID(reader.ReadUvarint()), reader.ReadUvarint()
	if f.kind != factKeyUse {
		f.amount, f.externalID = reader.ReadUvarint(), reader.ReadUvarint()
	}
	if f.kind >= factRefund {
		f.paid, f.refunded = reader.ReadUvarint(), reader.ReadUvarint()
	}
}

// recordBody logs the facts of an executed body, in the order of execution.
func (l *factLog) recordBody(body *block.Body, shardCount int) error {
	segments := body.Segments
	for position := 0; ; position++ {
		for ; len(segments) > 0 && segments[0].Position == position; segments = segments[1:] {
			for index := range segments[0].Credits {
				l.recordCredit(&segments[0].Credits[index], body.Format)
			}
		}
		if position == len(body.Operations) {
			return l.getError()
		}
		l.recordOperation(&body.Operations[position], body, shardCount)
	}
}

func (l *factLog) recordCredit(credit *block.Credit, format block.Format) {
	if amount := credit.GetRefundableAmount(); amount != 0 {
		l.appendFact(&fact{kind: factPayment, key: credit.Key(), scope: uint64(credit.To), amount: amount, externalID: digestExternalID(credit.GetLabels().ExternalID)})
	} else if format < block.Format3 {
		l.appendFact(&fact{kind: factRefundCredit, key: credit.Key(), scope: uint64(credit.To), amount: credit.Amount})
	}
}

func (l *factLog) recordOperation(operation *block.Operation, body *block.Body, shardCount int) {
	shard := body.Shard
	if operation.Kind != block.KindExpireHold {
		l.appendFact(&fact{kind: factKeyUse, key: operation.Key(), scope: uint64(shard)})
	}
	var paidAmount uint64
	operation.VisitPayments(func(to block.AccountID, amount uint64) {
		paidAmount += amount
		if to.Shard(shardCount) == shard {
			credit := operation.NewCredit(to, amount)
			l.recordCredit(&credit, body.Format)
		}
	})
	// A refund that was rejected for another member of its group relied on nothing.
	if details := operation.Details; operation.Kind == block.KindRefund && operation.Result != block.ResultLinkedOperationFailed {
		kind := factRefund
		if body.Format < block.Format3 {
			kind = factLegacyRefund
		}
		externalID := uint64(ownExternalID)
		if details.ExternalID == "" {
			externalID = digestExternalID(details.Resolved.InheritedExternalID)
		}
		l.appendFact(&fact{
			kind: kind, key: details.Target, scope: uint64(operation.From), amount: paidAmount, externalID: externalID,
			paymentTotals: paymentTotals{paid: details.Resolved.PaidAmount, refunded: details.Resolved.RefundedAmount},
		})
	}
}

func (a *auditor) checkFacts(ctx context.Context) error {
	reportStart := func(index int) {
		a.reportProgress("Checking IDs and refunds, partition", uint64(index), partitionCount)
	}
	return runInParallel(ctx, partitionCount, reportStart, func(index int) error {
		return a.facts.visitGroups(index, checkFactGroup)
	})
}

// checkFactGroup checks a group that has all the facts of its keys. It keeps totals only for payments
// that were refunded, which it learns in a first scan.
func checkFactGroup(group factGroup) error {
	usedKeys, totals := make(map[scopedKey]struct{}, group.estimatedCount/2), make(map[scopedKey]paymentTotals)
	err := group.scanFacts(func(f *fact) error {
		switch key, usedCount := (scopedKey{f.key, f.scope}), len(usedKeys); f.kind {
		case factKeyUse:
			if usedKeys[key] = struct{}{}; len(usedKeys) == usedCount {
				return fmt.Errorf("ID %s from %d is used by two operations", f.key.ID, f.key.From)
			}
		case factRefund, factLegacyRefund:
			totals[key] = paymentTotals{}
		default:
		}
		return nil
	})
	if err != nil || len(totals) == 0 {
		return err
	}
	isRefundCredit, externalIDs := make(map[scopedKey]bool), make(map[scopedKey]uint64)
	return group.scanFacts(func(f *fact) error {
		key := scopedKey{f.key, f.scope}
		if f.kind == factRefund && isRefundCredit[key] {
			totals[key] = paymentTotals{}
		}
		switch actual, isRefunded := totals[key]; {
		case !isRefunded || f.kind == factKeyUse:
		case f.kind == factRefundCredit:
			totals[key], isRefundCredit[key] = paymentTotals{paid: f.amount}, true
		case f.kind == factPayment:
			totals[key], externalIDs[key] = paymentTotals{paid: actual.paid + f.amount, refunded: actual.refunded}, f.externalID
		case f.paymentTotals != actual:
			return fmt.Errorf("a refund by account %d of payment %s from %d relies on %d paid and %d refunded, but the history has %d and %d",
				f.scope, f.key.ID, f.key.From, f.paid, f.refunded, actual.paid, actual.refunded)
		case f.externalID != externalIDs[key] && f.externalID != ownExternalID:
			return fmt.Errorf("a refund by account %d does not inherit the external ID of payment %s from %d", f.scope, f.key.ID, f.key.From)
		default:
			totals[key] = paymentTotals{paid: actual.paid, refunded: actual.refunded + f.amount}
		}
		return nil
	})
}
