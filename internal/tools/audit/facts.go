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
// unused, and what a refunded payment had paid, had refunded, has diverted and has as its external ID. The audit derives both from facts.

type factKind uint8

const (
	// factKeyUse means that an operation had the identity key on the shard scope.
	factKeyUse factKind = iota
	// factPayment means that the account scope may refund amount of the operation key.
	factPayment
	// factRefundCredit means that the refund key credited amount to the account scope. Only before
	// block.Format3 could that be refunded in turn.
	factRefundCredit
	// factDiversion adds amount, which wraps around for a release, to what the account scope cannot refund of the payment key.
	factDiversion
	// factRecoveredRefund adds amount to what the account scope has refunded of the payment key.
	factRecoveredRefund
	// factRefund means that the account scope refunded amount (0 if rejected) of the payment key, and the
	// leader relied on totals.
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
	totals     block.PaymentTotals
}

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
		buffer = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(buffer, f.totals.Paid), f.totals.Refunded), f.totals.Diverted)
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
		f.totals = block.PaymentTotals{Paid: reader.ReadUvarint(), Refunded: reader.ReadUvarint(), Diverted: reader.ReadUvarint()}
	}
}

// recordBody logs the facts of an executed body, in the order of execution.
func (l *factLog) recordBody(body *block.Body, shardCount int) error {
	segments, recoveredKeys := body.Segments, map[block.Key]bool{}
	for position := 0; ; position++ {
		for ; len(segments) > 0 && segments[0].Position == position; segments = segments[1:] {
			for index := range segments[0].Credits {
				l.recordCredit(&segments[0].Credits[index], body.Format)
			}
		}
		if position == len(body.Operations) {
			return l.getError()
		}
		if operation := &body.Operations[position]; operation.IsRecovered() {
			l.recordRecovered(operation, body.Shard, recoveredKeys)
		} else {
			l.recordOperation(operation, body, shardCount)
		}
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
	if operation.Kind.HasID() {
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
	if operation.Kind.ConcernsDiversion() {
		operation.VisitPaymentTotals(func(payment block.Payment, totals block.PaymentTotals) {
			l.appendFact(&fact{kind: factDiversion, key: payment.Key, scope: uint64(payment.Payee), amount: totals.Diverted})
		})
	}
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
			kind: kind, key: details.Target, scope: uint64(operation.From), amount: paidAmount, externalID: externalID, totals: details.Resolved.GetRefundTotals(),
		})
	}
}

func (a *auditor) checkFacts(ctx context.Context) error {
	reportStart := func(index int) {
		a.reportProgress("Checking IDs and refunds, partition", uint64(index), partitionCount)
	}
	return runInParallel(ctx, partitionCount, reportStart, func(index int) error {
		return a.facts.visitGroups(index, func(group factGroup) error { return checkFactGroup(group, a.base != nil) })
	})
}

// checkFactGroup checks a group that has all the facts of its keys. It keeps totals only for payments
// that were refunded, which it learns in a first scan. If hasBase is set, a payment without facts may precede the
// base, and its first refund supplies its totals.
func checkFactGroup(group factGroup, hasBase bool) error {
	usedKeys, totals := make(map[scopedKey]struct{}, group.estimatedCount/2), make(map[scopedKey]block.PaymentTotals)
	err := group.scanFacts(func(f *fact) error {
		switch key, usedCount := (scopedKey{f.key, f.scope}), len(usedKeys); f.kind {
		case factKeyUse:
			usedKeys[key] = struct{}{}
			if len(usedKeys) == usedCount {
				return fmt.Errorf("ID %s from %d is used by two operations", f.key.ID, f.key.From)
			}
		case factRefund, factLegacyRefund:
			totals[key] = block.PaymentTotals{}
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
			totals[key] = block.PaymentTotals{}
		}
		if _, isKnown := externalIDs[key]; hasBase && !isKnown && f.kind >= factRefund {
			totals[key], externalIDs[key] = f.totals, f.externalID
		}
		// A refund with its own external ID does not show the payment's.
		if f.kind >= factRefund && externalIDs[key] == ownExternalID {
			externalIDs[key] = f.externalID
		}
		switch actual, isRefunded := totals[key]; {
		case !isRefunded || f.kind == factKeyUse:
		case f.kind == factRefundCredit:
			totals[key], isRefundCredit[key] = block.PaymentTotals{Paid: f.amount}, true
		case f.kind == factPayment:
			totals[key], externalIDs[key] = actual.Add(block.PaymentTotals{Paid: f.amount}), f.externalID
		case f.kind == factDiversion:
			totals[key] = actual.Add(block.PaymentTotals{Diverted: f.amount})
		case f.kind == factRecoveredRefund:
			totals[key] = actual.Add(block.PaymentTotals{Refunded: f.amount})
		case f.totals != actual.OmitUnrefundable():
			return fmt.Errorf("a refund by account %d of payment %s from %d relies on %d paid and %d refunded, with %d diverted, but the history has %d and %d, with %d",
				f.scope, f.key.ID, f.key.From, f.totals.Paid, f.totals.Refunded, f.totals.Diverted, actual.Paid, actual.Refunded, actual.Diverted)
		case f.externalID != externalIDs[key] && f.externalID != ownExternalID:
			return fmt.Errorf("a refund by account %d does not inherit the external ID of payment %s from %d", f.scope, f.key.ID, f.key.From)
		default:
			totals[key] = actual.Add(block.PaymentTotals{Refunded: f.amount})
		}
		return nil
	})
}
