package reference

import (
	"golang.org/x/text/unicode/norm"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Load decides which reservations give a reference to an account that exists. Its other methods require that the lookups of
// ListLookups have ended at one height, without an error.
//
// A load never takes an equivalent form of another account's reference. Two forms name different accounts only if an import
// or the reservations from before cluster version 4 already say so.
type Load struct {
	ledger    *Ledger
	reference string
	account   block.AccountID
	// named is the answer of this node, and recorded that of a node without the table. They are one lookup if this node has none.
	named, recorded *Lookup
	// normalForm is nil unless the reference IsUnnormalized.
	normalForm *Lookup
}

// NewLoad starts the load of reference for account.
func (l *Ledger) NewLoad(reference string, account block.AccountID) *Load {
	load := &Load{ledger: l, reference: reference, account: account, named: l.NewAccountLookup(reference)}
	load.recorded = load.named
	if l.Table != nil {
		load.recorded = l.newLookup(reference, nil, true)
	}
	if IsUnnormalized(reference) {
		load.normalForm = l.newLookup(norm.NFC.String(reference), l.Table, false)
	}
	return load
}

// ListLookups returns the lookups that the caller must run.
func (l *Load) ListLookups() []*Lookup {
	lookups := []*Lookup{l.named}
	if l.recorded != l.named {
		lookups = append(lookups, l.recorded)
	}
	if l.normalForm != nil {
		lookups = append(lookups, l.normalForm)
	}
	return lookups
}

// GetNamedAccount returns the account that the reference names on this node, or 0.
func (l *Load) GetNamedAccount() block.AccountID { return l.named.Account }

// GetRecordedAccount returns the account that the reference names on a node without the table, or 0.
func (l *Load) GetRecordedAccount() block.AccountID { return l.recorded.Account }

// IsAbsentFromTable reports whether this node has the table of an import, and the reference names no account by it.
func (l *Load) IsAbsentFromTable() bool { return l.ledger.Table != nil && !l.named.isInTable }

// FindConflict reports whether the reference is taken, and by which account. That is 0 for an unfinished creation.
func (l *Load) FindConflict() (owner block.AccountID, isTaken bool) {
	switch {
	case l.named.Binding.IsReserved && l.named.Account != l.account:
		return l.named.Account, true
	case l.recorded.Binding.Reference == l.reference && l.recorded.Account != l.account:
		return l.recorded.Account, true
	}
	return 0, false
}

// ListReservations returns the reservations that the chain lacks. The table of one node is no record, since another may lack it.
func (l *Load) ListReservations() (reservations []block.Operation) {
	shardCount := l.ledger.ShardCount
	shard := l.account.Shard(shardCount)
	if _, isTaken := l.FindConflict(); isTaken {
		return nil
	}
	// The table may give another form to another account, so a row of it is recorded under its own bytes.
	isTableRow := l.named.isInTable && l.named.Binding.Reference == l.reference
	if isTableRow && l.recorded.Binding.Reference != l.reference {
		reservations = append(reservations, NewExactReservation(l.reference, shard, l.account, shardCount))
	}
	if !isTableRow && !l.recorded.Binding.IsReserved || l.normalForm != nil && !l.normalForm.Binding.IsReserved {
		reservations = append(reservations, NewReservation(l.reference, shard, l.account, shardCount))
	}
	return reservations
}

// NewAlias returns the reservation that gives the NFC form of an unnormalized reference the binding of its bytes. Both then name one
// account, also if its creation has yet to run.
func (l *Ledger) NewAlias(binding Binding) block.Operation {
	alias := NewReservation(binding.Reference, binding.Shard, binding.Account, l.ShardCount)
	alias.Details.UsesUniqueID = binding.UsesUniqueID || binding.Account != 0
	return alias
}
